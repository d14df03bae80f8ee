package io.epochstore.core.tools.repair;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.epochstore.core.api.Damage;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.CheckpointRange;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.QuarantineRow;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.tools.fsck.FsckReport;
import io.epochstore.core.tools.fsck.Problem;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One attempt to fence a container's latest epoch, and to write the next epoch's tables from what survives. The new epoch
 * inherits no log: the live log is copied, as in a checkpoint. Single use; all methods block.
 */
final class Rebuild {
    /** No epoch issues this many segment ids and writer generations, so the epoch number bounds the lost ones. */
    private static final long MAX_SERIALS_PER_EPOCH = 1L << 26;

    /** What {@link Takeover#claimRebuilt} commits. */
    record Result(
            long journalEnd,
            long logEnd,
            long repairedLogEnd,
            JournalState snapshot,
            List<SystemChunkKey> seals,
            RepairReport report) {}

    private final RepairContext context;
    private final RepairOptions options;
    private final long fencedEpoch;
    private final RowCodec codec;
    private final JournalSalvage journal;
    private final LogSalvage log;
    private final RestorePoints restorePoints;
    private final Inventory inventory;
    private final TableSalvage tables;
    private final EpochWriter writer;
    private final MetadataBatch output;
    private final SegmentDrafts segments;
    private final WriterDrafts writers = new WriterDrafts();
    private final SurvivingRows rows;
    private final LogReplay replay;
    private final DiscardedChunks discardedChunks;
    private final Disposal disposal;

    /** Seals {@code fencedEpoch}, and reads its metadata except the extents. */
    Rebuild(RepairContext context, RepairOptions options, long fencedEpoch) {
        this.context = context;
        this.options = options;
        this.fencedEpoch = fencedEpoch;
        codec = new RowCodec(context.getContainerId());
        journal = new JournalSalvage(context, fencedEpoch);
        log = new LogSalvage(context, journal);
        restorePoints = new RestorePoints(context, fencedEpoch);
        inventory = new Inventory(context, fencedEpoch, epoch -> !restorePoints.isSkipped(epoch));
        tables = new TableSalvage(context, journal, log, inventory, restorePoints, options.tables());
        writer = new EpochWriter(context, fencedEpoch + 1, options.tables());
        output = writer.newBatch();
        segments = new SegmentDrafts(tables);
        rows = new SurvivingRows(tables, codec, segments, writers, output);
        replay = new LogReplay(context, segments, writers, output);
        replay.replayLog(log, rows, journal, tables);
        segments.deleteSupersededSegments();
        segments.distrustAgeLimits();
        discardedChunks = new DiscardedChunks(
                context, restorePoints, tables, segments, log, fencedEpoch, options.hasOneHistory());
        disposal = new Disposal(context, journal, tables, rows, inventory, restorePoints, discardedChunks);
    }

    /**
     * Writes the chunks of the next epoch.
     *
     * @param unreliableKeys chunks whose payload must be verified before it is used, besides the damaged ones
     * @param tablesInconsistent whether chunks that no row references may hold live bytes, although no table is damaged
     * @throws SourceChangedException if another object turns out to be unreadable
     */
    Result writeEpoch(Set<String> unreliableKeys, boolean tablesInconsistent) {
        // The last journal records may be lost without a trace, together with the intents of the log's checkpoints.
        if (tablesInconsistent || segments.hasLostLogChunk()) {
            inventory.listStore();
        }
        // If this attempt commits, every other that has written to the next epoch has failed.
        context.listKeys(
                ChunkKey.formatEpochPrefix(context.getContainerId(), fencedEpoch + 1),
                (key, _) -> disposal.discardObject(key));
        ExtentRebuilder extents = createExtentRebuilder(unreliableKeys);
        writer.writeExtents(extents);
        segments.assignSubstituteNames(context::routesToContainer);
        writeSegmentsAndWriters();
        discardSystemChunks();
        List<ChunkKey> released = options.releaseQuarantine() ? disposal.releaseQuarantine() : List.of();
        List<QuarantineRow> quarantined = disposal.writeRows(output);
        var snapshot = new JournalState(
                context.getContainerId(),
                fencedEpoch + 1,
                0,
                writer.finishTables(output),
                List.of(),
                0,
                List.of(),
                journal.getState().garbage(),
                journal.getState().placement().chooseNext(context.getStore(), fencedEpoch + 1),
                /* committedLogOffset= */ 0);
        return new Result(
                journal.getEndOffset(),
                log.getEndOffset(),
                replay.getAccountedEnd(),
                snapshot,
                SlotDisposal.listPermanentSeals(journal, log),
                buildReport(extents.getLosses(), quarantined, released));
    }

    private ExtentRebuilder createExtentRebuilder(Set<String> unreliableKeys) {
        // A compaction in a skipped epoch may have written the only copy of restored bytes.
        var spareKeys = new Inventory(context, fencedEpoch, epoch -> !restorePoints.mayFollowAnotherRestore(epoch));
        if (!unreliableKeys.isEmpty()
                || context.getDamage().keySet().stream()
                        .anyMatch(key ->
                                key instanceof PackKey || key instanceof SegmentChunkKey || key instanceof LogKey)) {
            spareKeys.listStore();
            discardedChunks.addChunksOfLaterEpochs(spareKeys);
        }
        var resolver = new SourceResolver(
                context,
                disposal,
                log,
                restorePoints,
                discardedChunks,
                new SpareChunks(context, spareKeys),
                key -> !unreliableKeys.isEmpty() && unreliableKeys.contains(key.format()));
        if (!inventory.isComplete()) {
            // These chunks may hold bytes that only a lost log chunk describes.
            Streams.concat(
                            journal.getState().intents().stream(),
                            journal.streamMarkedDataChunks(),
                            rows.getGarbage().keySet().stream())
                    .filter(key -> key instanceof PackKey || key instanceof SegmentChunkKey)
                    .forEach(key -> inventory.addKey(key, 0));
        }
        discardedChunks.addChunksOfSuccessors(inventory);
        ListMultimap<Long, ChunkExtent> packedExtents = Multimaps.index(
                Iterables.concat(context.mapInParallel(
                        inventory.streamKeys(PackKey.class).toList(), resolver::readFooter)),
                ChunkExtent::segmentId);
        ListMultimap<Long, SegmentOperations> sections = Multimaps.index(
                Stream.concat(
                                log.getHeaders().stream()
                                        .filter(header ->
                                                !replay.getUncommittedKeys().contains(header.key())),
                                log.readMarkedHeaders(journal.getState()).stream())
                        .flatMap(header -> header.segments().stream())
                        .filter(section -> section.payloadLength() > 0)
                        .iterator(),
                SegmentOperations::segmentId);
        var pages = new EvidencePages(
                options.pageSize(), segments.getIds(), iterateExtents(), inventory, packedExtents, sections);
        return new ExtentRebuilder(
                context, segments, pages, resolver, disposal, writer, restorePoints, findDefaultLossCause());
    }

    private Iterator<EvidencePages.SurvivingExtent> iterateExtents() {
        return Iterators.transform(
                Iterators.filter(
                        tables.iterateEntries(table -> table == Table.EXTENTS), entry -> !entry.hasTombstone()),
                entry -> new EvidencePages.SurvivingExtent(
                        // A compaction's output has the key of its last input, and is longer or no longer in a pack.
                        entry.streamValues()
                                .map(codec::decodeExtent)
                                .max(Comparator.comparingInt(ExtentRow::length).thenComparing(row -> !row.isPacked()))
                                .orElseThrow(),
                        tables.isOrdered() && entry.lossCause().isEmpty(),
                        /* listed= */ false));
    }

    private ChunkKey findDefaultLossCause() {
        return tables.findLossCause(new byte[0])
                .or(journal::findLostKey)
                .or(() -> context.getDamage().keySet().stream().findFirst())
                .orElse(new EpochKey(context.getContainerId(), fencedEpoch));
    }

    private void writeSegmentsAndWriters() {
        long lastCommitTimeMillis = replay.getLastCommitTimeMillis();
        for (SegmentDraft segment : segments.listLiveSegments()) {
            SegmentRow row = segment.toRow();
            output.putSegment(row);
            output.putSegmentName(row.name(), row.segmentId());
            lastCommitTimeMillis = Math.max(lastCommitTimeMillis, row.lastCommitTimeMillis());
        }
        boolean counterUncertain = segments.hasLostLogChunk()
                || !tables.isOrdered()
                || tables.findLossCause(Table.COUNTERS.encodeKey()).isPresent();
        long fencingGeneration = Longs.max(
                replay.getNextSerial(),
                writers.getMaxGeneration() + 1,
                segments.getIds().isEmpty() ? 1 : segments.getIds().last() / Format.MAX_CONTAINERS + 1,
                counterUncertain ? Math.multiplyExact(fencedEpoch + 1, MAX_SERIALS_PER_EPOCH) : 1);
        writers.writeRows(
                output,
                segmentId -> segments.findSegment(segmentId)
                        .filter(segment -> !segment.isDeleted())
                        .isPresent(),
                fencingGeneration);
        output.putCounter(Counter.NEXT_SERIAL, fencingGeneration + 1);
        output.putCounter(Counter.LAST_COMMIT_TIME, lastCommitTimeMillis);
        output.putCounter(Counter.CHECKPOINT_END, CheckpointRange.computePosition(fencedEpoch + 1, 0));
    }

    private void discardSystemChunks() {
        replay.getUncommittedKeys()
                .forEach(key -> disposal.quarantineObject(key, "it follows a log slot that was never written"));
        journal.getUndecidedLogKeys()
                .forEach(key ->
                        disposal.quarantineObject(key, "it follows a seal, and the record of its log's end is lost"));
        Streams.concat(
                        journal.getState().tables().stream().map(TableChunkDescriptor::key),
                        journal.getState().intents().stream().filter(TableKey.class::isInstance),
                        inventory.streamKeys(TableKey.class))
                .forEach(disposal::discardObject);
        var slots = new SlotDisposal(context, disposal);
        slots.disposeOfLatestEpoch(journal, log);
        slots.disposeOfEarlierEpochs(fencedEpoch, inventory);
    }

    private RepairReport buildReport(
            List<Damage.DamagedRange> losses, List<QuarantineRow> quarantined, List<ChunkKey> released) {
        return new RepairReport(
                context.getContainerId(),
                context.isDryRun(),
                fencedEpoch + 1,
                context.getDamage().values().stream().map(Problem::of).toList(),
                List.of(),
                losses.stream()
                        .map(range -> FsckReport.LostRange.of(
                                range,
                                segments.requireSegment(range.segmentId())
                                        .findName()
                                        .orElseThrow(),
                                0))
                        .toList(),
                segments.listLiveSegments().stream()
                        .flatMap(segment -> segment.describeUncertainty().stream())
                        .toList(),
                segments.hasLostLogChunk()
                        || tables.findLossCause(Table.SEGMENTS.encodeKey()).isPresent(),
                quarantined.stream()
                        .filter(row -> !row.permanent())
                        .map(FsckReport.QuarantinedObject::of)
                        .toList(),
                released.stream().map(ChunkKey::format).toList(),
                writer.getCopiedBytes());
    }
}
