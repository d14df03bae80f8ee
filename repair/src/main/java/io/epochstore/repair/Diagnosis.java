package io.epochstore.repair;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.HistoryBoundary;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.recovery.PositionReports;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The damage that a check finds in one container, together with that which the operator reports. Methods block. */
final class Diagnosis {
    private final RepairContext context;
    private final ContainerStore store;
    private final FsckReport report;
    private final HistoryBoundary.End end;
    private final Map<ChunkKey, Problem> damage = new LinkedHashMap<>();

    /** The reported keys whose loss no stored object shows. */
    private final List<ChunkKey> reportedLosses;

    /** The slots at which logs or journals end, although a later slot or a node's report proves that their owners had committed them. */
    private final Set<SystemChunkKey> provedLostEnds;

    private boolean inconsistentRows;

    Diagnosis(RepairContext context, Fsck check, ReportedKeys reportedKeys) {
        this.context = context;
        store = context.getStore();
        report = check.findDamage(context.getContainerId(), reportedKeys.getKeys());
        end = HistoryBoundary.findEnd(store, context.getEnvironment());
        for (Problem problem : report.problems()) {
            if (problem.type() == Problem.Type.UNPROVED) {
                continue;
            }
            context.confirmDamage(problem.subject());
            ChunkKey.parse(problem.subject())
                    .ifPresentOrElse(key -> damage.put(key, problem), () -> inconsistentRows = true);
        }
        // A takeover names the first epoch of an unfinished history, which is no lost object.
        damage.keySet()
                .removeIf(key -> key.epoch() > end.lastEpoch() && !Format.isSameHistory(key.epoch(), end.lastEpoch()));
        provedLostEnds = damage.keySet().stream()
                .flatMap(key -> LossProof.asSlot(key).stream())
                .filter(this::isPermanentSeal)
                .filter(seal -> LossProof.findFirst(store, seal, LossProof.listSlotsAbove(store, seal))
                        .isPresent())
                .collect(Collectors.toCollection(HashSet::new));
        if (!damage.isEmpty()) {
            new PositionReports(store, context.getEnvironment())
                    .findLoss(end.lastEpoch())
                    .flatMap(loss -> ChunkKey.parse(loss.getKey()))
                    .filter(damage::containsKey)
                    .flatMap(LossProof::asSlot)
                    .ifPresent(provedLostEnds::add);
        }
        reportedLosses = reportedKeys.findLostKeys(context, end).stream()
                .filter(key -> !damage.containsKey(key))
                .toList();
        reportedLosses.forEach(
                key -> damage.put(key, new Problem(Problem.Type.MISSING, key.format(), "the operator reported it")));
    }

    /** Returns whether the check reached every object. */
    boolean isComplete() {
        return report.incompleteContainers() == 0;
    }

    boolean needsRebuild() {
        return !damage.isEmpty() || inconsistentRows || end.isUnfinished();
    }

    /** Returns whether an earlier repair has left bytes unserved that an object could still supply. */
    boolean lacksBytes() {
        return !report.lostRanges().isEmpty()
                || !report.suspendedSegments().isEmpty()
                || !report.lostAndFound().isEmpty();
    }

    /** Returns the keys that a running owner may still write, and the damaged log chunks that it may have in memory. */
    Set<ChunkKey> findKeysThatAnOwnerResolves() {
        return damage.keySet().stream()
                .filter(key -> !end.isUnfinished()
                        && key.epoch() >= end.lastEpoch()
                        && (key instanceof LogKey || reportedLosses.contains(key)))
                .collect(Collectors.toSet());
    }

    /** Passes the damage to the context, and occupies the key of a reported epoch record, so that its epoch counts as claimed. */
    void recordDamage() {
        Stream.concat(provedLostEnds.stream(), reportedLosses.stream().flatMap(key -> LossProof.asSlot(key).stream()))
                .forEach(context::addLostEnd);
        damage.forEach((key, problem) -> context.addDamage(
                problem.type() == Problem.Type.MISSING
                        ? CorruptObjectException.forMissingObject(key, problem.detail())
                        : new CorruptObjectException(key, problem.detail())));
        context.checkMissingObjects();
        reportedLosses.stream().filter(EpochKey.class::isInstance).forEach(context::createPlaceholder);
    }

    /** Creates each missing permanent seal again, which needs no new history, and returns the problems that this solves. */
    List<Problem> createMissingSeals() {
        List<Problem> solved = new ArrayList<>();
        damage.forEach((key, problem) -> {
            if (problem.type() == Problem.Type.MISSING
                    && key instanceof SystemChunkKey slot
                    && !provedLostEnds.contains(slot)
                    && !reportedLosses.contains(slot)
                    && isPermanentSeal(slot)
                    && tryCreateSeal(slot)) {
                solved.add(problem);
            }
        });
        damage.values().removeAll(solved);
        return solved;
    }

    private boolean isPermanentSeal(SystemChunkKey key) {
        return LossProof.asSlot(key).isPresent()
                && key.epoch() < end.lastEpoch()
                && EpochRecord.readIfIntact(store, key.epoch() + 1)
                        .filter(successor -> !successor.isSkipped()
                                && successor.getPermanentSeals().contains(key))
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
}
