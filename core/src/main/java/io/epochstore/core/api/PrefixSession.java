package io.epochstore.core.api;

import java.util.concurrent.CompletableFuture;

/** One consumer's subscription to the segments of one container whose names have a prefix. Thread-safe; calls take effect in order. */
public interface PrefixSession extends AutoCloseable {
    /** The heap of an idle session that matches no segment, with its listener. {@link PrefixListener#tryResizeState} includes it. */
    int MIN_STATE_BYTES = 384;

    /** Permits one call of {@link PrefixListener#onBatch} with up to {@code maxPayloadBytes}, which is positive. */
    void requestBatch(int maxPayloadBytes);

    /** Returns a future that completes when the session has read the container's segments, or will not. It never fails. */
    CompletableFuture<Void> whenLoaded();

    /** Ends the session without an event. */
    @Override
    void close();
}
