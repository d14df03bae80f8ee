package io.epochstore.core.write.command;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.write.commit.Charges;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** Changes one existing segment. A seal or truncation that is already in effect succeeds without a log operation. */
public final class SegmentCommand extends Command<SegmentInfo> {
    private static final long ANY_EPOCH = 0;

    private long segmentId;
    private final long requiredEpoch;
    private final Function<SegmentState, Optional<LogOperation>> planOperation;

    private SegmentCommand(long segmentId, Function<SegmentState, Optional<LogOperation>> planOperation) {
        this(segmentId, ANY_EPOCH, planOperation);
    }

    private SegmentCommand(
            long segmentId, long requiredEpoch, Function<SegmentState, Optional<LogOperation>> planOperation) {
        this.segmentId = segmentId;
        this.requiredEpoch = requiredEpoch;
        this.planOperation = planOperation;
    }

    public static SegmentCommand forSeal(long segmentId) {
        return new SegmentCommand(
                segmentId,
                segment -> segment.isSealed()
                        ? Optional.empty()
                        : Optional.of(new LogOperation.SealSegment(segment.getId())));
    }

    public static SegmentCommand forTruncate(long segmentId, long offset) {
        return new SegmentCommand(segmentId, segment -> planTruncate(segment, offset));
    }

    /**
     * Truncates only if the segment still has the policy from which {@code offset} was computed, and only in {@code epoch}: a
     * pause of retention does not wait for a command that a renewal has carried into the next epoch.
     */
    public static SegmentCommand forRetentionTruncate(
            long segmentId, long offset, RetentionPolicy expectedPolicy, long epoch) {
        return new SegmentCommand(
                segmentId,
                epoch,
                segment -> segment.getRetention().equals(expectedPolicy)
                        ? planTruncate(segment, offset)
                        : Optional.empty());
    }

    public static SegmentCommand forSetRetention(
            long segmentId, RetentionPolicy retention, OptionalLong expectedVersion) {
        return new SegmentCommand(
                segmentId,
                segment -> planSetRetention(segment, retention, expectedVersion.orElse(segment.getRetentionVersion())));
    }

    public static SegmentCommand forDelete(long segmentId) {
        return new SegmentCommand(
                segmentId, segment -> Optional.of(new LogOperation.DeleteSegment(segment.getId(), segment.getName())));
    }

    /** An unchanged policy is logged too, because only a new version refuses the delayed copies of earlier requests. */
    private static Optional<LogOperation> planSetRetention(
            SegmentState segment, RetentionPolicy retention, long expectedVersion) {
        long version = segment.getRetentionVersion();
        if (expectedVersion == version) {
            return Optional.of(new LogOperation.SetRetention(segment.getId(), retention));
        }
        if (expectedVersion >= SegmentRow.FIRST_RETENTION_VERSION
                && expectedVersion < version
                && segment.getRetention().equals(retention)) {
            return Optional.empty();
        }
        throw Rejections.newVersionMismatch(
                "the retention policy of segment " + segment.getId(), expectedVersion, version);
    }

    private static Optional<LogOperation> planTruncate(SegmentState segment, long offset) {
        Rejections.checkAtLeast("offset", offset, 0);
        Rejections.checkWithinLength(segment, offset);
        return offset <= segment.getStartOffset()
                ? Optional.empty()
                : Optional.of(new LogOperation.TruncateSegment(segment.getId(), offset));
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
    }

    @Override
    SegmentInfo apply(StateMachine machine, long serial) {
        SegmentState segment = machine.requireSegment(segmentId);
        segment.checkAccess(getScope());
        Rejections.checkNotSuspended(segment);
        SegmentInfo previous = segment.toInfo();
        if (requiredEpoch == ANY_EPOCH || requiredEpoch == machine.getEpoch()) {
            planOperation.apply(segment).ifPresent(operation -> machine.changeSegment(segment, operation, serial));
        }
        return segment.isDeleted() ? previous : segment.toInfo();
    }
}
