package io.epochstore.server.listener;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerCredentials;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.InternalProtocolNegotiationEvent;
import io.grpc.netty.InternalProtocolNegotiator;
import io.grpc.netty.InternalProtocolNegotiators;
import io.grpc.netty.ProtocolNegotiationEvent;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;

/**
 * Installs an {@link InboundFrameMeter} on each connection, and gives gRPC the TLS session that {@link ListenerProtocols} has
 * established. A negotiator is the only part of gRPC that receives the HTTP/2 handler; the public API shows neither unread
 * frames nor the declared size of a message.
 */
final class MeteringNegotiator implements InternalProtocolNegotiator.ProtocolNegotiator {
    private final InternalProtocolNegotiator.ProtocolNegotiator delegate =
            InternalProtocolNegotiators.serverPlaintext();

    static ServerCredentials createCredentials() {
        return InternalNettyServerCredentials.create(new MeteringNegotiator());
    }

    @Override
    public ChannelHandler newHandler(GrpcHttp2ConnectionHandler handler) {
        InboundFrameMeter.installMeter(handler);
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object event) {
                if (!(event instanceof ProtocolNegotiationEvent negotiation)) {
                    context.fireUserEventTriggered(event);
                    return;
                }
                Attributes.Builder attributes = InternalProtocolNegotiationEvent.getAttributes(negotiation).toBuilder();
                SslHandler tls = context.pipeline().get(SslHandler.class);
                if (tls != null) {
                    attributes.set(Grpc.TRANSPORT_ATTR_SSL_SESSION, tls.engine().getSession());
                }
                context.pipeline().replace(this, null, delegate.newHandler(handler));
                context.fireUserEventTriggered(
                        InternalProtocolNegotiationEvent.withAttributes(negotiation, attributes.build()));
            }
        };
    }

    @Override
    public AsciiString scheme() {
        return delegate.scheme();
    }

    @Override
    public void close() {
        delegate.close();
    }
}
