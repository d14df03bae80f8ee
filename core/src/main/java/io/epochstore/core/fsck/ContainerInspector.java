package io.epochstore.core.fsck;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.chunk.ChunkExtent;
import io.epochstore.core.chunk.ChunkReader;
import io.epochstore.core.journal.JournalState;
import io.epochstore.core.layout.ChunkKey;
import io.epochstore.core.layout.ContainerStore;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.Parallel;
import io.epochstore.core.log.LogHeader;
import io.epochstore.core.metadata.MetadataView;
import io.epochstore.core.table.BlockCache;
import io.epochstore.core.table.TableSettings;
import io.epochstore.core.table.TableStore;
import io.epochstore.core.takeover.RecoveredState;
import io.epochstore.core.takeover.Takeover;
import io.epochstore.runtime.Environment;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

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
    private static final int PAYLOAD_READ_BYTES = 2 << 20;
    private static final int MAX_QUERY_ATTEMPTS = 32;

    /** One journal version, with exactly its tables and its live log. */
    record Version(JournalState journal, MetadataView metadata, List<LogHeader> liveLog) {}

    private record Failure<T>(T item, CorruptObjectException exception) {}

    private final ContainerStore store;
    private final Environment environment;
    private final Takeover recovery;
    private final TableStore tables;
    private final ChunkReader chunks;
    private Version version;

    /** Recovers the first version. Blocks. */
    ContainerInspector(ContainerStore store, Environment environment, BlockCache cache) {
        this.store = store;
        this.environment = environment;
        recovery = new Takeover(store, environment);
        tables = new TableStore(store, environment.scheduler(), cache, TableSettings.DEFAULT);
        chunks = new ChunkReader(store, environment.scheduler());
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

    /**
     * Checks that the footer of {@code key} has each of {@code extents}, and returns the number of payload bytes
     * verified. Thread-safe.
     */
    long verifyChunk(ChunkKey key, List<ChunkExtent> extents, double payloadFraction) {
        Set<ChunkExtent> described = new HashSet<>(chunks.readFooter(key));
        for (ChunkExtent extent : extents) {
            if (!described.contains(extent)) {
                throw new CorruptObjectException(key, "the footer lacks " + extent + ", which the tables reference");
            }
        }
        return drawSample(payloadFraction) ? verifyPayloads(chunks, extents) : 0;
    }

    /** Reads adjacent small extents together and a large one in parts, so that requests have a bounded size. */
    static long verifyPayloads(ChunkReader chunks, List<ChunkExtent> extents) {
        Deque<ChunkExtent> remaining = extents.stream()
                .sorted(Comparator.comparingInt(ChunkExtent::position))
                .collect(Collectors.toCollection(ArrayDeque::new));
        while (!remaining.isEmpty()) {
            ChunkExtent first = remaining.removeFirst();
            if (first.length() > PAYLOAD_READ_BYTES) {
                for (long offset = first.startOffset(); offset < first.getEndOffset(); offset += PAYLOAD_READ_BYTES) {
                    chunks.readRange(first, offset, (int) Math.min(PAYLOAD_READ_BYTES, first.getEndOffset() - offset))
                            .release();
                }
            } else {
                List<ChunkExtent> group = new ArrayList<>(List.of(first));
                while (!remaining.isEmpty()
                        && remaining.getFirst().getEndPosition() - first.position() <= PAYLOAD_READ_BYTES) {
                    group.add(remaining.removeFirst());
                }
                chunks.readExtents(group).forEach(ByteBuf::release);
            }
        }
        return extents.stream().mapToLong(ChunkExtent::length).sum();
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
                state.liveLog());
    }

    boolean isLiveTable(String key) {
        return version.journal().tables().stream()
                .anyMatch(table -> table.key().format().equals(key));
    }
}
