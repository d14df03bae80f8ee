package io.epochstore.repair;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.HistoryBoundary;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.recovery.SupersededEpoch;
import io.epochstore.core.tools.inspect.ContainerInspector;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The keys that the operator has reported. If one follows the stored state, the store cannot show whether it was lost or never
 * written, so it counts as lost unless the owner's further writes refute that. One task uses it; methods block.
 */
final class ReportedKeys {
    private final List<ChunkKey> keys;

    /** The keys that followed the state at the first check that could recover it. */
    private Set<ChunkKey> initialFreeKeys = Set.of();

    ReportedKeys(List<ChunkKey> keys) {
        this.keys = keys;
    }

    List<ChunkKey> getKeys() {
        return keys;
    }

    /** Returns the keys that count as lost, although no stored object requires them. */
    List<ChunkKey> findLostKeys(RepairContext context, HistoryBoundary.End end) {
        List<ChunkKey> candidates = keys.stream()
                .filter(key -> key.containerId() == context.getContainerId())
                .toList();
        if (candidates.isEmpty()) {
            return candidates;
        }
        ContainerStore store = context.getStore();
        Optional<Set<ChunkKey>> freeKeys = findFreeKeys(context);
        if (initialFreeKeys.isEmpty()) {
            initialFreeKeys = freeKeys.orElse(Set.of());
        }
        Predicate<ChunkKey> isFree = freeKeys.<Predicate<ChunkKey>>map(
                        free -> key -> free.equals(initialFreeKeys) && free.contains(key))
                // Without its last records, a journal lists chunks that their owner has collected.
                .orElse(key -> LossProof.asSlot(key).isPresent()
                        && key.epoch() == end.lastEpoch()
                        && !store.objects().exists(key.format()));
        return candidates.stream()
                .filter(key -> isFree.test(key)
                        || (key.epoch() < end.lastEpoch()
                                && LossProof.asSlot(key)
                                        .filter(slot -> isLostEnd(store, slot, end))
                                        .isPresent()))
                .toList();
    }

    /** Returns whether {@code slot} ends a superseded epoch, and no suspension covers its loss. */
    private boolean isLostEnd(ContainerStore store, SystemChunkKey slot, HistoryBoundary.End end) {
        if (HistoryBoundary.isVoided(store, slot.epoch())) {
            return false;
        }
        if (slot instanceof LogKey logSlot && HistoryBoundary.isAccountedLogEnd(store, logSlot)) {
            return true;
        }
        return EpochRecord.readIfIntact(store, slot.epoch() + 1)
                .filter(successor -> !successor.isTerminal())
                .filter(successor -> initialFreeKeys.contains(slot)
                        // A node has overtaken this repair.
                        ? slot.offset()
                                == (slot instanceof LogKey
                                        ? successor.previousLogEnd()
                                        : successor.previousJournalEnd())
                        : slot instanceof LogKey logSlot
                                && new SupersededEpoch(store, successor).isRepairableLogEnd(logSlot, end.lastEpoch()))
                .isPresent();
    }

    /** Returns the keys that follow the recovered state, or empty if damage prevents its recovery. */
    private static Optional<Set<ChunkKey>> findFreeKeys(RepairContext context) {
        try {
            ContainerInspector.Version version = new ContainerInspector(
                            context.getStore(), context.getEnvironment(), new BlockCache(0))
                    .getVersion();
            var nextRecord =
                    new EpochKey(context.getContainerId(), version.journal().epoch() + 1);
            return Optional.of(
                    nextRecord.epoch() == Format.FIRST_EPOCH
                            ? Set.of(nextRecord)
                            : Set.of(nextRecord, version.getJournalEnd(), version.getLogEnd()));
        } catch (CorruptObjectException unrecoverable) {
            return Optional.empty();
        }
    }
}
