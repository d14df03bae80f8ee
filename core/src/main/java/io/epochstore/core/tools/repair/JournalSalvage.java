package io.epochstore.core.tools.repair;

import com.google.common.collect.Lists;
import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.InheritedChunks;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalProgress;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.LogRange;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.ProgressKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.CheckpointRange;
import io.epochstore.core.recovery.CollectedJournal;
import io.epochstore.core.recovery.EpochRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Seals the journal of the latest epoch, and replays the records that survive. Not thread-safe.
 *
 * <p>A journal record holds no user data: it only says which table and log chunks are live. After a loss, the result
 * therefore names more chunks than were live, and never fewer.
 */
final class JournalSalvage {
    private final RepairContext context;
    private final long epoch;
    private final SurvivingSlots<JournalRecord> slots;
    private final long endOffset;
    private final boolean tailLost;

    /** Chunks that a surviving edit shows to be marked, although the record that added or marked them may be lost. */
    private final List<GarbageRange> removedRanges = new ArrayList<>();

    /** The table chunks that the first lost record can have published, since their intents were pending. */
    private final Set<ChunkKey> intentsAtLoss = new HashSet<>();

    private final List<ChunkKey> lostKeys = new ArrayList<>();
    private final List<ChunkKey> undecidedLogKeys = new ArrayList<>();
    private JournalState state;
    private LostPublications publications = new LostPublications();

    /** Table chunks from this epoch on may be live although no surviving record names them. */
    private long firstUnrecordedEpoch = Long.MAX_VALUE;

    private boolean inheritedLogExact = true;
    private boolean logStartExact = true;
    private long collectedLogEnd;

    /** Blocks. Afterwards the owner of {@code epoch} can mark nothing more. */
    JournalSalvage(RepairContext context, long epoch) {
        this.context = context;
        this.epoch = epoch;

        // The markers are listed first, since the owner may still write.
        long markerOffset = findMarkerOffset();
        slots = SurvivingSlots.listJournal(context, epoch);
        readLastSlots();
        slots.reportCommittedSlots(markerOffset);
        boolean retired = PlacementSalvage.findPlacement(context, epoch)
                .isJournalRetired(context.getStore().buckets());
        if (retired) {
            slots.reportLostTail(JournalState.FIRST_SLOT + 1);
        }
        boolean unconfirmed = !slots.hasWrittenSlot() && readFirstVersion().isEmpty();
        Optional<JournalState> previousVersion = unconfirmed ? fencePreviousEpoch() : Optional.empty();
        endOffset = sealJournal();
        if (unconfirmed && slots.hasWrittenSlot()) {
            throw new FencedException(
                    slots.getKey(JournalState.FIRST_SLOT), "a claimant confirmed the epoch during the repair");
        }
        state = findLatestSnapshot()
                .or(this::readFirstVersion)
                .orElseGet(() -> reconstructFirstVersion(previousVersion));
        LongStream.range(state.offset() + 1, endOffset).forEach(this::replaySlot);
        // As in a takeover, the record before a marker is not required.
        tailLost = retired
                || (endOffset == markerOffset && !slots.isWritten(endOffset - 1) && !slots.isWritten(endOffset - 2));
        if (tailLost) {
            publications.addLostTail();
        }
        if (retired || isCollected()) {
            // Any number of records are lost, and so may be chunks that they have published.
            firstUnrecordedEpoch = Math.min(firstUnrecordedEpoch, epoch);
            publications.addLostTableList(state.tables());
        }
        // The first slot excludes a second claimant, so it must stay occupied.
        var _ = slots.trySeal(JournalState.FIRST_SLOT);
    }

    /** Returns the highest epoch that has a record or a slot, or 0. Blocks. */
    static long findLatestEpoch(RepairContext context) {
        int containerId = context.getContainerId();
        var latest = new AtomicLong();
        ObjLongConsumer<ChunkKey> raiseEpoch = (key, _) -> latest.accumulateAndGet(key.epoch(), Math::max);
        context.listSiblingKeys(new EpochKey(containerId, 0), raiseEpoch);
        context.getDamage().keySet().stream()
                .filter(EpochKey.class::isInstance)
                .forEach(key -> raiseEpoch.accept(key, 0));
        long epoch;
        do {
            epoch = latest.get();
            context.listSiblingKeys(new JournalKey(containerId, epoch + 1, 0), raiseEpoch);
            context.listSiblingKeys(new LogKey(containerId, epoch + 1, 0), raiseEpoch);
        } while (latest.get() > epoch);
        return epoch;
    }

    /** Returns the last version. Its offset has no meaning. */
    JournalState getState() {
        return state;
    }

    SurvivingSlots<JournalRecord> getSlots() {
        return slots;
    }

    /** Returns the slot of the first permanent seal. */
    long getEndOffset() {
        return endOffset;
    }

    /** Returns a slot below which the log of the epoch is known to be checkpointed, even if by a lost record. */
    long getCheckpointedLogEnd() {
        return Math.max(state.logStart(), collectedLogEnd);
    }

    /** Returns a {@linkplain CheckpointRange#computePosition position} that a checkpoint is known to have reached, or 0. */
    long getCheckpointedPosition() {
        return getCheckpointedLogEnd() == 0 ? 0 : CheckpointRange.computePosition(epoch, getCheckpointedLogEnd());
    }

    /** Returns whether a progress marker or a retired bucket shows the loss of the last records, whose number is unknown. */
    boolean isTailLost() {
        return tailLost;
    }

    /** Returns a lost record that the replay needed. */
    Optional<ChunkKey> findLostKey() {
        return lostKeys.stream().findFirst();
    }

    /** Returns whether every log slot of {@code logEpoch} that the state calls live is known not to be checkpointed. */
    boolean isLogStartExact(long logEpoch) {
        return logEpoch == epoch ? logStartExact : inheritedLogExact;
    }

    /** Returns the log chunks above an end that was derived from the seals, because its record is lost. */
    List<ChunkKey> getUndecidedLogKeys() {
        return undecidedLogKeys;
    }

    LostPublications getPublications() {
        return publications;
    }

    boolean isMarked(ChunkKey key) {
        return state.isMarked(key) || removedRanges.stream().anyMatch(range -> range.contains(key));
    }

    /** Returns the marked pack and segment chunks. */
    Stream<ChunkKey> streamMarkedDataChunks() {
        return Stream.concat(state.garbage().stream(), removedRanges.stream())
                .filter(range -> range.firstKey() instanceof PackKey || range.firstKey() instanceof SegmentChunkKey)
                .flatMap(GarbageRange::streamKeys);
    }

    /** Returns whether a lost record can have published {@code key}, which is not among the state's tables. */
    boolean mayBePublished(TableKey key) {
        return !isMarked(key) && (intentsAtLoss.contains(key) || key.epoch() >= firstUnrecordedEpoch);
    }

    private Optional<JournalState> readFirstVersion() {
        return context.readEpochRecord(epoch)
                .filter(found -> !context.isDamaged(found.getKey()))
                .map(EpochRecord::snapshot);
    }

    /**
     * Nothing shows that {@code epoch} was ever claimed, so the previous owner may still serve. Fences that owner and all
     * contenders for {@code epoch}, and returns the last version of the previous epoch, if there is one.
     */
    private Optional<JournalState> fencePreviousEpoch() {
        Optional<JournalState> lastVersion = Optional.empty();
        if (epoch > Format.FIRST_EPOCH) {
            var previous = new JournalSalvage(context, epoch - 1);
            var _ = new LogSalvage(context, previous);
            publications = previous.publications;
            removedRanges.addAll(previous.removedRanges);
            firstUnrecordedEpoch = previous.firstUnrecordedEpoch;
            lastVersion = Optional.of(previous.state);
        }
        // A contender that created the record now could choose other buckets than those which the repair seals.
        var key = new EpochKey(context.getContainerId(), epoch);
        context.createPlaceholder(key);
        if (EpochRecord.readIfIntact(context.getStore(), epoch).isPresent()) {
            throw new FencedException(key, "another contender claimed the epoch");
        }
        return lastVersion;
    }

    private boolean isCollected() {
        return (context.isDamaged(slots.getKey(JournalState.FIRST_SLOT + 1))
                        || context.isDamaged(new EpochKey(context.getContainerId(), epoch + 1)))
                && LongStream.range(JournalState.FIRST_SLOT + 1, endOffset)
                        .allMatch(offset -> slots.findContent(offset).isEmpty())
                && readFirstVersion()
                        .flatMap(first -> findDelta(JournalState.FIRST_SLOT)
                                .map(delta -> first.applyEdits(delta.edits(), delta.timeMillis())))
                        .flatMap(last -> CollectedJournal.findProof(context.getStore(), last))
                        .isPresent();
    }

    /** Returns the offset below which the progress markers prove every slot to be committed, or 0. Blocks. */
    private long findMarkerOffset() {
        int bucket = PlacementSalvage.findPlacement(context, epoch).journalBucket();
        var maxIndex = new AtomicLong();
        context.listSiblingKeys(new ProgressKey(context.getContainerId(), epoch, 0, bucket), (key, _) -> {
            if (key instanceof ProgressKey marker) {
                maxIndex.accumulateAndGet(marker.offset(), Math::max);
            }
        });
        return maxIndex.get() * JournalProgress.INTERVAL;
    }

    private void readLastSlots() {
        for (List<Long> offsets :
                Lists.partition(List.copyOf(slots.getStoredOffsets().reversed()), Format.SNAPSHOT_INTERVAL)) {
            if (offsets.getFirst() >= slots.getTailOffset()) {
                slots.readSlots(offsets);
            }
        }
    }

    private long sealJournal() {
        long offset;
        do {
            offset = Math.max(JournalState.FIRST_SLOT, slots.getTailOffset());
        } while (!LongStream.range(offset, offset + JournalState.SEAL_COUNT).allMatch(slots::trySeal));
        return offset;
    }

    private Optional<JournalState> findLatestSnapshot() {
        long limitOffset = endOffset;
        while (limitOffset > JournalState.FIRST_SLOT) {
            long offset = (limitOffset - 1) / Format.SNAPSHOT_INTERVAL * Format.SNAPSHOT_INTERVAL;
            slots.readCommittedSlots(Math.max(JournalState.FIRST_SLOT, offset), limitOffset);
            if (slots.findContent(offset).orElse(null) instanceof JournalRecord.Snapshot(JournalState snapshot)) {
                return Optional.of(snapshot);
            }
            limitOffset = offset;
        }
        return Optional.empty();
    }

    /** Extends {@code previousVersion}, or else the latest intact epoch record, by the committed log of each epoch since. */
    private JournalState reconstructFirstVersion(Optional<JournalState> previousVersion) {
        JournalState initial = JournalState.createInitial(context.getContainerId());
        if (epoch == Format.FIRST_EPOCH) {
            return initial;
        }
        JournalState base = previousVersion
                .or(() -> LongStream.iterate(epoch - 1, earlier -> earlier > Format.FIRST_EPOCH, earlier -> earlier - 1)
                        .mapToObj(context::readEpochRecord)
                        .flatMap(Optional::stream)
                        .map(EpochRecord::snapshot)
                        .findFirst())
                .orElse(initial);
        var recordKey = new EpochKey(context.getContainerId(), epoch);
        lostKeys.add(recordKey);
        firstUnrecordedEpoch = Math.min(firstUnrecordedEpoch, base.epoch());
        Optional<InheritedChunks> inherited = findDelta(JournalState.FIRST_SLOT).flatMap(InheritedChunks::findIn);
        inheritedLogExact = inherited.isPresent();
        if (previousVersion.isEmpty() && inherited.isEmpty()) {
            publications.addLostTableList(base.tables());
        }
        List<LogRange> inheritedLog = new ArrayList<>(base.inheritedLog());
        LongStream.range(base.epoch(), epoch)
                .forEach(fenced -> findCommittedLog(fenced, inherited).ifPresent(inheritedLog::add));
        return new JournalState(
                base.containerId(),
                epoch,
                0,
                inherited.map(InheritedChunks::tables).orElse(base.tables()),
                inherited.map(chunks -> chunks.selectLiveLog(inheritedLog)).orElse(inheritedLog),
                0,
                List.of(),
                base.garbage());
    }

    /** The log ends at its lowest seal, except one that a slow contender put in a slot that was committed and collected. */
    private Optional<LogRange> findCommittedLog(long fencedEpoch, Optional<InheritedChunks> inherited) {
        SurvivingSlots<StoredLogHeader> log = SurvivingSlots.listLog(context, fencedEpoch);
        log.readSlots(log.getStoredOffsets());
        long minLogEnd = Math.max(
                log.getReportedOffset(),
                inherited.map(chunks -> chunks.getMinLogEnd(fencedEpoch)).orElse(0L));
        long logEnd =
                Objects.requireNonNullElse(log.getSeals().ceiling(minLogEnd), Math.max(minLogEnd, log.getTailOffset()));
        log.getStoredOffsets().tailSet(logEnd).stream()
                .filter(log::isWritten)
                .map(log::getKey)
                .forEach(undecidedLogKeys::add);
        Optional<Long> startOffset = inherited.isPresent() && logEnd > 0
                ? Optional.of(0L)
                : log.getStoredOffsets().headSet(logEnd).stream()
                        .filter(offset -> log.isWritten(offset) && offset >= logEnd - LogSalvage.MAX_LIVE_SLOTS)
                        .findFirst();
        return startOffset.map(offset ->
                new LogRange(fencedEpoch, offset, logEnd, Lists.transform(log.listCopies(offset), ChunkKey::bucket)));
    }

    private Optional<JournalRecord.Delta> findDelta(long offset) {
        return slots.findContent(offset).orElse(null) instanceof JournalRecord.Delta delta
                ? Optional.of(delta)
                : Optional.empty();
    }

    /** Returns the table key that the last flush below {@code limitOffset} reserved for the next one. Blocks. */
    private Optional<ChunkKey> findReservedKey(long limitOffset) {
        for (long offset = limitOffset - 1; offset > JournalState.FIRST_SLOT; offset--) {
            slots.readSlots(List.of(offset));
            Optional<ChunkKey> key = findDelta(offset).flatMap(LostPublications::findReservedKey);
            if (key.isPresent()) {
                return key;
            }
        }
        return Optional.empty();
    }

    private void replaySlot(long offset) {
        Optional<JournalRecord.Delta> delta = findDelta(offset).filter(_ -> !context.isDamaged(slots.getKey(offset)));
        if (delta.isPresent()) {
            for (JournalEdit edit : delta.get().edits()) {
                publications.addSurvivingEdit(edit, state);
                replayEdit(edit, delta.get().timeMillis());
            }
            return;
        }
        if (offset > JournalState.FIRST_SLOT) {
            publications.addLostRecord(state, () -> findReservedKey(offset));
        }
        // Any number of lost records may follow the last known one.
        if (!lostKeys.isEmpty() || offset == endOffset - 1) {
            firstUnrecordedEpoch = Math.min(firstUnrecordedEpoch, epoch);
        }
        lostKeys.add(slots.getKey(offset));
        intentsAtLoss.addAll(state.intents());
        inheritedLogExact = false;
        logStartExact = false;
    }

    private void replayEdit(JournalEdit edit, long timeMillis) {
        switch (edit) {
            case JournalEdit.ConfirmClaim _, JournalEdit.RepeatPreviousRecord _, JournalEdit.RepeatInheritedLog _ -> {}
            case JournalEdit.AddIntent _, JournalEdit.PublishIntent _, JournalEdit.CommitLog _ ->
                tryApplyEdit(edit, timeMillis);
            case JournalEdit.AbandonIntent(ChunkKey key) -> {
                removedRanges.add(new GarbageRange(key, 1, 0, timeMillis));
                tryApplyEdit(edit, timeMillis);
            }
            case JournalEdit.RemoveGarbage(ChunkKey firstKey, long count) -> {
                // A checkpoint also removes the mark of a damaged log chunk that it keeps.
                if (!(firstKey instanceof LogKey slot)) {
                    removedRanges.add(new GarbageRange(firstKey, count, 0, timeMillis));
                } else if (firstKey.epoch() == epoch) {
                    collectedLogEnd = Math.max(collectedLogEnd, slot.offset() + count);
                }
                tryApplyEdit(edit, timeMillis);
            }
            case JournalEdit.ReplaceTables replacement -> replaceTables(replacement, timeMillis);
            case JournalEdit.AdvanceLog _ -> {
                if (tryApplyEdit(edit, timeMillis)) {
                    inheritedLogExact = true;
                    logStartExact = true;
                }
            }
        }
    }

    private void replaceTables(JournalEdit.ReplaceTables replacement, long timeMillis) {
        List<TableKey> liveKeys = Lists.transform(state.tables(), TableChunkDescriptor::key);
        replacement.removed().stream()
                .filter(key -> replacement.added().stream()
                        .noneMatch(table -> table.key().equals(key)))
                .forEach(key -> removedRanges.add(new GarbageRange(key, 1, 0, timeMillis)));
        replacement.added().forEach(table -> tryApplyEdit(new JournalEdit.AddIntent(table.key()), timeMillis));
        tryApplyEdit(
                new JournalEdit.ReplaceTables(
                        replacement.removed().stream()
                                .filter(liveKeys::contains)
                                .toList(),
                        replacement.added()),
                timeMillis);
    }

    /** Returns false for an edit that depends on one in a lost record. */
    private boolean tryApplyEdit(JournalEdit edit, long timeMillis) {
        try {
            state = state.applyEdits(List.of(edit), timeMillis);
            return true;
        } catch (IllegalArgumentException inapplicable) {
            return false;
        }
    }
}
