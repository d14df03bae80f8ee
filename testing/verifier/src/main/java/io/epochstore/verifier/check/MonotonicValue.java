package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks the linearizability of a value that never decreases. A call that observes {@code v} proves that the value was
 * at most {@code v} at its start and at least {@code v} at its end. A non-decreasing function of time satisfies all such
 * bounds exactly if no lower bound exceeds a later upper bound, so one sort replaces a search over orders.
 */
final class MonotonicValue {
    private final String name;
    private final List<Bound> bounds = new ArrayList<>();

    private record Bound(long timeMicros, boolean lower, long value, Object evidence) {}

    MonotonicValue(String name) {
        this.name = name;
    }

    void addObservation(Call call, long value) {
        addLowerBound(call, value);
        addUpperBound(call, value);
    }

    void addLowerBound(Call call, long value) {
        bounds.add(new Bound(call.endMicros(), true, value, call));
    }

    void addUpperBound(Call call, long value) {
        addUpperBoundAt(call.startMicros(), value, call);
    }

    void addUpperBoundAt(long timeMicros, long value, Object evidence) {
        bounds.add(new Bound(timeMicros, false, value, evidence));
    }

    void checkBounds(Consumer<String> violations) {
        // Calls with equal times are concurrent, so upper bounds sort first.
        bounds.sort(Comparator.comparingLong(Bound::timeMicros).thenComparing(Bound::lower));
        var highest = new Bound(0, true, 0, "the initial state");
        for (Bound bound : bounds) {
            if (bound.lower() && bound.value() > highest.value()) {
                highest = bound;
            } else if (!bound.lower() && bound.value() < highest.value()) {
                violations.accept("%s was at least %s according to %s, but later at most %s according to %s"
                        .formatted(name, highest.value(), highest.evidence(), bound.value(), bound.evidence()));
            }
        }
    }
}
