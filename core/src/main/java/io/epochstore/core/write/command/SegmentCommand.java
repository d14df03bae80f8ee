package io.epochstore.core.write.command;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.write.commit.Charges;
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

    /** Returns a command whose operations remove bytes, which a hold refuses. */
    private static SegmentCommand forRemoval(long segmentId, long requiredEpoch, Planner planner) {
        return new SegmentCommand(
                segmentId,
                requiredEpoch,
                /* needsRules= */ true,
                (segment, machine) -> {
                    List<LogOperation> operations = planner.planOperations(segment, machine);
                    if (!operations.isEmpty()) {
                        Rejections.checkNotHeld(segment.getName(), machine.getRules());
                    }
                    return operations;
                });
    }

    public static SegmentCommand forSeal(long segmentId) {
        return forChange(
                segmentId,
                (segment, _) ->
                        segment.isSealed() ? List.of() : List.of(new LogOperation.SealSegment(segment.getId())));
    }

    public static SegmentCommand forTruncate(long segmentId, long offset) {
        return forRemoval(segmentId, ANY_EPOCH, (segment, _) -> planTruncate(segment, offset));
    }

    /**
     * Truncates only if the segment still has the policy from which {@code offset} was computed, and only in {@code epoch}: a
     * pause of retention does not wait for a command that a renewal has carried into the next epoch.
     */
    public static SegmentCommand forRetentionTruncate(
            long segmentId, long offset, RetentionPolicy expectedPolicy, long epoch) {
        return forRemoval(
                segmentId,
                epoch,
                (segment, _) ->
                        segment.getRetention().equals(expectedPolicy) ? planTruncate(segment, offset) : List.of());
    }

    /** Deletes the segment if the rules still let it expire, and only in {@code epoch}. */
    public static SegmentCommand forExpiry(long segmentId, long epoch) {
        return forRemoval(
                segmentId,
                epoch,
                (segment, machine) -> machine.getRules().isExpired(segment.toRow()) ? planDelete(segment) : List.of());
    }

    public static SegmentCommand forSetRetention(
            long segmentId, RetentionPolicy retention, OptionalLong expectedVersion) {
        return forChange(
                segmentId,
                (segment, _) ->
                        planSetRetention(segment, retention, expectedVersion.orElse(segment.getRetentionVersion())));
    }

    public static SegmentCommand forDelete(long segmentId) {
        return forRemoval(segmentId, ANY_EPOCH, (segment, _) -> planDelete(segment));
    }

    private static List<LogOperation> planDelete(SegmentState segment) {
        return List.of(new LogOperation.DeleteSegment(segment.getId(), segment.getName()));
    }

    /** An unchanged policy is logged too, because only a new version refuses the delayed copies of earlier requests. */
    private static List<LogOperation> planSetRetention(
            SegmentState segment, RetentionPolicy retention, long expectedVersion) {
        long version = segment.getRetentionVersion();
        if (expectedVersion == version) {
            return List.of(new LogOperation.SetRetention(segment.getId(), retention));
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
