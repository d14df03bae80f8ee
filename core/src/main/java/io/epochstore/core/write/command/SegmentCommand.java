package io.epochstore.core.write.command;

import com.google.common.collect.Iterables;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.Removal;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.GracePeriods;
import io.epochstore.core.format.metadata.ImportState;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.write.commit.Charges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;

/** Changes one existing segment. A seal or truncation that is already in effect succeeds without a log operation. */
public final class SegmentCommand extends Command<SegmentInfo> {
    private static final long ANY_EPOCH = 0;

    private long segmentId;
    private final long requiredEpoch;
    private final boolean needsRules;
    private final Planner planner;

    /** Returns the operations of a command, or throws its refusal. It changes nothing. */
    private interface Planner {
        List<LogOperation> planOperations(SegmentState segment, StateMachine machine);
    }

    private SegmentCommand(long segmentId, long requiredEpoch, boolean needsRules, Planner planner) {
        this.segmentId = segmentId;
        this.requiredEpoch = requiredEpoch;
        this.needsRules = needsRules;
        this.planner = planner;
    }

    private static SegmentCommand forChange(long segmentId, Planner planner) {
        return new SegmentCommand(segmentId, ANY_EPOCH, /* needsRules= */ false, planner);
    }

    /** Returns {@code planner} for a change that an exclusive import refuses. */
    private static Planner refuseDuringImport(Planner planner) {
        return (segment, machine) -> {
            Rejections.checkNotImporting(segment);
            return planner.planOperations(segment, machine);
        };
    }

    /** Returns a command whose operations remove bytes, which a hold refuses. */
    private static SegmentCommand forRemoval(long segmentId, long requiredEpoch, Planner planner) {
        return new SegmentCommand(
                segmentId,
                requiredEpoch,
                /* needsRules= */ true,
                (segment, machine) -> {
                    List<LogOperation> operations = planner.planOperations(segment, machine);
                    if (!operations.isEmpty()) {
                        machine.checkNotHeld(segment);
                    }
                    return operations;
                });
    }

    public static SegmentCommand forSeal(long segmentId, NameScope scope) {
        return forChange(segmentId, refuseDuringImport((segment, _) -> {
            Rejections.checkNotProtectedPartition(segment, scope);
            return planSeal(segment);
        }));
    }

    /** Continues the import of a segment that the caller's token has created, unless it has ended. */
    public static SegmentCommand forImportResumption(long segmentId, ImportState state) {
        return forChange(
                segmentId,
                (segment, _) -> segment.toRow().canOpenImport() && segment.getImportState() != state
                        ? List.of(new LogOperation.OpenImport(segment.getId(), state == ImportState.EXCLUSIVE))
                        : List.of());
    }

    public static SegmentCommand forImportCompletion(
            long segmentId, long creationToken, boolean seal, RetentionPolicy retention, Duration grace) {
        return forChange(segmentId, (segment, _) -> {
            if (creationToken != segment.getCreationToken()) {
                throw Rejections.newInvalidArgument("creationToken is not that of segment " + segment.getId());
            }
            if (!segment.toRow().canOpenImport()) {
                return List.of();
            }
            List<LogOperation> operations = new ArrayList<>(seal ? planSeal(segment) : List.of());
            operations.addAll(planSetRetention(segment, retention, segment.getRetentionVersion(), grace));
            return operations;
        });
    }

    /** An {@code offset} that may be within a batch of a Kafka partition gets an {@code INVALID_ARGUMENT} that states it. */
    public static SegmentCommand forTruncate(long segmentId, long offset, NameScope scope, Duration grace) {
        return forRemoval(segmentId, ANY_EPOCH, refuseDuringImport((segment, _) -> {
            List<LogOperation> truncation = planTruncate(segment, offset);
            if (!truncation.isEmpty()
                    && offset < segment.getLength()
                    && Rejections.isProtectedPartition(segment, scope)) {
                throw new ContainerException(
                        ErrorCode.INVALID_ARGUMENT,
                        "segment '%s' is a partition of a Kafka topic, and no batch starts at offset %d; truncate it at a time or at its length"
                                .formatted(segment.getName(), offset),
                        offset);
            }
            return addGrace(truncation, segment, Removal.Cause.TRUNCATION, offset, grace);
        }));
    }

    /**
     * Truncates only if the segment still has the policy from which {@code offset} was computed, and only in {@code epoch}: a
     * pause of retention does not wait for a command that a renewal has carried into the next epoch.
     */
    public static SegmentCommand forRetentionTruncate(
            long segmentId,
            long offset,
            RetentionPolicy expectedPolicy,
            boolean hasSafeTime,
            long epoch,
            Duration grace) {
        return forRemoval(segmentId, epoch, (segment, _) -> {
            if (!segment.getRetention().equals(expectedPolicy)) {
                return List.of();
            }
            List<LogOperation> operations = planTruncate(segment, offset);
            if (!operations.isEmpty() && segment.getGrace().retentionShortened()) {
                operations = new ArrayList<>(addGrace(operations, segment, Removal.Cause.RETENTION, offset, grace));
                // Only the size limit was applied, so the first truncation by a shortened age limit is still to come.
                if (!hasSafeTime && expectedPolicy.maxAgeMillis() > 0) {
                    operations.add(new LogOperation.DeferGrace(segment.getId()));
                }
            }
            return operations;
        });
    }

    /**
     * Deletes the segment if the rules still let it expire, and only in {@code epoch}. Its row stays for {@code grace}, so that
     * a disconnected consumer of its prefix learns of the bytes that it has missed.
     */
    public static SegmentCommand forExpiry(long segmentId, long epoch, Duration grace) {
        return forRemoval(
                segmentId,
                epoch,
                (segment, machine) -> machine.getRules().isExpired(segment.toRow())
                        ? addGrace(
                                planDelete(segment),
                                segment,
                                Removal.Cause.DELETION,
                                GracePeriods.getDeletionEndOffset(segment.getLength()),
                                grace)
                        : List.of());
    }

    /** Another policy for a Kafka partition gets {@code INVALID_ARGUMENT}, unless {@code scope} writes partitions. */
    public static SegmentCommand forSetRetention(
            long segmentId, RetentionPolicy retention, OptionalLong expectedVersion, NameScope scope, Duration grace) {
        return forChange(segmentId, refuseDuringImport((segment, _) -> {
            List<LogOperation> change =
                    planSetRetention(segment, retention, expectedVersion.orElse(segment.getRetentionVersion()), grace);
            if (!retention.equals(segment.getRetention()) && Rejections.isProtectedPartition(segment, scope)) {
                throw Rejections.newInvalidArgument(
                        "segment '%s' is a partition of a Kafka topic, whose settings would replace this policy; change retention.ms or retention.bytes of the topic"
                                .formatted(segment.getName()));
            }
            return change;
        }));
    }

    public static SegmentCommand forDelete(long segmentId, OptionalLong expectedRetentionVersion, Duration grace) {
        return forRemoval(
                segmentId,
                ANY_EPOCH,
                (segment, _) -> addGrace(
                        planDelete(segment, expectedRetentionVersion),
                        segment,
                        Removal.Cause.DELETION,
                        GracePeriods.getDeletionEndOffset(segment.getLength()),
                        grace));
    }

    /** Returns {@code removal}, preceded by a grace period for its offsets if it has any. */
    private static List<LogOperation> addGrace(
            List<LogOperation> removal, SegmentState segment, Removal.Cause cause, long endOffset, Duration grace) {
        if (grace.isZero() || endOffset <= segment.getStartOffset()) {
            return removal;
        }
        var start = new LogOperation.StartGrace(
                segment.getId(), cause, segment.getStartOffset(), endOffset, grace.toMillis());
        return List.of(start, Iterables.getOnlyElement(removal));
    }

    private static List<LogOperation> planSeal(SegmentState segment) {
        return segment.isSealed() ? List.of() : List.of(new LogOperation.SealSegment(segment.getId()));
    }

    private static List<LogOperation> planDelete(SegmentState segment, OptionalLong expectedRetentionVersion) {
        long version = segment.getRetentionVersion();
        if (expectedRetentionVersion.orElse(version) != version) {
            throw Rejections.newVersionMismatch(
                    "the retention policy of segment " + segment.getId(),
                    expectedRetentionVersion.getAsLong(),
                    version);
        }
        return planDelete(segment);
    }

    private static List<LogOperation> planDelete(SegmentState segment) {
        return List.of(new LogOperation.DeleteSegment(segment.getId(), segment.getName()));
    }

    /** An unchanged policy is logged too, because only a new version refuses the delayed copies of earlier requests. */
    private static List<LogOperation> planSetRetention(
            SegmentState segment, RetentionPolicy retention, long expectedVersion, Duration grace) {
        long version = segment.getRetentionVersion();
        if (expectedVersion == version) {
            var change = new LogOperation.SetRetention(segment.getId(), retention);
            return grace.isPositive() && retention.hasShorterLimitThan(segment.getRetention())
                    ? List.of(change, new LogOperation.DeferGrace(segment.getId()))
                    : List.of(change);
        }
        if (expectedVersion >= SegmentRow.FIRST_RETENTION_VERSION
                && expectedVersion < version
                && segment.getRetention().equals(retention)) {
            return List.of();
        }
        throw Rejections.newVersionMismatch(
                "the retention policy of segment " + segment.getId(), expectedVersion, version);
    }

    private static List<LogOperation> planTruncate(SegmentState segment, long offset) {
        Rejections.checkAtLeast("offset", offset, 0);
        Rejections.checkWithinLength(segment, offset);
        return offset <= segment.getStartOffset()
                ? List.of()
                : List.of(new LogOperation.TruncateSegment(segment.getId(), offset));
    }

    @Override
    protected long validate() {
        return Charges.CALL_BYTES;
    }

    @Override
    void replaceSegmentIds(LongUnaryOperator replace) {
        segmentId = replace.applyAsLong(segmentId);
    }

    @Override
    void pinRows(CachedRows rows, long serial) {
        rows.segments.pin(segmentId, serial);
        if (needsRules) {
            rows.rules.pinRules(serial);
        }
    }

    @Override
    SegmentInfo apply(StateMachine machine, long serial) {
        SegmentState segment = machine.requireSegment(segmentId);
        segment.checkAccess(getScope());
        Rejections.checkNotSuspended(segment);
        SegmentInfo previous = segment.toInfo();
        if (requiredEpoch == ANY_EPOCH || requiredEpoch == machine.getEpoch()) {
            planner.planOperations(segment, machine)
                    .forEach(operation -> machine.changeSegment(segment, operation, serial));
        }
        return segment.isDeleted() ? previous : segment.toInfo();
    }
}
