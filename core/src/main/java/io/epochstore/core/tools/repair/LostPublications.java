package io.epochstore.core.tools.repair;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.table.MergePlan;
import io.epochstore.core.format.table.SalvagedChunk.KeyRange;
import io.epochstore.core.format.table.TableSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether a lost journal record can have published a table chunk that is now lost too, and whose rows no other
 * object has. Such a record either checkpointed a log that was then collected, or merged chunks that were then collected.
 * Both leave evidence in the records that follow. Not thread-safe.
 */
final class LostPublications {
    /** The table intents that were pending at a lost record, and that no surviving record has published. */
    private final Set<TableKey> unresolvedIntents = new LinkedHashSet<>();

    /** The inputs of surviving merges, whose rows are in the outputs. */
    private final Set<ChunkKey> mergedInputs = new HashSet<>();

    private final List<List<TableChunkDescriptor>> tablesAtLosses = new ArrayList<>();
    private final Set<ChunkKey> outdatedTables = new HashSet<>();
    private Supplier<Optional<ChunkKey>> reservedKeyAtLoss = Optional::empty;

    private int lostRecordCount;
    private boolean followsLostRecord;
    private boolean tableListLost;
    private boolean tailLost;
    private boolean flushLost;
    private boolean mergeLost;

    /** Returns the key that {@code delta} reserves for the next flush, if it publishes one. */
    static Optional<ChunkKey> findReservedKey(JournalRecord.Delta delta) {
        return delta.edits().stream()
                .dropWhile(edit -> !(edit instanceof JournalEdit.ReplaceTables tables
                        && tables.removed().isEmpty()))
                .flatMap(edit ->
                        edit instanceof JournalEdit.AddIntent(TableKey key) ? Stream.<ChunkKey>of(key) : Stream.empty())
                .findFirst();
    }

    /**
     * Records that no surviving object lists the table chunks with which the epoch began. An earlier epoch began with {@code
     * tables}, and may have merged them.
     */
    void addLostTableList(List<TableChunkDescriptor> tables) {
        tableListLost = true;
        tables.forEach(table -> outdatedTables.add(table.key()));
    }

    /** Records that no record follows the lost ones, so that none can account for an absent chunk. */
    void addLostTail() {
        tailLost = true;
    }

    boolean isOutdated(TableKey key) {
        return outdatedTables.contains(key);
    }

    /** Records the loss of the record that follows {@code state}. */
    void addLostRecord(JournalState state, Supplier<Optional<ChunkKey>> reservedKey) {
        lostRecordCount++;
        followsLostRecord = true;
        reservedKeyAtLoss = reservedKey;
        tablesAtLosses.add(state.tables());
        Iterables.filter(state.intents(), TableKey.class).forEach(unresolvedIntents::add);
    }

    /** Takes the next {@code edit}, before it is applied to {@code state}. */
    void addSurvivingEdit(JournalEdit edit, JournalState state) {
        switch (edit) {
            case JournalEdit.ReplaceTables tables -> {
                mergedInputs.addAll(tables.removed());
                for (TableChunkDescriptor table : tables.added()) {
                    unresolvedIntents.remove(table.key());
                    flushLost |= tables.removed().isEmpty() && !state.intents().contains(table.key());
                }
            }
            case JournalEdit.RemoveGarbage(ChunkKey firstKey, long count) -> {
                var removed = new GarbageRange(firstKey, count, 0, 0);
                flushLost |= removed.getKey(count - 1) instanceof LogKey slot && state.isLiveLog(slot);
                mergeLost |= state.tables().stream().anyMatch(table -> removed.contains(table.key()));
            }
            case JournalEdit.AdvanceLog advance -> flushLost |= followsLostRecord && advance.isRepetition();
            default -> {}
        }
        followsLostRecord = false;
    }

    /**
     * Returns the inputs of the merges that a lost record has published, if their owner stopped before it recorded their
     * collection: all of them are absent, and the merge's output is stored or was merged again. Blocks.
     *
     * @param hasOnlyKeysIn whether a chunk is readable, and all of its rows are in a range
     * @param hasUnrecordedMerge whether the first output of a merge is stored, although no surviving record has published it
     */
    Set<TableKey> inferMergedTables(
            TableSettings settings,
            Predicate<ChunkKey> isStored,
            BiPredicate<TableKey, KeyRange> hasOnlyKeysIn,
            BooleanSupplier hasUnrecordedMerge) {
        // Each other lost record may have published a flush, which the known lists lack.
        TableSettings planSettings = lostRecordCount > 1 && hasUnrecordedMerge.getAsBoolean()
                ? settings.withLevel0MergeThreshold(Math.max(1, settings.level0MergeThreshold() - lostRecordCount + 1))
                : settings;
        Optional<ChunkKey> reservedKey = reservedKeyAtLoss.get();
        List<TableKey> outputs = unresolvedIntents.stream()
                .filter(key -> !reservedKey.equals(Optional.of(key)))
                .filter(isStored.or(mergedInputs::contains))
                .toList();
        // Flushes during a merge append to the list from which it was planned.
        Set<TableKey> inputs = tablesAtLosses.stream()
                .flatMap(tables -> IntStream.iterate(
                                tables.size(),
                                size -> size > 0
                                        && (size == tables.size()
                                                || tables.get(size).level() == 0),
                                size -> size - 1)
                        .mapToObj(size -> tables.subList(0, size)))
                // An owner starts the most urgent merge. After a second loss, the list may be outdated.
                .flatMap(tables ->
                        planMerges(planSettings, tables).stream().limit(lostRecordCount > 1 ? Long.MAX_VALUE : 1))
                .filter(plan -> plan.getInputKeys().stream().noneMatch(isStored))
                // The outputs of another merge do not account for an absent chunk.
                .filter(plan -> lostRecordCount > 1
                        || (!outputs.isEmpty()
                                && outputs.stream()
                                        .filter(isStored)
                                        .allMatch(key -> hasOnlyKeysIn.test(key, getKeyRange(plan)))))
                .flatMap(plan -> plan.getInputKeys().stream())
                .collect(Collectors.toSet());
        mergeLost |= !inputs.isEmpty();
        return inputs;
    }

    /**
     * Returns whether rows with any key may be lost. Blocks.
     *
     * @param logCollected whether a log slot is absent that only a lost record can have checkpointed
     * @param isAccountedFor whether a chunk is stored, or a surviving record has marked it
     */
    boolean mayHideLostChunk(boolean logCollected, Predicate<ChunkKey> isAccountedFor) {
        boolean flushed = flushLost || logCollected;
        // With several lost records, an absent chunk may as well have been collected, or never written.
        if (tableListLost || (lostRecordCount != 1 && !tailLost) || !(flushed || mergeLost)) {
            return tableListLost;
        }

        Optional<ChunkKey> unwrittenKey = flushed ? Optional.empty() : reservedKeyAtLoss.get();
        return !unresolvedIntents.stream().allMatch(isAccountedFor.or(key -> unwrittenKey.equals(Optional.of(key))));
    }

    private static KeyRange getKeyRange(MergePlan plan) {
        return new KeyRange(
                Collections.min(
                        Lists.transform(plan.inputs(), TableChunkDescriptor::firstKey), Arrays::compareUnsigned),
                Collections.max(
                        Lists.transform(plan.inputs(), TableChunkDescriptor::lastKey), Arrays::compareUnsigned));
    }

    /** Returns no plan if an earlier loss has left chunks in {@code tables} that were never live together. */
    private static List<MergePlan> planMerges(TableSettings settings, List<TableChunkDescriptor> tables) {
        try {
            return MergePlan.streamCandidates(settings, tables).toList();
        } catch (IllegalArgumentException overlapping) {
            return List.of();
        }
    }
}
