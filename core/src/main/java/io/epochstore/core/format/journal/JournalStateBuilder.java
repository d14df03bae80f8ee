package io.epochstore.core.format.journal;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.journal.JournalEdit.AbandonIntent;
import io.epochstore.core.format.journal.JournalEdit.AddIntent;
import io.epochstore.core.format.journal.JournalEdit.AdvanceLog;
import io.epochstore.core.format.journal.JournalEdit.PublishIntent;
import io.epochstore.core.format.journal.JournalEdit.RemoveGarbage;
import io.epochstore.core.format.journal.JournalEdit.ReplaceTables;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Derives one {@link JournalState} from its predecessor. Not thread-safe; single use. */
final class JournalStateBuilder {
    /** Below this many garbage ranges, adjacent ones stay separate so that each keeps its exact mark time. */
    private static final int COALESCE_THRESHOLD = 64;

    private final JournalState base;
    private final long timeMillis;
    private final Map<TableKey, TableChunkDescriptor> tables = new LinkedHashMap<>();
    private final Set<ChunkKey> intents;
    private final List<LogRange> inheritedLog;
    private List<GarbageRange> garbage;
    private long logStart;
    private long committedLogOffset;
    private List<Integer> reducedWriteSet;

    JournalStateBuilder(JournalState base, long timeMillis) {
        this.base = base;
        this.timeMillis = timeMillis;
        base.tables().forEach(table -> tables.put(table.key(), table));
        intents = new LinkedHashSet<>(base.intents());
        inheritedLog = new ArrayList<>(base.inheritedLog());
        garbage = new ArrayList<>(base.garbage());
        logStart = base.logStart();
        committedLogOffset = base.committedLogOffset();
        reducedWriteSet = base.reducedWriteSet();
    }

    void applyEdit(JournalEdit edit) {
        switch (edit) {
            case JournalEdit.ConfirmClaim _,
                    JournalEdit.RepeatPreviousRecord _,
                    JournalEdit.RepeatInheritedLog _,
                    JournalEdit.RepeatLiveChunks _ -> {}
            case AddIntent(ChunkKey key) -> addIntent(key);
            case PublishIntent(ChunkKey key) -> {
                checkArgument(!(key instanceof TableKey), "table chunk %s must be published by ReplaceTables", key);
                resolveIntent(key);
            }
            case AbandonIntent(ChunkKey key) -> {
                resolveIntent(key);
                markRange(key, 1, 0);
            }
            case ReplaceTables replacement -> replaceTables(replacement);
            case AdvanceLog advance -> advanceLog(advance);
            case JournalEdit.CommitLog(long offset) -> committedLogOffset = Math.max(committedLogOffset, offset);
            case JournalEdit.SetWriteSet(List<Integer> buckets) -> reducedWriteSet = base.reduceWriteSet(buckets);
            case RemoveGarbage(ChunkKey firstKey, long count) ->
                garbage = garbage.stream()
                        .flatMap(range -> range.subtract(firstKey, count).stream())
                        .collect(Collectors.toCollection(ArrayList::new));
        }
    }

    JournalState buildNextVersion() {
        return new JournalState(
                base.containerId(),
                base.epoch(),
                base.offset() + 1,
                List.copyOf(tables.values()),
                inheritedLog,
                logStart,
                List.copyOf(intents),
                garbage,
                base.placement(),
                committedLogOffset,
                reducedWriteSet);
    }

    JournalState buildNextEpoch(EpochEnd end, EpochPlacement nextPlacement) {
        checkArgument(end.journalLimit() > base.offset(), "%s does not follow version %s", end, base.offset());
        checkArgument(end.logEnd() >= logStart, "%s is below logStart %s", end, logStart);
        inheritLog(end);
        intents.forEach(key -> markRange(key, 1, 0));
        markSlots(base.getJournalKey(JournalState.FIRST_SLOT + 1), end.journalLimit(), end.seals());
        if (end.journalLimit() >= JournalProgress.INTERVAL) {
            markRange(base.getProgressKey(1), end.journalLimit() / JournalProgress.INTERVAL, 0);
        }
        base.listLogCopies(end.logEnd()).forEach(copy -> markSlots(copy, end.logLimit(), end.seals()));
        return new JournalState(
                base.containerId(),
                base.epoch() + 1,
                0,
                base.tables(),
                inheritedLog,
                0,
                List.of(),
                garbage,
                nextPlacement,
                /* committedLogOffset= */ 0,
                /* reducedWriteSet= */ List.of());
    }

    /** Adds one range for each run of slots that have the same buckets. */
    private void inheritLog(EpochEnd end) {
        for (long offset = logStart; offset < end.logEnd(); offset++) {
            List<Integer> buckets = new ArrayList<>(base.placement().logBuckets());
            for (LogKey copy : end.extraCopies()) {
                if (copy.offset() == offset) {
                    buckets.addFirst(copy.bucket());
                }
            }
            boolean extendsRange =
                    offset > logStart && inheritedLog.getLast().buckets().equals(buckets);
            long startOffset = extendsRange ? inheritedLog.removeLast().startOffset() : offset;
            inheritedLog.add(new LogRange(base.epoch(), startOffset, offset + 1, buckets));
        }
    }

    private void addIntent(ChunkKey key) {
        checkArgument(
                key instanceof PackKey || key instanceof TableKey || key instanceof SegmentChunkKey,
                "%s is not a pack, table or segment chunk",
                key);
        checkArgument(
                key.containerId() == base.containerId() && key.epoch() == base.epoch(),
                "intent %s is not of container %s, epoch %s",
                key,
                base.containerId(),
                base.epoch());
        checkArgument(garbage.stream().noneMatch(range -> range.contains(key)), "intent %s reuses a marked key", key);
        checkArgument(
                !(key instanceof TableKey table && tables.containsKey(table)), "intent %s reuses a live key", key);
        checkArgument(intents.add(key), "intent %s is already pending", key);
    }

    private void resolveIntent(ChunkKey key) {
        checkArgument(intents.remove(key), "%s has no pending intent", key);
    }

    private void replaceTables(ReplaceTables replacement) {
        Map<TableKey, TableChunkDescriptor> unreferenced = new LinkedHashMap<>();
        for (TableKey key : replacement.removed()) {
            TableChunkDescriptor table = tables.remove(key);
            if (table == null) {
                throw new IllegalArgumentException("removed table chunk " + key + " is not live");
            }
            unreferenced.put(key, table);
        }
        for (TableChunkDescriptor table : replacement.added()) {
            if (unreferenced.remove(table.key()) == null) {
                resolveIntent(table.key());
            }
            tables.put(table.key(), table);
        }
        unreferenced.values().forEach(table -> markRange(table.key(), 1, table.sizeBytes()));
    }

    private void advanceLog(AdvanceLog advance) {
        checkArgument(advance.epoch() <= base.epoch(), "%s is beyond epoch %s", advance, base.epoch());
        List<LogRange> released = new ArrayList<>();
        while (!inheritedLog.isEmpty() && passesFirstRange(advance)) {
            released.add(inheritedLog.removeFirst());
        }
        if (advance.epoch() == base.epoch()) {
            checkArgument(advance.offset() >= logStart, "%s is below logStart %s", advance, logStart);
            if (advance.offset() > logStart) {
                released.add(new LogRange(
                        base.epoch(),
                        logStart,
                        advance.offset(),
                        base.placement().logBuckets()));
            }
            logStart = advance.offset();
        } else if (!inheritedLog.isEmpty() && inheritedLog.getFirst().epoch() == advance.epoch()) {
            LogRange range = inheritedLog.removeFirst();
            checkArgument(
                    advance.offset() >= range.startOffset() && advance.offset() <= range.endOffset(),
                    "%s is outside %s",
                    advance,
                    range);
            if (advance.offset() > range.startOffset()) {
                released.add(range.withOffsets(range.startOffset(), advance.offset()));
            }
            if (advance.offset() < range.endOffset()) {
                inheritedLog.addFirst(range.withOffsets(advance.offset(), range.endOffset()));
            }
        }
        long chunkCount = released.stream()
                .mapToLong(range -> range.endOffset() - range.startOffset())
                .sum();
        for (LogRange range : released) {
            long count = range.endOffset() - range.startOffset();
            for (int bucket : range.buckets()) {
                markRange(
                        new LogKey(base.containerId(), range.epoch(), range.startOffset(), bucket),
                        count,
                        advance.sizeBytes() / chunkCount * count);
            }
        }
    }

    /** Returns whether {@code advance} lies in or beyond a later range than the first. An epoch can have several. */
    private boolean passesFirstRange(AdvanceLog advance) {
        return inheritedLog.getFirst().epoch() < advance.epoch()
                || (inheritedLog.size() > 1
                        && inheritedLog.get(1).epoch() == advance.epoch()
                        && inheritedLog.get(1).startOffset() <= advance.offset());
    }

    /** Marks the slots from {@code first} up to {@code limitOffset} in the bucket of {@code first}, except {@code seals}. */
    private void markSlots(SystemChunkKey first, long limitOffset, List<SystemChunkKey> seals) {
        long startOffset = first.offset();
        for (long offset = startOffset; offset <= limitOffset; offset++) {
            if (offset == limitOffset || seals.contains(first.withOffset(offset))) {
                if (offset > startOffset) {
                    markRange(first.withOffset(startOffset), offset - startOffset, 0);
                }
                startOffset = offset + 1;
            }
        }
    }

    private void markRange(ChunkKey firstKey, long count, long sizeBytes) {
        var range = new GarbageRange(firstKey, count, sizeBytes, timeMillis);
        if (garbage.size() >= COALESCE_THRESHOLD) {
            for (int index = 0; index < garbage.size(); index++) {
                Optional<GarbageRange> concatenated = garbage.get(index).tryConcatenate(range);
                if (concatenated.isPresent()) {
                    garbage.set(index, concatenated.get());
                    return;
                }
            }
        }
        garbage.add(range);
    }
}
