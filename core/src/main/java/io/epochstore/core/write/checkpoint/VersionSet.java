package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.CommittedState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The journal of one epoch, with the tables of its latest version and the allocation of chunk keys. Thread-safe.
 *
 * <p>Each version reaches readers before it reaches the collector, so a reader that meets a collected chunk always
 * finds a newer snapshot.
 */
public final class VersionSet {
    /** Leaves room for the record in flight, the record that queued edits share, and the seals. */
    private static final long LAST_SUBMISSION_OFFSET = Format.MAX_JOURNAL_RECORDS - 4;

    private final EpochContext context;
    private final TableStore tableStore;
    private final CommittedState state;
    private final JournalWriter journal;
    private final Runnable onNewVersion;
    private final AtomicLong nextPackOffset = new AtomicLong();
    private final AtomicLong nextTableOffset = new AtomicLong();
    private final AtomicLong nextSegmentChunkSerial = new AtomicLong();
    private volatile Current current;

    private record Current(DurableVersion version, CompletableFuture<Void> superseded) {}

    /** Creates the set; {@code onNewVersion} runs on the executor after each later version is installed. */
    public VersionSet(
            EpochContext context,
            TableStore tableStore,
            CommittedState state,
            JournalState initial,
            Runnable onNewVersion) {
        this.context = context;
        this.tableStore = tableStore;
        this.state = state;
        this.onNewVersion = onNewVersion;
        this.journal = context.journal();
        this.current =
                new Current(new DurableVersion(initial, state.getSnapshot().tables()), new CompletableFuture<>());
    }

    public DurableVersion getCurrent() {
        return current.version();
    }

    /** Returns a future that completes when a version after {@code version} is durable. */
    public CompletableFuture<Void> whenSuperseded(DurableVersion version) {
        Current latest = current;
        return latest.version().journal().offset() > version.journal().offset()
                ? CompletableFuture.completedFuture(null)
                : latest.superseded();
    }

    /** Returns the rows of {@code tables}, which may be those of an earlier version. Makes no request. */
    public MetadataView openTables(List<TableChunkDescriptor> tables) {
        return new MetadataView(context.store().containerId(), tableStore.openView(tables));
    }

    public PackKey allocatePackKey() {
        return new PackKey(
                context.store().containerId(), context.epoch(), nextPackOffset.getAndIncrement(), chooseBucket());
    }

    TableKey allocateTableKey() {
        return new TableKey(
                context.store().containerId(), context.epoch(), nextTableOffset.getAndIncrement(), chooseBucket());
    }

    public SegmentChunkKey allocateSegmentChunkKey(SegmentOffset start) {
        return new SegmentChunkKey(
                context.store().containerId(),
                context.epoch(),
                start.segmentId(),
                start.offset(),
                nextSegmentChunkSerial.getAndIncrement(),
                chooseBucket());
    }

    /** Returns a new key for each of the packs and segment chunks {@code stalledKeys}, and blocks until their intents are durable. */
    public List<ChunkKey> acquireReplacementIntents(List<ChunkKey> stalledKeys) {
        List<ChunkKey> keys = stalledKeys.stream()
                .<ChunkKey>map(stalled -> stalled instanceof SegmentChunkKey key
                        ? allocateSegmentChunkKey(new SegmentOffset(key.segmentId(), key.startOffset()))
                        : allocatePackKey())
                .toList();
        commitIntents(keys);
        return keys;
    }

    private int chooseBucket() {
        return context.store().buckets().chooseChunkBucket();
    }

    /** Blocks until the current version contains an intent for each of {@code keys}. */
    public void commitIntents(List<? extends ChunkKey> keys) {
        commitEdits(keys.stream().map(JournalEdit.AddIntent::new).toList());
    }

    /** Blocks until the current version contains {@code edits}. */
    void commitEdits(List<? extends JournalEdit> edits) {
        if (!edits.isEmpty()) {
            commitRecord(edits);
        }
    }

    /** Blocks until a version after {@code version} is durable. Writes an empty record if there is none yet. */
    public void ensureSuperseded(DurableVersion version) {
        if (!whenSuperseded(version).isDone()) {
            commitRecord(List.of());
        }
    }

    /** Commits the edits that log slots wait for. The limit on records does not apply, since a handoff waits for the log. */
    public CompletableFuture<Void> commitLog(List<JournalEdit> edits) {
        return submitEdits(edits);
    }

    private void commitRecord(List<? extends JournalEdit> edits) {
        // At the limit, the handoff to the next epoch has begun. It ends this wait by cancelling the task.
        context.getScheduler()
                .await(
                        journal.getState().offset() > LAST_SUBMISSION_OFFSET
                                ? new CompletableFuture<Void>()
                                : submitEdits(edits));
    }

    private CompletableFuture<Void> submitEdits(List<? extends JournalEdit> edits) {
        return journal.submit(edits).thenAcceptAsync(this::install, context.executor());
    }

    private void install(JournalState newState) {
        Current previous = current;
        JournalState oldState = previous.version().journal();
        if (newState.offset() <= oldState.offset()) {
            return;
        }
        MetadataView tables = previous.version().metadata();
        if (!newState.tables().equals(oldState.tables())) {
            tables = openTables(newState.tables());
        }
        var next = new Current(new DurableVersion(newState, tables), new CompletableFuture<>());
        state.installTables(tables, newState::isLiveLog);
        current = next;
        previous.superseded().complete(null);
        onNewVersion.run();
    }
}
