package io.epochstore.core.fsck;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.journal.JournalState;
import io.epochstore.core.layout.ContainerStore;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.log.LogHeader;
import io.epochstore.core.metadata.MetadataView;
import io.epochstore.core.table.BlockCache;
import io.epochstore.core.table.TableSettings;
import io.epochstore.core.table.TableStore;
import io.epochstore.core.takeover.RecoveredState;
import io.epochstore.core.takeover.Takeover;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Read-only access to a container that may have a live owner. One task uses it, except where a method says otherwise.
 *
 * <p>An owner deletes chunks that an older version references. A dropped reference never returns, so an absence is a
 * loss exactly if a version recovered after the absence was observed still has the reference. For the same reason,
 * checks read the tables in short queries that can move to a newer version.
 */
final class ContainerInspector {
    /** The number of rows or objects that a check handles at a time. */
    static final int PAGE_SIZE = 1024;

    private static final int MAX_CONCURRENT_OBJECTS = 8;
    private static final int MAX_QUERY_ATTEMPTS = 32;

    /** One journal version, with exactly its tables and its live log. */
    record Version(JournalState journal, MetadataView metadata, List<LogHeader> liveLog) {}

    private record Failure<T>(T item, CorruptObjectException exception) {}

    private final ContainerStore store;
    private final Environment environment;
    private final Takeover recovery;
    private final TableStore tables;
    private Version version;

    /** Recovers the first version. Blocks. */
    ContainerInspector(ContainerStore store, Environment environment, BlockCache cache) {
        this.store = store;
        this.environment = environment;
        recovery = new Takeover(store, environment);
        tables = new TableStore(store, environment.scheduler(), cache, TableSettings.DEFAULT);
        version = recoverVersion();
    }

    ContainerStore getStore() {
        return store;
    }

    TableStore getTables() {
        return tables;
    }

    Version getVersion() {
        return version;
    }

    /** Moves to a version that includes everything committed before this call. */
    void refreshVersion() {
        version = recoverVersion();
    }

    /** Runs {@code query}, which must have no side effects, and repeats it on a newer version if a table chunk was collected. */
    <T> T runQuery(Function<Version, T> query) {
        for (int attempt = 0; attempt < MAX_QUERY_ATTEMPTS; attempt++) {
            try {
                return query.apply(version);
            } catch (CorruptObjectException exception) {
                if (!exception.isMissing() || !isLiveTable(exception.getKey())) {
                    throw exception;
                }
                refreshVersion();
                if (isLiveTable(exception.getKey())) {
                    throw exception;
                }
            }
        }
        throw new IllegalStateException(
                "the tables of container %d were replaced during each of %d attempts to read them"
                        .formatted(store.containerId(), MAX_QUERY_ATTEMPTS));
    }

    /**
     * Verifies {@code items} in parallel, reports the damaged ones, and returns whether there were none.
     *
     * @param verifier returns the number of payload bytes that it verified, or throws {@link CorruptObjectException}
     * @param isReferenced decides whether an absent item is lost
     */
    <T> boolean verifyAll(
            Findings findings, List<T> items, ToLongFunction<T> verifier, BiPredicate<Version, T> isReferenced) {
        List<Failure<T>> failures = mapInParallel(items, item -> tryVerify(findings, item, verifier)).stream()
                .flatMap(Optional::stream)
                .toList();
        if (failures.stream().anyMatch(failure -> failure.exception().isMissing())) {
            refreshVersion();
        }
        List<Failure<T>> confirmed = failures.stream()
                .filter(failure -> !failure.exception().isMissing()
                        || runQuery(latest -> isReferenced.test(latest, failure.item())))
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

    private <T> Optional<Failure<T>> tryVerify(Findings findings, T item, ToLongFunction<T> verifier) {
        findings.addToTotal(Findings.Total.CHECKED_OBJECTS, 1);
        try {
            findings.addToTotal(Findings.Total.VERIFIED_BYTES, verifier.applyAsLong(item));
            return Optional.empty();
        } catch (CorruptObjectException exception) {
            return Optional.of(new Failure<>(item, exception));
        }
    }

    private Version recoverVersion() {
        // A container that has never had an owner is in epoch 0, which references nothing.
        RecoveredState state = recovery.recoverReadOnly(TakeoverHint.NONE)
                .orElseGet(() -> new RecoveredState(
                        new JournalState(store.containerId(), 0, 0, List.of(), List.of(), 0, List.of(), List.of()),
                        List.of()));
        return new Version(
                state.journal(),
                new MetadataView(
                        store.containerId(), tables.openView(state.journal().tables())),
                state.getLogHeaders());
    }

    boolean isLiveTable(String key) {
        return version.journal().tables().stream()
                .anyMatch(table -> table.key().format().equals(key));
    }
}
