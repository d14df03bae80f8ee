package io.epochstore.core.tools.repair;

import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.table.MergePlan;
import io.epochstore.core.format.table.TableSettings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
    private final Set<ChunkKey> unresolvedIntents = new LinkedHashSet<>();

    /** The inputs of surviving merges, whose rows are in the outputs. */
    private final Set<ChunkKey> mergedInputs = new HashSet<>();

    private final List<List<TableChunkDescriptor>> tablesAtLosses = new ArrayList<>();
    private final Set<ChunkKey> outdatedTables = new HashSet<>();
    private Supplier<Optional<ChunkKey>> reservedKeyAtLoss = Optional::empty;

    private int lostRecordCount;
    private boolean tableListLost;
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

    /** Records that no surviving object lists the table chunks with which the epoch began. */
    void addLostTableList() {
        tableListLost = true;
    }

    /** Records {@code tables}, which an earlier epoch began with and may have merged. */
    void addOutdatedTables(List<TableChunkDescriptor> tables) {
        tables.forEach(table -> outdatedTables.add(table.key()));
    }

    boolean isOutdated(TableKey key) {
        return outdatedTables.contains(key);
    }

    /** Records the loss of the record that follows {@code state}. */
    void addLostRecord(JournalState state, Supplier<Optional<ChunkKey>> reservedKey) {
        lostRecordCount++;
        reservedKeyAtLoss = reservedKey;
        tablesAtLosses.add(state.tables());
        state.intents().stream().filter(TableKey.class::isInstance).forEach(unresolvedIntents::add);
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
            default -> {}
        }
    }

    /**
     * Returns the inputs of the merges that a lost record has published, if their owner stopped before it recorded their
     * collection: all of them are absent, and the merge's output is stored or was merged again. Blocks.
     */
    Set<TableKey> inferMergedTables(TableSettings settings, Predicate<ChunkKey> isStored) {
        Optional<ChunkKey> reservedKey = reservedKeyAtLoss.get();
        if (lostRecordCount < 2
                && unresolvedIntents.stream()
                        .noneMatch(isStored.or(mergedInputs::contains)
                                .and(key -> !reservedKey.equals(Optional.of(key))))) {
            return Set.of();
        }
        // Flushes during a merge append to the list from which it was planned.
        Set<TableKey> inputs = tablesAtLosses.stream()
                .flatMap(tables -> IntStream.iterate(
                                tables.size(),
                                size -> size > 0
                                        && (size == tables.size()
                                                || tables.get(size).level() == 0),
                                size -> size - 1)
                        .mapToObj(size -> tables.subList(0, size)))
                .flatMap(tables -> planMerges(settings, tables).stream())
                .map(MergePlan::getInputKeys)
                .filter(keys -> keys.stream().noneMatch(isStored))
                .flatMap(List::stream)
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
        if (tableListLost || lostRecordCount != 1 || !(flushed || mergeLost)) {
            return tableListLost;
        }

        Optional<ChunkKey> unwrittenKey = flushed ? Optional.empty() : reservedKeyAtLoss.get();
        return !unresolvedIntents.stream().allMatch(isAccountedFor.or(key -> unwrittenKey.equals(Optional.of(key))));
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
