package io.epochstore.core.history;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.format.journal.EpochEnd;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.LogRange;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.ForkRow;
import io.epochstore.core.format.metadata.HistoryRow;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.PinSelector;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.AncestorLink;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.HistoryBoundary;
import io.epochstore.core.recovery.HistoryLink;
import io.epochstore.core.recovery.Inheritance;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One attempt to start a history of a container. One task uses it; all methods block.
 *
 * <p>From {@link #begin} to the commit, every takeover fails with a retryable error. An interrupted attempt is repeated with
 * another {@code begin}, which also prevents the earlier attempt's commit. No existing object is changed.
 */
public final class NewHistory {
    /** The caller numbers its own chunks of the first epoch below this offset. */
    private static final long FIRST_TABLE_OFFSET = 1L << 56;

    private static final long BLOCK_CACHE_BYTES = 1 << 20;
    private static final long MAX_BATCH_HEAP_BYTES = 4 << 20;

    private final ContainerStore store;
    private final Environment environment;
    private final HistoryBoundary boundary;
    private final TableStore tableStore;
    private boolean listsSegments = true;
    private boolean isCopyProved;

    /** The state that the new history continues. */
    private record Base(
            long parentEpoch,
            long accountedLogEnd,
            List<TableChunkDescriptor> tables,
            List<LogRange> inheritedLog,
            List<LiveChunk> liveLog,
            List<GarbageRange> garbage) {}

    private NewHistory(ContainerStore store, Environment environment, HistoryBoundary boundary) {
        this.store = store;
        this.environment = environment;
        this.boundary = boundary;
        tableStore = new TableStore(
                store, environment.scheduler(), new BlockCache(BLOCK_CACHE_BYTES), TableSettings.DEFAULT);
    }

    /** Ends the current history, if there is one: see {@link HistoryBoundary#endHistory}. */
    public static NewHistory begin(
            ContainerStore store, Environment environment, String author, long highestKnownEpoch) {
        return new NewHistory(
                store,
                environment,
                HistoryBoundary.endHistory(store, environment, author, highestKnownEpoch, /* importId= */ 0));
    }

    /** Like {@link #begin}, for the accepted restore {@code importId}. Whichever attempt commits the history then renews all ids. */
    public static NewHistory beginImport(
            ContainerStore store, Environment environment, String author, long highestKnownEpoch, long importId) {
        return new NewHistory(
                store,
                environment,
                HistoryBoundary.endHistory(store, environment, author, highestKnownEpoch, importId));
    }

    /** Returns whether this or an unfinished earlier attempt began with {@link #beginImport}. */
    public boolean isImport() {
        return boundary.isImport();
    }

    /** Makes the report of the commit list no segment, which saves about 150 bytes of heap for each. */
    void omitSegmentsFromReport() {
        listsSegments = false;
    }

    /** States that an imported copy has every operation of its last epoch. Otherwise the commit adds {@link PinRow#UNPROVED_COPY_ID}. */
    void setCopyProved(boolean isProved) {
        isCopyProved = isProved;
    }

    /** Returns the epoch in which the caller may write table and segment chunks, without intents. It never has an owner. */
    public long getFirstEpoch() {
        return boundary.getFirstEpoch();
    }

    /** See {@link HistoryBoundary#getStoreClockWait}. */
    public Duration getStoreClockWait() {
        return boundary.getStoreClockWait();
    }

    /** Returns the last epoch that has a state, or 0. */
    public long getEndedEpoch() {
        return boundary.getEndedEpoch();
    }

    /**
     * Returns the final state of the ended epoch, or empty if there is none.
     *
     * @throws CorruptObjectException if a needed object is damaged or lost
     */
    public Optional<RecoveredState> recoverEndedEpoch() {
        return boundary.recoverEndedEpoch();
    }

    /**
     * Continues {@code state}, with its live log.
     *
     * @param editRows adds changes that commit with the history
     * @throws FencedException if a later attempt has replaced this one
     */
    public HistoryReport commit(RecoveredState state, IdRenewal renewal, Consumer<MetadataBatch> editRows) {
        JournalState last = state.journal();
        long logEnd = state.getLogEnd();
        JournalState next = last.startNextEpoch(
                EpochEnd.ofStoppedOwner(last, logEnd), last.placement(), store.getTimeMillis(environment.clock()));
        List<LiveChunk> liveLog = state.liveLog().stream().map(LiveChunk::new).toList();
        return commit(
                new Base(last.epoch(), logEnd, next.tables(), next.inheritedLog(), liveLog, next.garbage()),
                renewal,
                editRows);
    }

    /** Continues {@code tables}, without a log. The caller has accounted for every operation that they lack. */
    public HistoryReport commit(
            List<TableChunkDescriptor> tables, long parentEpoch, IdRenewal renewal, Consumer<MetadataBatch> editRows) {
        return commit(tables, parentEpoch, EpochRecord.ALL_SLOTS, renewal, editRows);
    }

    /**
     * Continues {@code tables}, without a log.
     *
     * @param accountedLogEnd the caller has replayed or reported each operation below this log slot of {@code parentEpoch}. A
     *     takeover that knows of a later committed slot refuses the new history, unless it renews all ids
     */
    public HistoryReport commit(
            List<TableChunkDescriptor> tables,
            long parentEpoch,
            long accountedLogEnd,
            IdRenewal renewal,
            Consumer<MetadataBatch> editRows) {
        return commit(
                new Base(parentEpoch, accountedLogEnd, tables, List.of(), List.of(), List.of()), renewal, editRows);
    }

    private HistoryReport commit(Base base, IdRenewal requestedRenewal, Consumer<MetadataBatch> editRows) {
        var snapshot = new Snapshot(openTables(base.tables()), base.liveLog());
        Lineage lineage = store.rereadOnFailure(() -> Lineage.load(snapshot.tables()));
        // Without the parent's row its public ids are unknown, so none can stay.
        IdRenewal renewal = !isImport() && Format.isSameHistory(lineage.getFirstEpoch(), base.parentEpoch())
                ? requestedRenewal
                : IdRenewal.ALL;
        HistoryRow history = lineage.createSuccessor(
                getFirstEpoch(),
                base.parentEpoch(),
                store.rereadOnFailure(snapshot::loadCounters).nextSerial(),
                renewal.includesAll(),
                store.getTimeMillis(environment.clock()),
                environment.random());
        Forks forks = store.rereadOnFailure(() -> writeForks(base, snapshot, lineage, history, renewal));
        MetadataBatch batch = forks.batch;
        batch.putHistory(history);
        batch.putCounter(Counter.NEXT_SERIAL, history.firstSerial());
        if (isImport() && !isCopyProved) {
            batch.putPin(PinRow.of(
                    PinRow.UNPROVED_COPY_ID,
                    PinRow.Holder.RESTORE,
                    new PinSelector.ListedKeys(),
                    "the imported copy may lack acknowledged appends",
                    store.getTimeMillis(environment.clock())));
        }
        editRows.accept(batch);
        forks.flushBatch();
        // The buckets are chosen from the latest bucket record that this process knows, like those of a first epoch.
        EpochPlacement placement = EpochPlacement.HASHED.chooseNext(store, environment.scheduler(), getFirstEpoch());
        boundary.claimFirstEpoch(
                new JournalState(
                                store.containerId(),
                                getFirstEpoch(),
                                0,
                                forks.tables,
                                base.inheritedLog(),
                                0,
                                List.of(),
                                base.garbage())
                        .withPlacement(placement),
                new HistoryLink(
                        0,
                        base.parentEpoch(),
                        renewal.includesAll(),
                        forks.segmentIds.build(),
                        forks.lengths.build(),
                        Optional.of(store.rereadOnFailure(() -> buildInheritance(history, snapshot)))),
                renewal.includesAll() ? EpochRecord.ALL_SLOTS : base.accountedLogEnd());
        return new HistoryReport(store.containerId(), getFirstEpoch(), base.parentEpoch(), forks.reported);
    }

    private Inheritance buildInheritance(HistoryRow history, Snapshot snapshot) {
        boolean hasAncestorRecords = getEndedEpoch() != 0;
        return new Inheritance(
                history,
                isImport(),
                computeOffsetLimits(snapshot),
                hasAncestorRecords ? List.of() : AncestorLink.listLinks(snapshot.tables(), history.parentEpoch()));
    }

    /** See {@link Inheritance#offsetLimits}. */
    private static ImmutableSortedMap<Long, Long> computeOffsetLimits(Snapshot snapshot) {
        SortedMap<Long, Long> limits = new TreeMap<>();
        snapshot.tables().scanLostAndFound().forEach(row -> limits.put(row.segmentId(), Long.MAX_VALUE));
        snapshot.scanSegments()
                .filter(segment -> !segment.isPurged())
                .forEach(segment -> limits.put(
                        segment.segmentId(),
                        segment.suspension() == Suspension.APPENDS ? Long.MAX_VALUE : segment.length()));
        return ImmutableSortedMap.copyOfSorted(limits);
    }

    private Forks writeForks(Base base, Snapshot snapshot, Lineage lineage, HistoryRow history, IdRenewal renewal) {
        var forks = new Forks(base.tables());
        snapshot.scanSegments()
                .filter(segment -> !segment.isDeleted() && renewal.includes(segment.segmentId()))
                .forEach(segment -> forks.addSegment(segment, lineage, history));
        return forks;
    }

    /** The renewed segments, whose rows are written as level-0 chunks after the base's {@code tables}. */
    private final class Forks {
        final List<TableChunkDescriptor> tables;
        final ImmutableLongArray.Builder segmentIds = ImmutableLongArray.builder();
        final ImmutableLongArray.Builder lengths = ImmutableLongArray.builder();
        final List<HistoryReport.ForkedSegment> reported = new ArrayList<>();
        MetadataBatch batch;

        Forks(List<TableChunkDescriptor> baseTables) {
            tables = new ArrayList<>(baseTables);
            batch = openTables(tables).newBatch();
        }

        void addSegment(SegmentRow segment, Lineage lineage, HistoryRow history) {
            if (batch.getChanges().estimateHeapBytes() > MAX_BATCH_HEAP_BYTES) {
                flushBatch();
            }
            long storedId = segment.segmentId();
            batch.putFork(
                    new ForkRow(history.firstEpoch(), storedId, segment.length(), segment.lastCommitTimeMillis()));
            segmentIds.add(storedId);
            lengths.add(segment.length());
            if (listsSegments) {
                reported.add(new HistoryReport.ForkedSegment(
                        segment.name(),
                        lineage.toPublicId(storedId),
                        storedId + history.getIdShift(),
                        segment.length(),
                        segment.lastCommitTimeMillis()));
            }
        }

        void flushBatch() {
            var key = new TableKey(
                    store.containerId(),
                    getFirstEpoch(),
                    FIRST_TABLE_OFFSET + tables.size(),
                    store.buckets().chooseChunkBucket());
            tables.add(tableStore.flush(batch.getChanges(), key));
            batch = openTables(tables).newBatch();
        }
    }

    private MetadataView openTables(List<TableChunkDescriptor> tables) {
        return new MetadataView(store.containerId(), tableStore.openView(List.copyOf(tables)));
    }
}
