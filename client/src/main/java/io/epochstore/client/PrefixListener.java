package io.epochstore.client;

import com.google.protobuf.ByteString;

/**
 * Receives the events of a {@link PrefixSubscription}, one call at a time. An event joins the subscription's position when its call
 * returns. An exception ends the subscription before that, so a subscription from that position repeats the event.
 */
public interface PrefixListener {
    /**
     * Receives the durable bytes that start at {@code offset}. The calls of a segment are contiguous, except after {@link #onError};
     * their boundaries are unrelated to those of appends. Segments have no order among each other. {@code data} retains a
     * response of up to 2 MiB, so copy what you keep.
     */
    void onData(PrefixSegment segment, long offset, ByteString data);

    /** Reports bytes that cannot be delivered. Return to go on, or throw to end the subscription. */
    void onError(DeliveryError error);

    /** Reports a segment that the position did not have. Its delivery starts at {@code offset}. */
    default void onDiscovered(PrefixSegment segment, long offset) {}

    /** Reports that a sealed segment has been delivered up to its {@code length}. */
    default void onSealed(PrefixSegment segment, long length) {}

    /** Is the last event of a segment that was deleted, or whose id a restore or repair has ended. */
    default void onRemoved(PrefixSegment segment) {}

    /** Follows the events of one response. {@link PrefixSubscription#getPosition} now includes exactly the earlier calls. */
    default void onBatchEnd(PrefixSubscription subscription) {}
}
