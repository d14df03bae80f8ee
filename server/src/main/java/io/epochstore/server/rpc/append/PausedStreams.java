package io.epochstore.server.rpc.append;

import io.epochstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the append streams that a node leaves unread, since each can buffer a full flow-control window. Beyond the
 * bound, the stream that has waited longest is read again, and its container refuses what does not fit. Thread-safe.
 */
final class PausedStreams {
    static final int MAX_STREAMS = 16;

    /** Guarded by this. Oldest first. */
    private final Queue<CompletableFuture<Boolean>> pauses = new ArrayDeque<>();

    /** Returns a future that completes when {@code condition} does, or earlier if too many streams pause after it. */
    CompletableFuture<?> pauseUntil(CompletableFuture<?> condition) {
        if (condition.isDone()) {
            return condition;
        }
        var pause = new CompletableFuture<Boolean>();
        addPause(pause).ifPresent(evicted -> evicted.complete(false));
        Futures.addListener(condition, () -> pause.complete(true));
        return pause;
    }

    private synchronized Optional<CompletableFuture<Boolean>> addPause(CompletableFuture<Boolean> pause) {
        pauses.removeIf(CompletableFuture::isDone);
        pauses.add(pause);
        return pauses.size() > MAX_STREAMS ? Optional.of(pauses.remove()) : Optional.empty();
    }
}
