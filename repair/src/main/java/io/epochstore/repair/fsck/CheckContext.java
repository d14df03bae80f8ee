package io.epochstore.repair.fsck;

import com.google.common.collect.Lists;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.tools.inspect.ChunkVerifier;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.ContainerInspector.Version;
import io.epochstore.repair.fsck.FsckCheckpoint.Total;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** What the checks of one container share. One task uses it, except where a method says otherwise. */
record CheckContext(
        ContainerInspector inspector,
        ChunkVerifier chunks,
        FsckOptions options,
        Set<ChunkKey> requiredKeys,
        Findings findings,
        Environment environment) {
    /** The number of rows or objects that a check handles at a time. */
    static final int PAGE_SIZE = 1024;

    /** Bounds the memory of reads that may include payloads. */
    private static final int MAX_CONCURRENT_OBJECTS = 8;

    /** For reads of footers and single bytes, which cost no memory, but over 100 ms for a cold object. */
    static final int MAX_CONCURRENT_PROBES = 192;

    private record Failure<T>(T item, CorruptObjectException exception) {}

    /**
     * Verifies {@code items} in parallel, reports the damaged ones, and returns whether there were none.
     *
     * @param verifier returns the number of payload bytes that it verified, or throws {@link CorruptObjectException}
     * @param isReferenced decides whether an item that fails is still needed
     */
    <T> boolean verifyAll(List<T> items, ToLongFunction<T> verifier, BiPredicate<Version, T> isReferenced) {
        return verifyAll(MAX_CONCURRENT_OBJECTS, items, verifier, isReferenced);
    }

    <T> boolean verifyAll(
            int concurrency, List<T> items, ToLongFunction<T> verifier, BiPredicate<Version, T> isReferenced) {
        List<Failure<T>> failures = new ArrayList<>();
        try {
            // The rereads of all failed items share one timeout.
            return inspector.getStore().rereadOnFailure(() -> {
                List<Failure<T>> remaining = failures.isEmpty()
                        ? selectReferenced(findFailures(concurrency, items, verifier), isReferenced)
                        : findFailures(concurrency, Lists.transform(failures, Failure::item), verifier);
                failures.clear();
                failures.addAll(remaining);
                if (!failures.isEmpty()) {
                    throw failures.getFirst().exception();
                }
                return true;
            });
        } catch (CorruptObjectException confirmed) {
            if (failures.stream()
                    .noneMatch(failure -> failure.exception().getKey().equals(confirmed.getKey()))) {
                throw confirmed;
            }
            // The owner may have collected an item during the rereads.
            List<Failure<T>> damage =
                    inspector.getStore().rereadOnFailure(() -> selectReferenced(failures, isReferenced));
            damage.forEach(failure -> findings.addDamage(failure.exception()));
            return damage.isEmpty();
        } finally {
            findings.addToTotal(Total.CHECKED_OBJECTS, items.size());
        }
    }

    /** Returns the first epoch to check that is in the current history. A restored store need not have earlier epoch records. */
    long findFirstEpochOfHistory() {
        return Math.max(
                options.firstEpoch(),
                inspector.runQuery(version ->
                        Lineage.load(version.journal(), version.metadata()).getFirstEpoch()));
    }

    /** Returns true with probability {@code fraction}, and always for one of {@code requiredKeys}. Thread-safe. */
    boolean drawSample(ChunkKey key, double fraction) {
        return requiredKeys.contains(key) || drawSample(fraction);
    }

    <T, R> List<R> mapInParallel(List<T> items, Function<T, R> function) {
        return Parallel.map(environment.scheduler(), "fsck-object", MAX_CONCURRENT_PROBES, items, function);
    }

    /** Returns true with probability {@code fraction}. Thread-safe. */
    boolean drawSample(double fraction) {
        return fraction >= 1 || (fraction > 0 && environment.random().nextDouble() < fraction);
    }

    private <T> List<Failure<T>> findFailures(int concurrency, List<T> items, ToLongFunction<T> verifier) {
        return Parallel.map(
                        environment.scheduler(), "fsck-object", concurrency, items, item -> tryVerify(item, verifier))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** After an absence this costs a recovery, which is too slow for every reread. */
    private <T> List<Failure<T>> selectReferenced(List<Failure<T>> failures, BiPredicate<Version, T> isReferenced) {
        if (!failures.isEmpty()) {
            // An operator may have retired the bucket since the check began.
            inspector.getStore().buckets().loadRecord();
        }
        if (failures.stream().anyMatch(failure -> failure.exception().isMissing())) {
            inspector.refreshVersion();
        }
        return failures.stream()
                .filter(failure -> inspector.runQuery(latest -> isReferenced.test(latest, failure.item())))
                .toList();
    }

    private <T> Optional<Failure<T>> tryVerify(T item, ToLongFunction<T> verifier) {
        try {
            findings.addToTotal(Total.VERIFIED_BYTES, verifier.applyAsLong(item));
            return Optional.empty();
        } catch (CorruptObjectException exception) {
            return Optional.of(new Failure<>(item, exception));
        }
    }
}
