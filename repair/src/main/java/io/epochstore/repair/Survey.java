package io.epochstore.repair;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.HistoryRecords;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.ProgressKey;
import io.epochstore.core.recovery.CollectedJournal;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.state.segment.CommitTimeBound;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the store holds of a container whose owners are fenced. Immutable.
 *
 * @param fencedByMillis a time after the last fence, which bounds every commit that no later chunk proves
 * @param isImport whether another tool has copied the store
 */
record Survey(
        Inventory inventory,
        Ancestry ancestry,
        SurvivingJournal journal,
        SurvivingLog log,
        long fencedByMillis,
        boolean isImport) {
    /**
     * Seals the epochs that may have an owner, and reads their journals and logs. Blocks.
     *
     * @param endedEpoch the last epoch that a takeover would find; a foreign copy may have objects of later ones
     * @param storeClockWait the part of the wait after its fence that does not count towards {@code fencedByMillis}. Only an owner with
     *     stopped clocks commits in it, and {@link CommitTimeBound#MAX_ERROR_MILLIS} covers that delay
     */
    static Survey read(RepairContext context, long endedEpoch, boolean isImport, Duration storeClockWait) {
        int containerId = context.getContainerId();
        return context.runWithListings(
                List.of(
                        RepairContext.getParentPrefix(new EpochKey(containerId, 0).format()),
                        ChunkKey.formatContainerPrefix(containerId),
                        HistoryRecords.formatPrefix(containerId)),
                () -> readObjects(context, endedEpoch, isImport, storeClockWait));
    }

    private static Survey readObjects(
            RepairContext context, long endedEpoch, boolean isImport, Duration storeClockWait) {
        long startMillis = readTimeMillis(context) - storeClockWait.toMillis();
        Map<Long, EpochRecord> records = Ancestry.readRecords(context);
        Predicate<ChunkKey> hasTerminalRecord = key -> Optional.ofNullable(records.get(key.epoch()))
                .filter(EpochRecord::isTerminal)
                .isPresent();
        context.includeRetiredChunks(endedEpoch, Optional.ofNullable(records.get(endedEpoch)));
        // The first epoch of an interrupted repair has a terminal record, and only copies of other chunks.
        var inventory = new Inventory(
                context,
                key -> !hasTerminalRecord.test(key)
                        || LossProof.asSlot(key).isPresent()
                        || CollectedJournal.needsIntent(key));
        long latestEpoch = inventory
                .streamClaimedEpochs()
                .filter(epoch -> Format.isSameHistory(epoch, endedEpoch))
                .reduce(Math.max(Format.FIRST_EPOCH, endedEpoch), Math::max);
        var ancestry = new Ancestry(context, records, latestEpoch, isImport);
        int containerId = context.getContainerId();
        List<String> slotPrefixes = Stream.of(
                        new JournalKey(containerId, latestEpoch, 0, ChunkKey.HASHED),
                        new ProgressKey(containerId, latestEpoch, 0, ChunkKey.HASHED),
                        new LogKey(containerId, latestEpoch, 0))
                .map(key -> RepairContext.getParentPrefix(key.format()))
                .toList();
        // Only the ended epoch is fenced already, so only its listings may precede the seals.
        return context.runWithListings(latestEpoch == endedEpoch ? slotPrefixes : List.of(), () -> {
            var journal = new SurvivingJournal(context, ancestry, inventory);
            var log = new SurvivingLog(context, journal, ancestry, inventory);
            // The end of the history has already fenced one epoch.
            return new Survey(
                    inventory,
                    ancestry,
                    journal,
                    log,
                    journal.getEpochs().equals(Set.of(endedEpoch)) ? startMillis : readTimeMillis(context),
                    isImport);
        });
    }

    private static long readTimeMillis(RepairContext context) {
        return CommitTimeBound.readLatestTimeMillis(
                context.getStore().buckets(), context.getEnvironment().clock());
    }
}
