package io.epochstore.server.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.runtime.Futures;
import io.epochstore.server.monitoring.Endpoint.Response;
import io.epochstore.server.security.Caller;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.Permission;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authorizes and answers the first request of one connection, and closes it. Confined to the listener's thread. */
final class HttpRequestHandler extends SimpleChannelInboundHandler<HttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpRequestHandler.class);

    private final Map<String, Endpoint> endpoints;
    private final ListenerSecurity security;
    private final HttpListener.RefusalRecorder refusals;

    private boolean requestReceived;

    HttpRequestHandler(
            Map<String, Endpoint> endpoints, ListenerSecurity security, HttpListener.RefusalRecorder refusals) {
        this.refusals = refusals;
        this.endpoints = endpoints;
        this.security = security;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
        if (!requestReceived) {
            requestReceived = true;
            Futures.addCallback(
                    dispatchRequest(context, request),
                    response -> sendResponse(context, response),
                    failure -> exceptionCaught(context, failure));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        // Any client can cause a reset or a failed handshake, so those are not logged.
        if (!(failure instanceof IOException || failure instanceof DecoderException)) {
            LOG.error("An HTTP request failed", failure);
        }
        var _ = context.close();
    }

    private CompletableFuture<Response> dispatchRequest(ChannelHandlerContext context, HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            return refuseRequest(HttpResponseStatus.BAD_REQUEST, "the request is malformed or too large");
        }
        if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            return refuseRequest(HttpResponseStatus.METHOD_NOT_ALLOWED, "the method must be GET or HEAD");
        }
        Endpoint endpoint = endpoints.get(new QueryStringDecoder(request.uri()).rawPath());
        if (endpoint == null) {
            return refuseRequest(
                    HttpResponseStatus.NOT_FOUND,
                    "the path must be one of "
                            + endpoints.keySet().stream().sorted().toList());
        }
        if (endpoint.access() != Endpoint.Access.ANONYMOUS) {
            SslHandler tls = context.pipeline().get(SslHandler.class);
            Optional<Caller> caller = security.authenticateCaller(
                    tls == null ? null : tls.engine().getSession(),
                    request.headers().get(HttpHeaderNames.AUTHORIZATION));
            if (caller.filter(known -> known.hasClusterPermission(Permission.READ))
                    .isEmpty()) {
                String reason = caller.isEmpty()
                        ? "a valid token or client certificate is required"
                        : "the role read or admin without a prefix is required";
                refusals.recordRefusal(
                        caller.isPresent(), "an HTTP request", context.channel().remoteAddress(), reason);
                return refuseRequest(
                        caller.isEmpty() ? HttpResponseStatus.UNAUTHORIZED : HttpResponseStatus.FORBIDDEN, reason);
            }
        }
        return endpoint.handler().get();
    }

    private static CompletableFuture<Response> refuseRequest(HttpResponseStatus status, String message) {
        return CompletableFuture.completedFuture(Response.ofText(status, message));
    }

    private static void sendResponse(ChannelHandlerContext context, Response response) {
        var message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                response.status(),
                Unpooled.wrappedBuffer(response.body().getBytes(UTF_8)));
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, message.content().readableBytes())
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.ALLOW, "GET, HEAD")
                .set(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
                .set("x-content-type-options", "nosniff");
        if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        context.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
    }
}
