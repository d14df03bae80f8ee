package io.epochstore.core.container;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.Damage;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.state.epoch.DamageRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The damaged object that prevents a takeover, and the backoff of that takeover. An attempt reads hundreds of slots, so it is
 * skipped while a {@link StoreSample} equals those before the latest attempts, which all had this failure.
 *
 * @param startNanos when the first of the consecutive attempts failed
 * @param sampledKeys the keys of the next sample
 * @param sample the sample before the latest attempt
 * @param equalSampleCount the number of consecutive attempts that followed this sample, and had this failure
 * @param failureNanos when the latest attempt failed
 */
record BlockedTakeover(
        CorruptObjectException failure,
        long startNanos,
        List<String> sampledKeys,
        Optional<StoreSample> sample,
        int equalSampleCount,
        long failureNanos) {
    /** A brief fault can start after a sample and end before the next, so one failure says nothing about its sample. */
    private static final int MIN_EQUAL_SAMPLE_COUNT = 2;

    // A sample misses a change of any other object, so attempts continue at these intervals.
    private static final Duration INITIAL_BACKOFF = Duration.ofSeconds(30);
    private static final int MAX_BACKOFF_DOUBLINGS = 3;

    static BlockedTakeover ofFirstFailure(CorruptObjectException failure, List<String> sampledKeys, long nowNanos) {
        return new BlockedTakeover(failure, nowNanos, sampledKeys, Optional.empty(), 0, nowNanos);
    }

    /** Returns the state after another attempt, which followed {@code newSample}. */
    BlockedTakeover withFailure(
            CorruptObjectException newFailure, List<String> newKeys, Optional<StoreSample> newSample, long nowNanos) {
        boolean isSameFailure = newFailure.getKey().equals(failure.getKey()) && newKeys.equals(sampledKeys);
        return isSameFailure
                ? new BlockedTakeover(
                        newFailure,
                        startNanos,
                        newKeys,
                        newSample,
                        newSample.equals(sample) ? equalSampleCount + 1 : 1,
                        nowNanos)
                : new BlockedTakeover(newFailure, startNanos, newKeys, Optional.empty(), 0, nowNanos);
    }

    /** Returns whether {@code newSample} replaces an attempt. A retryable failure may come from wrong answers for any key. */
    boolean isConfirmedBy(Optional<StoreSample> newSample, long nowNanos) {
        if (equalSampleCount < MIN_EQUAL_SAMPLE_COUNT || failure.isRetryable() || newSample.isEmpty()) {
            return false;
        }
        int doublingCount = Math.min(equalSampleCount - MIN_EQUAL_SAMPLE_COUNT, MAX_BACKOFF_DOUBLINGS);
        return newSample.equals(sample) && nowNanos - failureNanos < INITIAL_BACKOFF.toNanos() << doublingCount;
    }

    Damage toDamage() {
        return new Damage(
                List.of(new Damage.DamagedObject(
                        failure.getKey(), String.valueOf(failure.getMessage()), /* metadata= */ true)),
                List.of());
    }

    ContainerException toQueryError() {
        return DamageRegistry.toQueryError(failure);
    }

    ContainerException toMutationError(long nowNanos) {
        return DamageRegistry.toMutationError(failure, Duration.ofNanos(nowNanos - startNanos));
    }
}
