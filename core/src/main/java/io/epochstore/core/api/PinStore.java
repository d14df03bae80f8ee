package io.epochstore.core.api;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The pins of one container. Thread-safe and non-blocking. Every call is idempotent, and completes once its change is durable. */
public interface PinStore {
    /**
     * Checkpoints, pins the current version for a backup, and returns the encoded version. It contains every operation that was
     * acknowledged before the call. If {@code pinId} exists, returns its version instead.
     *
     * @param pinId positive, and chosen at random for each backup
     * @param timeout the time without a renewal after which an owner releases the pin
     */
    CompletableFuture<byte[]> createPin(long pinId, Duration timeout, String reason);

    /** Restarts the timeout of a pin. The result is false if the pin has been released, which is final. */
    CompletableFuture<Boolean> renewPin(long pinId);

    /** Releases a pin of a backup or a restore, if it exists. */
    CompletableFuture<Void> releasePin(long pinId);

    CompletableFuture<List<Pin>> listPins();
}
