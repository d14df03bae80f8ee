package io.epochstore.client;

import com.google.protobuf.ByteString;

/** Receives the bytes of a subscription. */
@FunctionalInterface
public interface SubscriptionListener {
    /**
     * Receives the durable bytes that start at {@code offset}. Calls are sequential and contiguous, also across
     * takeovers; their boundaries are unrelated to those of appends. A slow listener slows the node's sending.
     */
    void onData(long offset, ByteString data);
}
