package io.epochstore.core.format.layout;

import io.epochstore.runtime.Backoff;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Rereads with exponential backoff, and with a separate timeout for each object.
 *
 * @param isKnownDamaged whether the damage of a key is already confirmed, so that another read of it fails without delay
 * @param onConfirmed receives each failure that outlasted its rereads
 */
public record BackoffRereader(
        Environment environment, Predicate<String> isKnownDamaged, Consumer<CorruptObjectException> onConfirmed)
        implements Rereader {
    /** A corrupt object gets a shorter timeout than an absent one, since each attempt transfers its bytes. */
    private static final int CORRUPT_TIMEOUT_DIVISOR = 4;

    private static final Duration INITIAL_DELAY = Duration.ofMillis(20);
    private static final Duration MAX_DELAY = Duration.ofMillis(500);

    @Override
    public <T> T rereadOnFailure(Duration missingTimeout, Supplier<T> read) {
        Map<ObjectTimeout, Delays> delaysByTimeout = new HashMap<>();
        while (true) {
            try {
                return read.get();
            } catch (CorruptObjectException failure) {
                if (failure.isConfirmed()) {
                    throw failure;
                }
                Duration timeout = switch (failure.getCondition()) {
                    case MISSING, POSSIBLY_MISSING, UNREADABLE -> missingTimeout;
                    case CORRUPT, RESERVED -> missingTimeout.dividedBy(CORRUPT_TIMEOUT_DIVISOR);
                    // The retries within one attempt have already outlasted MISSING_TIMEOUT.
                    case UNAVAILABLE -> missingTimeout.minus(MISSING_TIMEOUT);
                };
                Delays delays = delaysByTimeout.putIfAbsent(new ObjectTimeout(failure.getKey(), timeout), new Delays());
                if (delays != null && (isKnownDamaged.test(failure.getKey()) || !delays.sleepWithin(timeout))) {
                    onConfirmed.accept(failure);
                    failure.markConfirmed();
                    throw failure;
                }
            }
        }
    }

    /** The two timeouts of an object run separately, so that a period of absence does not confirm one corrupt response. */
    private record ObjectTimeout(String key, Duration timeout) {}

    /** The delays for one timeout. Only they count toward it, so a paused process loses no attempt. */
    private final class Delays {
        private final Backoff backoff = new Backoff(INITIAL_DELAY, MAX_DELAY, environment.random());
        private Duration totalDelay = Duration.ZERO;

        /** Sleeps for the next delay, or returns false if the earlier ones have reached {@code timeout}. */
        boolean sleepWithin(Duration timeout) {
            if (totalDelay.compareTo(timeout) >= 0) {
                return false;
            }
            Duration delay = backoff.nextDelay();
            totalDelay = totalDelay.plus(delay);
            environment.scheduler().sleep(delay);
            return true;
        }
    }
}
