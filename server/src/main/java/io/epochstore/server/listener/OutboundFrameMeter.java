package io.epochstore.server.listener;

import io.epochstore.server.memory.EvictingBudget.Account;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;

/**
 * Observes the frames that flow control has passed to the socket. A DATA frame is progress of its stream. Every other frame is
 * charged until it is written, since a client can cause any number of them without reading. Confined to its event loop.
 */
final class OutboundFrameMeter extends ChannelOutboundHandlerAdapter {
    /** The buffer, promises and queue entry of one write. */
    private static final int QUEUED_FRAME_BYTES = 512;

    private static final int TYPE_OFFSET = 3;
    private static final int STREAM_ID_OFFSET = 5;

    private final ClientConnection connection;
    private final DataFrameListener dataListener;
    private int remainingFrameBytes;

    @FunctionalInterface
    interface DataFrameListener {
        void onDataFrame(int streamId, int payloadBytes);
    }

    OutboundFrameMeter(ClientConnection connection, DataFrameListener dataListener) {
        this.connection = connection;
        this.dataListener = dataListener;
    }

    /** Netty starts a buffer with each frame, and never splits a frame's header. */
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ChannelPromise completion = promise;
        if (message instanceof ByteBuf bytes && bytes.isReadable()) {
            if (remainingFrameBytes == 0) {
                int index = bytes.readerIndex();
                int payloadBytes = bytes.getUnsignedMedium(index);
                remainingFrameBytes = Http2CodecUtil.FRAME_HEADER_LENGTH + payloadBytes;
                if (bytes.getByte(index + TYPE_OFFSET) == Http2FrameTypes.DATA) {
                    dataListener.onDataFrame(bytes.getInt(index + STREAM_ID_OFFSET), payloadBytes);
                } else {
                    completion = promise.unvoid();
                    chargeUntilWritten(QUEUED_FRAME_BYTES + payloadBytes, completion);
                }
            }
            remainingFrameBytes -= bytes.readableBytes();
        }
        var _ = context.write(message, completion);
    }

    private void chargeUntilWritten(int bytes, ChannelPromise completion) {
        Account account = connection.getMemory().getAnonymousAccount();
        if (account.tryCharge(bytes)) {
            completion.addListener(_ -> account.release(bytes));
        } else {
            connection.closeSocket();
        }
    }
}
