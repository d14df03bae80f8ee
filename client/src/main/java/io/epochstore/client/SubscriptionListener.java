package io.epochstore.client;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.ErrorReason;

/** Receives the bytes of a subscription. */
@FunctionalInterface
public interface SubscriptionListener {
    /**
     * Receives the durable bytes that start at {@code offset}. Calls are sequential and contiguous, also across
     * takeovers; their boundaries are unrelated to those of appends. A slow listener slows the node's sending.
     */
    void onData(long offset, ByteString data);

    /**
     * Reports that the segment's owner has refused the subscription with {@link ErrorReason#OVERLOADED}, because it has no memory for
     * another. Return to let the client retry until there is room, or throw to end the subscription. Further refusals are reported
     * only after data or another error.
     */
    default void onRefused(RequestRefusedException cause) {}
}
