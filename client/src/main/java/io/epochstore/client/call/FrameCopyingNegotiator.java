package io.epochstore.client.call;

import io.grpc.ChannelCredentials;
import io.grpc.CompositeChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalNettyChannelCredentials;
import io.grpc.netty.InternalProtocolNegotiator;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.util.AsciiString;

/**
 * Gives gRPC a copy of each DATA frame. It keeps the unread frames of a paused stream, and a slice would retain a whole socket buffer
 * with the bytes of all other streams. A negotiator is the only part of gRPC that receives the HTTP/2 handler.
 */
final class FrameCopyingNegotiator implements InternalProtocolNegotiator.ProtocolNegotiator {
    private final InternalProtocolNegotiator.ProtocolNegotiator delegate;

    private FrameCopyingNegotiator(InternalProtocolNegotiator.ProtocolNegotiator delegate) {
        this.delegate = delegate;
    }

    /** Leaves credentials of other types unchanged, since a negotiator would lose any call credentials in them. */
    static ChannelCredentials wrapCredentials(ChannelCredentials credentials) {
        if (credentials instanceof CompositeChannelCredentials composite) {
            return CompositeChannelCredentials.create(
                    wrapCredentials(composite.getChannelCredentials()), composite.getCallCredentials());
        }
        if (!(credentials instanceof TlsChannelCredentials || credentials instanceof InsecureChannelCredentials)) {
            return credentials;
        }
        InternalProtocolNegotiator.ClientFactory factory = InternalNettyChannelCredentials.toNegotiator(credentials);
        return InternalNettyChannelCredentials.create(new InternalProtocolNegotiator.ClientFactory() {
            @Override
            public InternalProtocolNegotiator.ProtocolNegotiator newNegotiator() {
                return new FrameCopyingNegotiator(factory.newNegotiator());
            }

            @Override
            public int getDefaultPort() {
                return factory.getDefaultPort();
            }
        });
    }

    @Override
    public ChannelHandler newHandler(GrpcHttp2ConnectionHandler handler) {
        handler.decoder()
                .frameListener(new Http2FrameListenerDecorator(handler.decoder().frameListener()) {
                    @Override
                    public int onDataRead(
                            ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
                            throws Http2Exception {
                        int length = data.readableBytes();
                        ByteBuf copy = context.alloc().ioBuffer(length).writeBytes(data, data.readerIndex(), length);
                        try {
                            return listener.onDataRead(context, streamId, copy, padding, endOfStream);
                        } finally {
                            copy.release();
                        }
                    }
                });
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
