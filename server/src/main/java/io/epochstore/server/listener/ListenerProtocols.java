package io.epochstore.server.listener;

import com.google.common.base.Throwables;
import io.epochstore.protocol.UserText;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.metrics.LogRateLimiter;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.TlsIdentity;
import io.grpc.netty.GrpcSslContexts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Terminates TLS, and gives a connection to gRPC, the frame transport or an extension, according to ALPN or its first byte. Thread-safe. */
final class ListenerProtocols {
    private static final Logger LOG = LoggerFactory.getLogger(ListenerProtocols.class);

    /** Netty would copy a larger write into buffers of one TLS record each. */
    private static final int TLS_WRAP_BYTES = 128 << 10;

    private final Optional<SslContext> tlsContext;
    private final ListenerSecurity security;
    private final SegmentGateway gateway;
    private final List<FrameMethod> frameMethods;
    private final EventLoopPool eventLoops;
    private final HandshakeScheduler handshakes = new HandshakeScheduler(
            ForkJoinPool.commonPool(), Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
    private final LogRateLimiter logLimiter = new LogRateLimiter(System::nanoTime);
    private volatile @Nullable ExtensionProtocol extension;

    ListenerProtocols(
            ListenerSecurity security,
            SegmentGateway gateway,
            List<FrameMethod> frameMethods,
            EventLoopPool eventLoops) {
        this.tlsContext = security.getIdentity().map(ListenerProtocols::createTlsContext);
        this.security = security;
        this.gateway = gateway;
        this.frameMethods = frameMethods;
        this.eventLoops = eventLoops;
    }

    void setExtension(ExtensionProtocol protocol) {
        extension = protocol;
    }

    /** Withholds gRPC's initializer, the last handler of a channel that is being registered, until the protocol is known. */
    void installSelector(Channel channel) {
        channel.config().setRecvByteBufAllocator(new SocketReadAllocator());
        ChannelHandler grpcInitializer = channel.pipeline().removeLast();
        tlsContext.ifPresent(context -> {
            SslHandler tls = context.newHandler(channel.alloc(), handshakes.createExecutor(channel));
            tls.setWrapDataSize(TLS_WRAP_BYTES);
            channel.pipeline().addLast(tls);
        });
        channel.pipeline().addLast(new ProtocolSelector(grpcInitializer));
    }

    /** A certificate is optional in the handshake, because a call can authenticate with a token instead. */
    private static SslContext createTlsContext(TlsIdentity identity) {
        try {
            return GrpcSslContexts.configure(
                            SslContextBuilder.forServer(identity.getKeys().getKeyManagers()[0]))
                    .trustManager(identity.getAuthorities())
                    .clientAuth(ClientAuth.OPTIONAL)
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            FrameFormat.APPLICATION_PROTOCOL,
                            ApplicationProtocolNames.HTTP_2))
                    .build();
        } catch (SSLException invalid) {
            throw new IllegalArgumentException("invalid TLS identity: " + invalid.getMessage(), invalid);
        }
    }

    private final class ProtocolSelector extends ChannelInboundHandlerAdapter {
        private final ChannelHandler grpcInitializer;
        private final long acceptNanos = System.nanoTime();
        private Cancellable timeout = () -> {};

        ProtocolSelector(ChannelHandler grpcInitializer) {
            this.grpcInitializer = grpcInitializer;
        }

        /** The client sends first in every protocol, HTTP/2 included. A delay of its first byte therefore selects none. */
        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (tlsContext.isEmpty()) {
                var timer = context.executor()
                        .schedule(
                                context.pipeline().get(ClientConnection.class)::closeSocket,
                                RpcServer.IDLE_CONNECTION_TIMEOUT_MINUTES,
                                TimeUnit.MINUTES);
                timeout = () -> timer.cancel(false);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
                String protocol = context.pipeline().get(SslHandler.class).applicationProtocol();
                if (protocol != null || !trySelectExtension(context)) {
                    selectProtocol(context, FrameFormat.APPLICATION_PROTOCOL.equals(protocol));
                }
            } else {
                context.fireUserEventTriggered(event);
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf input = (ByteBuf) message;
            int firstByte = input.getUnsignedByte(input.readerIndex());
            if (firstByte > 1 || !trySelectExtension(context)) {
                selectProtocol(context, firstByte == FrameFormat.PREFACE.byteAt(0));
            }
            context.fireChannelRead(input);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (logLimiter.tryAcquire()) {
                LOG.info(
                        "The handshake with {} failed: {}",
                        context.channel().remoteAddress(),
                        UserText.sanitizeText(Throwables.getRootCause(cause).toString()));
            }
            context.pipeline().get(ClientConnection.class).closeSocket();
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            timeout.cancel();
        }

        private boolean trySelectExtension(ChannelHandlerContext context) {
            ExtensionProtocol protocol = extension;
            if (protocol != null) {
                context.pipeline()
                        .addLast(protocol.createHandler(
                                new ExtensionConnection(context.channel(), security, gateway, acceptNanos)))
                        .remove(this);
            }
            return protocol != null;
        }

        private void selectProtocol(ChannelHandlerContext context, boolean usesFrames) {
            ChannelPipeline pipeline = context.pipeline();
            // Of the decoders for frames, only the JDK's TLS engine retains its input.
            if (usesFrames && tlsContext.filter(JdkSslContext.class::isInstance).isEmpty()) {
                pipeline.remove(ReadBufferCompactor.class);
            }
            pipeline.addLast(
                    usesFrames
                            ? NettyFrameSocket.createHandler(context.channel(), eventLoops, gateway, frameMethods)
                            : grpcInitializer);
            pipeline.remove(this);
        }
    }
}
