package io.epochstore.server.listener;

import io.grpc.ServerCredentials;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.InternalProtocolNegotiator;
import io.netty.channel.ChannelHandler;
import io.netty.util.AsciiString;

/**
 * Installs an {@link InboundFrameMeter} on each connection. A negotiator is the only part of gRPC that receives the HTTP/2
 * handler; the public API shows neither unread frames nor the declared size of a message.
 */
final class MeteringNegotiator implements InternalProtocolNegotiator.ProtocolNegotiator {
    private final InternalProtocolNegotiator.ProtocolNegotiator delegate;

    private MeteringNegotiator(InternalProtocolNegotiator.ProtocolNegotiator delegate) {
        this.delegate = delegate;
    }

    static ServerCredentials wrapCredentials(ServerCredentials credentials) {
        InternalProtocolNegotiator.ServerFactory factory = InternalNettyServerCredentials.toNegotiator(credentials);
        return InternalNettyServerCredentials.create((InternalProtocolNegotiator.ServerFactory)
                executorPool -> new MeteringNegotiator(factory.newNegotiator(executorPool)));
    }

    @Override
    public ChannelHandler newHandler(GrpcHttp2ConnectionHandler handler) {
        InboundFrameMeter.installMeter(handler);
        return delegate.newHandler(handler);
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
