package io.epochstore.core.tools.inspect;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Read-only access to a container that may have a live owner. One task uses it, except where a method says otherwise.
 *
 * <p>An owner deletes chunks that an older version references. A dropped reference never returns, so an absence is a
 * loss exactly if a version recovered after the absence was observed still has the reference. For the same reason,
 * checks read the tables in short queries that can move to a newer version.
 */
public final class ContainerInspector {
    /** The size of the block cache that the inspectors of one process share. */
    public static final long BLOCK_CACHE_BYTES = 64 << 20;

    private static final int MAX_QUERY_ATTEMPTS = 32;

    /** One journal version, with exactly its tables and its live log. */
    public record Version(JournalState journal, MetadataView metadata, List<LiveChunk> liveLog) {
        public static Version of(RecoveredState state, TableStore tables) {
            JournalState journal = state.journal();
            return new Version(
                    journal,
                    new MetadataView(journal.containerId(), tables.openView(journal.tables())),
                    state.liveLog().stream().map(LiveChunk::new).toList());
        }

        public boolean isLiveTable(String key) {
            return journal.tables().stream()
                    .anyMatch(table -> table.key().format().equals(key));
        }

        /** Returns the first free journal slot. */
        public JournalKey getJournalEnd() {
            return journal.getJournalKey(journal.offset() + 1);
        }

        /** Returns the first free log slot. */
        public LogKey getLogEnd() {
            long chunkCount = liveLog.stream()
                    .filter(chunk -> chunk.getHeader().key().epoch() == journal.epoch())
                    .count();
            return journal.listLogCopies(journal.logStart() + chunkCount).getFirst();
        }

        public Snapshot toSnapshot() {
            return new Snapshot(metadata, liveLog);
        }
    }

    private final ContainerStore store;

    private final Takeover recovery;
    private final TableStore tables;
    private final Scheduler scheduler;
    private final SharedVersion shared;
    private Version version;

    /** Recovers the first version. Blocks. */
    public ContainerInspector(ContainerStore store, Environment environment, BlockCache cache) {
        this.store = store;

        recovery = new Takeover(store, environment);
        tables = new TableStore(store, environment.scheduler(), cache, TableSettings.DEFAULT);
        version = toVersion(recovery.recoverReadOnlyWithRereads(TakeoverHint.NONE));
        scheduler = environment.scheduler();
        shared = new SharedVersion(version);
    }

    /** Starts at the version of {@code original}, and shares its cache and its recoveries, for another task. */
    ContainerInspector(ContainerInspector original, Environment environment) {
        store = original.store;
        recovery = new Takeover(store, environment);
        tables = original.tables;
        version = original.version;
        scheduler = environment.scheduler();
        shared = original.shared;
    }

    public ContainerStore getStore() {
        return store;
    }

    public TableStore getTables() {
        return tables;
    }

    public Version getVersion() {
        return version;
    }

    /** Moves to a version that includes everything committed before this call. */
    public void refreshVersion() {
        version = shared.refreshVersion(() -> toVersion(recovery.recoverReadOnly(TakeoverHint.NONE)), scheduler);
    }

    /**
     * Moves to a version whose ends a listing confirms. A reader creates no seal, so otherwise only 404s show them.
     *
     * @throws CorruptObjectException if GETs keep reporting a listed slot as absent
     */
    void verifyEndsByListing() {
        Set<String> listedKeys = new HashSet<>();
        listEndSlots().forEach(end -> listedKeys.addAll(store.rereadOnFailure(() -> listSiblingKeys(end))));
        var _ = store.rereadOnFailure(() -> {
            if (listEndSlots().stream().anyMatch(listedKeys::contains)) {
                refreshVersion();
                listEndSlots().stream().filter(listedKeys::contains).forEach(this::requireSeal);
            }
            return version;
        });
    }

    /** Omits a replicated log, whose end needs 404s from a majority and must not depend on any one bucket. */
    private List<String> listEndSlots() {
        JournalState journal = version.journal();
        List<ChunkKey> ends = new ArrayList<>(store.listSuccessorProbes(journal.epoch()));
        ends.removeIf(EpochKey.class::isInstance);
        if (journal.epoch() >= Format.FIRST_EPOCH) {
            ends.add(version.getJournalEnd());
            if (journal.placement().logBuckets().size() == 1) {
                ends.add(version.getLogEnd());
            }
        }
        return ends.stream().map(ChunkKey::format).toList();
    }

    /** Lists only the bucket of {@code key}, since another one may be down. */
    private List<String> listSiblingKeys(String key) {
        int bucket = store.buckets().locate(key);
        List<String> keys = new ArrayList<>();
        if (!store.buckets().getListedBuckets().contains(bucket)) {
            return keys;
        }
        try {
            String cursor = null;
            do {
                ListPage page =
                        store.buckets().getBucket(bucket).list(key.substring(0, key.lastIndexOf('/') + 1), cursor);
                page.objects().forEach(entry -> keys.add(entry.key()));
                cursor = page.nextCursor();
            } while (cursor != null);
            return keys;
        } catch (ObjectStoreException failure) {
            throw CorruptObjectException.forRefusedRead(key, failure);
        }
    }

    private void requireSeal(String key) {
        var slot = (SystemChunkKey) ChunkKey.parse(key).orElseThrow();
        if (store.objects()
                .readBytes(key, ByteRange.all())
                .filter(bytes -> Envelope.isSeal(store.clusterId(), slot, bytes))
                .isEmpty()) {
            throw CorruptObjectException.forMissingObject(
                    key, "a listing shows it, so repeat the command when the store is healthy");
        }
    }

    /** Runs {@code query}, which must have no side effects, and repeats it on a newer version if a table chunk was collected. */
    public <T> T runQuery(Function<Version, T> query) {
        version = shared.getLatest();
        for (int attempt = 0; attempt < MAX_QUERY_ATTEMPTS; attempt++) {
            try {
                return query.apply(version);
            } catch (CorruptObjectException exception) {
                if (!exception.isMissing() || !version.isLiveTable(exception.getKey())) {
                    throw exception;
                }
                refreshVersion();
                if (version.isLiveTable(exception.getKey())) {
                    return store.rereadOnFailure(() -> query.apply(version));
                }
            }
        }
        throw new IllegalStateException(
                "the tables of container %d were replaced during each of %d attempts to read them"
                        .formatted(store.containerId(), MAX_QUERY_ATTEMPTS));
    }

    private Version toVersion(Optional<RecoveredState> recovered) {
        // A container that has never had an owner is in epoch 0, which references nothing.
        RecoveredState state = recovered.orElseGet(() -> new RecoveredState(
                new JournalState(store.containerId(), 0, 0, List.of(), List.of(), 0, List.of(), List.of()), List.of()));
        return Version.of(state, tables);
    }
}
