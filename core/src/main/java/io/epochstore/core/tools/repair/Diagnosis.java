package io.epochstore.core.tools.repair;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.recovery.SupersededEpoch;
import io.epochstore.core.tools.fsck.Fsck;
import io.epochstore.core.tools.fsck.FsckReport;
import io.epochstore.core.tools.fsck.Problem;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The damage that a check finds in one container, together with that which the operator reports. Methods block. */
final class Diagnosis {
    private final RepairContext context;
    private final ContainerStore store;
    private final Map<ChunkKey, Problem> damage = new LinkedHashMap<>();

    /** The keys that follow the recovered state. The store cannot show whether they were lost or never written. */
    private final Set<ChunkKey> firstFreeKeys;

    /** The slots at which superseded epochs end, although their owners had committed them. */
    private final Set<SystemChunkKey> lostEnds = new LinkedHashSet<>();

    private final Optional<ChunkKey> unrecordedJournalEnd;
    private final boolean complete;
    private final boolean releasesQuarantine;
    private boolean inconsistentRows;

    /** Checks the container. An owner that still writes refutes a reported key, so {@code isUnchanged} must accept the first free keys. */
    Diagnosis(RepairContext context, Fsck check, RepairOptions options, Predicate<Set<ChunkKey>> isUnchanged) {
        this.context = context;
        this.store = context.getStore();
        FsckReport report = check.findDamage(context.getContainerId(), options.reportedKeys());
        complete = report.incompleteContainers() == 0;
        releasesQuarantine = options.releaseQuarantine() && !report.quarantine().isEmpty();
        for (Problem problem : report.problems()) {
            context.confirmDamage(problem.subject());
            ChunkKey.parse(problem.subject())
                    .ifPresentOrElse(key -> damage.put(key, problem), () -> inconsistentRows = true);
        }
        boolean reported = options.reportedKeys().stream().anyMatch(key -> key.containerId() == store.containerId());
        firstFreeKeys = reported || !damage.isEmpty() ? findFirstFreeKeys(options.reportedKeys()) : Set.of();
        unrecordedJournalEnd = findUnrecordedJournalEnd();
        unrecordedJournalEnd.ifPresent(key -> damage.putIfAbsent(
                key,
                new Problem(
                        Problem.Type.MISSING,
                        key.format(),
                        "a record from this one on held the intent of a stored chunk")));
        findLostEnds(options.reportedKeys());
        boolean unchanged = isUnchanged.test(firstFreeKeys);
        options.reportedKeys().stream()
                .filter(key -> (unchanged && firstFreeKeys.contains(key)) || lostEnds.contains(key))
                .forEach(key -> damage.putIfAbsent(
                        key, new Problem(Problem.Type.MISSING, key.format(), "the operator reported it")));
    }

    /** Returns whether the check reached every object. */
    boolean isComplete() {
        return complete;
    }

    boolean hasInconsistentRows() {
        return inconsistentRows;
    }

    boolean needsRebuild() {
        return !damage.isEmpty() || inconsistentRows || releasesQuarantine;
    }

    /** Returns false if an ordinary takeover could overlook a missing object, and record an end below it. */
    boolean isTakeoverLossless() {
        return unrecordedJournalEnd.isEmpty() && damage.keySet().stream().noneMatch(firstFreeKeys::contains);
    }

    /** Returns the first free journal slot if its record is lost. Without a placeholder, a takeover would seal that slot. */
    Optional<ChunkKey> findLostJournalEnd() {
        return firstFreeKeys.stream()
                .filter(key -> key instanceof JournalKey && damage.containsKey(key))
                .findFirst()
                .or(() -> unrecordedJournalEnd);
    }

    /** Returns the damaged log chunks of the latest epoch, which its owner may have in memory, and the reported free keys. */
    Set<ChunkKey> findKeysThatAnOwnerResolves() {
        return damage.keySet().stream()
                .filter(key -> key instanceof LogKey ? !store.isSuperseded(key.epoch()) : firstFreeKeys.contains(key))
                .collect(Collectors.toSet());
    }

    void recordDamage() {
        lostEnds.forEach(context::addLostEnd);
        damage.forEach((key, problem) -> context.addDamage(
                problem.type() == Problem.Type.MISSING
                        ? CorruptObjectException.forMissingObject(key, problem.detail())
                        : new CorruptObjectException(key, problem.detail())));
    }

    /** Creates each missing permanent seal again, which needs no new epoch, and returns the problems that this solves. */
    List<Problem> createMissingSeals() {
        List<Problem> solved = new ArrayList<>();
        damage.forEach((key, problem) -> {
            if (problem.type() == Problem.Type.MISSING
                    && key instanceof SystemChunkKey slot
                    && !lostEnds.contains(slot)
                    && isPermanentSeal(slot)
                    && tryCreateSeal(slot)) {
                solved.add(problem);
            }
        });
        damage.values().removeAll(solved);
        return solved;
    }

    /** Returns the end of the journal if lost records have checkpointed and collected the missing log chunks. */
    private Optional<ChunkKey> findUnrecordedJournalEnd() {
        boolean lacksLogChunk = damage.entrySet().stream()
                .anyMatch(entry ->
                        entry.getKey() instanceof LogKey && entry.getValue().type() == Problem.Type.MISSING);
        return lacksLogChunk ? UnrecordedChunks.findInLatestEpoch(context).findLostRecord(store) : Optional.empty();
    }

    private void findLostEnds(List<ChunkKey> reportedKeys) {
        damage.keySet().stream()
                .flatMap(key -> LossProof.asSlot(key).stream())
                .filter(this::isPermanentSeal)
                .filter(end -> context.readEpochRecord(end.epoch() + 1)
                        .filter(EpochRecord::isSkipped)
                        .isEmpty())
                .filter(end -> LossProof.findFirst(store, end, LossProof.listSlotsAbove(store, end))
                        .isPresent())
                .forEach(lostEnds::add);
        for (ChunkKey key : reportedKeys) {
            if (key instanceof LogKey slot
                    && slot.containerId() == store.containerId()
                    && !damage.containsKey(slot)
                    && store.isSuperseded(slot.epoch())
                    && SupersededEpoch.read(store, slot.epoch())
                            .filter(epoch -> epoch.isRepairableLogEnd(slot, JournalSalvage.findLatestEpoch(context)))
                            .isPresent()) {
                lostEnds.add(slot);
            }
        }
    }

    private boolean isPermanentSeal(SystemChunkKey key) {
        return (key instanceof JournalKey || key instanceof LogKey)
                && store.isSuperseded(key.epoch())
                && context.readEpochRecord(key.epoch() + 1)
                        .filter(successor -> successor.getPermanentSeals().contains(key))
                        .isPresent();
    }

    /** Returns false if the fenced owner has written the slot first. */
    private boolean tryCreateSeal(SystemChunkKey key) {
        byte[] seal = Envelope.encodeSeal(store.clusterId(), key);
        return context.isDryRun()
                || store.createObject(key, seal) == CreateResult.CREATED
                || store.objects()
                        .readBytes(key.format(), ByteRange.all())
                        .filter(stored -> Arrays.equals(stored, seal))
                        .isPresent();
    }

    private Set<ChunkKey> findFirstFreeKeys(List<ChunkKey> reportedKeys) {
        try {
            ContainerInspector.Version version =
                    new ContainerInspector(store, context.getEnvironment(), new BlockCache(0)).getVersion();
            var nextRecord = new EpochKey(store.containerId(), version.journal().epoch() + 1);
            return nextRecord.epoch() == Format.FIRST_EPOCH
                    ? Set.of(nextRecord)
                    : Set.of(nextRecord, version.getJournalEnd(), version.getLogEnd());
        } catch (CorruptObjectException unrecoverable) {
            // Without its last records, a journal lists chunks that their owner has collected.
            return reportedKeys.stream()
                    .filter(key -> !damage.containsKey(key) && isFreeJournalSlot(key))
                    .collect(Collectors.toSet());
        }
    }

    /** Returns whether {@code key} follows the last stored slot of the latest journal. */
    private boolean isFreeJournalSlot(ChunkKey key) {
        return key instanceof JournalKey slot
                && slot.containerId() == store.containerId()
                && !store.isSuperseded(slot.epoch())
                && SurvivingSlots.listJournal(context, slot.epoch()).isListedEnd(slot);
    }
}
