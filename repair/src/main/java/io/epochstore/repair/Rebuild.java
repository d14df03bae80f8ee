package io.epochstore.repair;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.ContinuedVersionRow;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.core.history.NewHistory;
import io.epochstore.core.recovery.CollectedJournal;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to write the tables of a container's next history from what survives. That history inherits no log: the live log
 * is copied, as in a checkpoint. Single use; all methods block.
 */
final class Rebuild {
    /**
     * What {@link NewHistory#commit} takes, and the findings.
     *
     * @param accountedLogEnd the log slot of the latest epoch below which each operation is replayed or covered by a suspension
     */
    record Result(List<TableChunkDescriptor> tables, long accountedLogEnd, IdRenewal renewal, RepairReport report) {}

    private final RepairContext context;
    private final RepairOptions options;
    private final Survey survey;
    private final EpochWriter writer;
    private final Optional<ChunkKey> tailLossCause;
    private final SurvivingTables tables;
    private final MetadataBatch output;
    private final LostAndFound lostAndFound = new LostAndFound();
    private final SegmentDrafts segments;
    private final SurvivingRows rows;

    private Rebuild(
            RepairContext context, RepairOptions options, Survey survey, EpochWriter writer, boolean isTailLost) {
        this.context = context;
        this.options = options;
        this.survey = survey;
        this.writer = writer;
        tailLossCause = findTailLossCause(isTailLost);
        boolean outdated = tailLossCause.isPresent()
                || survey.log().getEntries().stream().anyMatch(SurvivingLog.Lost.class::isInstance);
        tables = new SurvivingTables(
                context, survey, survey.inventory().streamKeys(TableKey.class).filter(this::isUsable), outdated);
        output = writer.startTables();
        segments = new SegmentDrafts(tables, lostAndFound::hasStoredRow);
        rows = new SurvivingRows(context, tables, segments, lostAndFound, output);
    }

    /** Writes the chunks of the next history with {@code writer}, and starts again whenever an object contradicts the attempt. */
    static Result writeTables(RepairContext context, RepairOptions options, Survey survey, EpochWriter writer) {
        Set<String> unreliableKeys = new HashSet<>();
        boolean isTailLost = false;
        while (true) {
            try {
                return new Rebuild(context, options, survey, writer, isTailLost).run(unreliableKeys);
            } catch (LostTailException _) {
                checkState(
                        !isTailLost,
                        "container %s has operations beyond a tail that counts as lost",
                        context.getContainerId());
                isTailLost = true;
            } catch (SourceChangedException changed) {
                if (!unreliableKeys.add(changed.getFailure().getKey())) {
                    throw changed.getFailure();
                }
            }
        }
    }

    /** Returns an object after which any number of operations may be lost. */
    private Optional<ChunkKey> findTailLossCause(boolean isTailLost) {
        JournalState version = survey.journal().getVersion();
        List<SurvivingLog.Entry> entries = survey.log().getEntries();
        return survey.journal()
                .findLossCause()
                .or(() -> !entries.isEmpty() && entries.getLast() instanceof SurvivingLog.Lost(SystemChunkKey key)
                        ? Optional.of(key)
                        : Optional.empty())
                // A takeover has continued without this slot.
                .or(() -> context.getLostEnds().stream()
                        .filter(end -> end.epoch() < version.epoch())
                        .map(ChunkKey.class::cast)
                        .findFirst())
                .or(() -> Optional.<ChunkKey>of(version.getJournalKey(version.offset() + 1))
                        .filter(_ -> isTailLost));
    }

    /** An earlier build's repair wrote tables before its commit, with seals that may never have taken effect. */
    private boolean isUsable(TableKey key) {
        Ancestry ancestry = survey.ancestry();
        return ancestry.isCurrent(key.epoch())
                && (options.assumesOneHistory() || !ancestry.isAmbiguous(key.epoch()))
                && (CollectedJournal.needsIntent(key) || !Format.isSameHistory(Format.FIRST_EPOCH, key.epoch()));
    }

    private Result run(Set<String> unreliableKeys) {
        // The epochs after that of a proved version have written nothing.
        long lastWrittenEpoch = survey.journal().getVersion().epoch();
        if (tailLossCause.isEmpty()
                && tables.hasCheckpointAfter(lastWrittenEpoch, survey.log().getEndOffset(lastWrittenEpoch))) {
            throw new LostTailException();
        }
        rows.replayLog(survey, tailLossCause);
        survey.ancestry().writeLineage(output);
        segments.dropSupersededSegments();
        var decider = new DecisionApplier(segments, lostAndFound, output.loadRules());
        if (findDecision() instanceof Decision.Adopt adopt) {
            decider.adoptSegments(adopt, findDefaultLossCause());
        }
        ExtentRebuilder extents = createExtentRebuilder(unreliableKeys);
        writer.writeExtents(extents);
        segments.assignSubstituteNames(context::routesToContainer);
        switch (findDecision()) {
            case Decision.Resolve resolve -> decider.resolveSegments(resolve, output.getAttributes());
            case Decision.Release release -> decider.release(release);
            case null, default -> {}
        }
        rows.writeRows(extents.getMaxSegmentId(), countLostEpochs());
        writePacks(extents.getLiveExtentsByPack());
        lostAndFound.listRows().forEach(output::putLostAndFound);
        if (segments.hasLostOperations()) {
            output.putCounter(Counter.RULES_UNPROVED, 1);
        }
        if (!extents.revivesChunks() && lostAndFound.listNewRows().isEmpty() && !survey.isImport()) {
            output.putContinuedVersion(new ContinuedVersionRow(
                    writer.getEpoch(),
                    lastWrittenEpoch,
                    survey.journal().getVersion().offset()));
        }
        RepairPins.replaceLostPins(context, survey.ancestry(), rows, output);
        if (decider.isReleased()) {
            RepairPins.releasePins(context, output);
        } else {
            RepairPins.pinEarlierEpochs(context, output, writer.getEpoch());
        }
        return new Result(
                writer.finishTables(output),
                tailLossCause.isPresent()
                        ? EpochRecord.ALL_SLOTS
                        : survey.log().getEndOffset(survey.ancestry().getLatestEpoch()),
                IdRenewal.of(decider.getRenewedIds()),
                buildReport(extents, decider));
    }

    /** Returns null after new damage, since the operator has not seen what that makes uncertain. */
    private @Nullable Decision findDecision() {
        return context.getDamage().isEmpty() && tailLossCause.isEmpty()
                ? options.decision().orElse(null)
                : null;
    }

    /** Without the counter, all that is known are the ids that some object has, which may be from the history's start. */
    private long countLostEpochs() {
        boolean hasCounter = tables.findLossCause(Table.COUNTERS.encodeKey(Counter.NEXT_SERIAL.getCode()))
                .isEmpty();
        // The version's inherited log may reach back over several epochs.
        JournalState version = survey.journal().getVersion();
        return survey.ancestry().getLatestEpoch()
                - (hasCounter
                        ? version.epoch() - version.inheritedLog().size()
                        : survey.ancestry().getFirstEpoch())
                + 1;
    }

    private ExtentRebuilder createExtentRebuilder(Set<String> unreliableKeys) {
        var resolver = new SourceResolver(context, survey, tables, rows, options.assumesOneHistory(), unreliableKeys);
        Inventory inventory = survey.inventory();
        ListMultimap<Long, ChunkExtent> packedExtents = Multimaps.index(
                Iterables.concat(context.mapInParallel(
                        inventory.streamKeys(PackKey.class).toList(), resolver::readFooter)),
                ChunkExtent::segmentId);
        ListMultimap<Long, SegmentOperations> sections = Multimaps.index(
                survey.log().getChunks().stream()
                        .flatMap(chunk -> chunk.header().segments().stream())
                        .filter(section -> section.payloadLength() > 0)
                        .iterator(),
                SegmentOperations::segmentId);
        var pages = new SourcePages(
                options.pageSize(), segments.getIds(), iterateExtents(), inventory, packedExtents, sections);
        return new ExtentRebuilder(
                context, segments, rows, lostAndFound, pages, resolver, writer, findDefaultLossCause());
    }

    private Iterator<SourcePages.SurvivingExtent> iterateExtents() {
        Comparator<SourcePages.SurvivingExtent> keyOrder = Comparator.comparing(
                SourcePages.SurvivingExtent::row,
                Comparator.comparingLong(ExtentRow::segmentId).thenComparingLong(ExtentRow::getEndOffset));
        return Iterators.mergeSorted(
                List.of(
                        iterateStoredExtents(),
                        rows.getInlineExtents().stream().sorted(keyOrder).iterator()),
                keyOrder);
    }

    private Iterator<SourcePages.SurvivingExtent> iterateStoredExtents() {
        var codec = new RowCodec(context.getContainerId());
        return Iterators.transform(
                Iterators.filter(
                        tables.iterateEntries(table -> table == Table.EXTENTS), entry -> !entry.hasTombstone()),
                entry -> new SourcePages.SurvivingExtent(
                        // A compaction's output has the key of its last input, and is longer or no longer in a pack.
                        entry.streamValues()
                                .map(codec::decodeExtent)
                                .max(Comparator.comparingInt(ExtentRow::length).thenComparing(row -> !row.isPacked()))
                                .orElseThrow(),
                        tables.isExact(entry),
                        /* listed= */ false));
    }

    private ChunkKey findDefaultLossCause() {
        return tables.findLossCause(new byte[0])
                .or(() -> tailLossCause)
                .or(() -> context.getDamage().keySet().stream().findFirst())
                .orElse(new EpochKey(context.getContainerId(), survey.ancestry().getLatestEpoch()));
    }

    private void writePacks(Map<PackKey, List<PackRow.LiveExtent>> liveExtentsByPack) {
        liveExtentsByPack.forEach((key, extents) -> output.putPack(rows.findPack(key)
                .map(stored -> new PackRow(key, stored.sizeBytes(), stored.createTimeMillis(), extents))
                .orElseGet(() -> new PackRow(
                        key,
                        Math.toIntExact(survey.inventory().getSizeBytes(key)),
                        context.getTimeMillis(),
                        extents))));
    }

    private RepairReport buildReport(ExtentRebuilder extents, DecisionApplier decider) {
        Lineage lineage = Lineage.load(output);
        List<Problem> damage =
                context.getDamage().values().stream().map(Problem::of).collect(Collectors.toCollection(ArrayList::new));
        tailLossCause
                .filter(key -> !context.isDamaged(key))
                .ifPresent(key -> damage.add(new Problem(
                        Problem.Type.MISSING, key.format(), "a stored object holds operations that follow it")));
        return new RepairReport(
                context.getContainerId(),
                context.isDryRun(),
                0,
                damage,
                List.of(),
                extents.getLosses().stream()
                        .map(range -> new FsckReport.LostRange(
                                lineage.toPublicId(range.segmentId()),
                                segments.requireSegment(range.segmentId())
                                        .findName()
                                        .orElseThrow(),
                                range.startOffset(),
                                range.endOffset(),
                                range.key()))
                        .toList(),
                segments.listLiveSegments().stream()
                        .filter(segment -> segment.getSuspension().compareTo(segment.getStoredSuspension()) > 0)
                        .map(segment -> FsckReport.SuspendedSegment.of(segment.toRow(), lineage))
                        .toList(),
                segments.getSegments().stream()
                        .filter(segment ->
                                segment.isRecoveryUnproved() && segment.getStoredSuspension() == Suspension.NONE)
                        .flatMap(segment -> segment.findName().stream())
                        .toList(),
                segments.hasLostOperations()
                        || tables.findLossCause(Table.SEGMENTS.encodeKey()).isPresent(),
                lostAndFound.listNewRows().stream()
                        .map(FsckReport.LostAndFoundEntry::of)
                        .toList(),
                decider.getResolvedRows().stream()
                        .map(row -> new RepairReport.ResolvedSegment(
                                lineage.toPublicId(row.segmentId()), row.name(), row.length(), row.retention()))
                        .toList(),
                List.of(),
                decider.isReleased(),
                extents.getRecoveredBytes(),
                writer.getCopiedBytes());
    }
}
