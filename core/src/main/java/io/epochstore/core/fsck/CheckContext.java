package io.epochstore.core.fsck;

import io.epochstore.core.inspect.ChunkVerifier;
import io.epochstore.core.inspect.ContainerInspector;
import io.epochstore.core.inspect.ContainerInspector.Version;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** What the checks of one container share. One task uses it, except where a method says otherwise. */
record CheckContext(
        ContainerInspector inspector,
        ChunkVerifier chunks,
        FsckOptions options,
        Findings findings,
        Environment environment) {
    /** The number of rows or objects that a check handles at a time. */
    static final int PAGE_SIZE = 1024;

    private static final int MAX_CONCURRENT_OBJECTS = 8;

    private record Failure<T>(T item, CorruptObjectException exception) {}

    /**
     * Verifies {@code items} in parallel, reports the damaged ones, and returns whether there were none.
     *
     * @param verifier returns the number of payload bytes that it verified, or throws {@link CorruptObjectException}
     * @param isReferenced decides whether an absent item is lost
     */
    <T> boolean verifyAll(List<T> items, ToLongFunction<T> verifier, BiPredicate<Version, T> isReferenced) {
        List<Failure<T>> failures = mapInParallel(items, item -> tryVerify(item, verifier)).stream()
                .flatMap(Optional::stream)
                .toList();
        if (failures.stream().anyMatch(failure -> failure.exception().isMissing())) {
            inspector.refreshVersion();
        }
        List<Failure<T>> confirmed = failures.stream()
                .filter(failure -> !failure.exception().isMissing()
                        || inspector.runQuery(latest -> isReferenced.test(latest, failure.item())))
                .toList();
        confirmed.forEach(failure -> findings.addDamage(failure.exception()));
        return confirmed.isEmpty();
    }

    <T, R> List<R> mapInParallel(List<T> items, Function<T, R> function) {
        return Parallel.map(environment.scheduler(), "fsck-object", MAX_CONCURRENT_OBJECTS, items, function);
    }

    /** Returns true with probability {@code fraction}. Thread-safe. */
    boolean drawSample(double fraction) {
        return fraction >= 1 || (fraction > 0 && environment.random().nextDouble() < fraction);
    }

    private <T> Optional<Failure<T>> tryVerify(T item, ToLongFunction<T> verifier) {
        findings.addToTotal(Findings.Total.CHECKED_OBJECTS, 1);
        try {
            findings.addToTotal(Findings.Total.VERIFIED_BYTES, verifier.applyAsLong(item));
            return Optional.empty();
        } catch (CorruptObjectException exception) {
            return Optional.of(new Failure<>(item, exception));
        }
    }
}
