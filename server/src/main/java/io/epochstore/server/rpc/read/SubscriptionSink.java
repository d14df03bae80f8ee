package io.epochstore.server.rpc.read;

import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.Receipt;
import io.netty.buffer.ByteBuf;

/**
 * Encodes the events of a {@link SubscriptionStream} for one transport. The stream calls it under its monitor, on any thread,
 * so no method may block.
 */
public interface SubscriptionSink {
    /**
     * Adds the {@code length} bytes at {@code index} of {@code source}, which is borrowed until {@link #flush} and whose indexes
     * must not change. It may be a whole log chunk, of which only these bytes are charged: a sink that retains it must copy
     * what the socket does not accept at once.
     */
    void addData(long subscriptionId, long offset, ByteBuf source, int index, int length);

    /** Adds a receipt that covers the data of its container from the next event until {@link #flush}. */
    default void addReceipt(Receipt receipt) {}

    void addEndOfSegment(long subscriptionId, long length);

    void addError(long subscriptionId, ErrorDetail error);

    /** Sends the added events, if there are any. */
    void flush();

    /** Returns whether everything that was flushed has left the node's memory. */
    boolean isDrained();

    /** Runs {@code action} once the sink is drained, possibly within this call, and never if the transport closes first. */
    void runWhenDrained(Runnable action);

    /** Ends the transport's stream, because events may have been lost to {@code defect}. */
    void abort(RuntimeException defect);
}
