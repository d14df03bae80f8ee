package io.epochstore.core.segment;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.log.LogOperation;
import java.util.Optional;
import java.util.function.Function;

/** Changes one existing segment. A change that is already in effect succeeds without a log operation. */
public final class SegmentCommand extends Command<SegmentInfo> {
    private final long segmentId;
    private final Function<SegmentState, Optional<LogOperation>> planOperation;

    private SegmentCommand(long segmentId, Function<SegmentState, Optional<LogOperation>> planOperation) {
        this.segmentId = segmentId;
        this.planOperation = planOperation;
    }

    public static SegmentCommand forSeal(long segmentId) {
        return new SegmentCommand(
                segmentId,
                segment ->
                        segment.isSealed() ? Optional.empty() : Optional.of(new LogOperation.SealSegment(segmentId)));
    }

    public static SegmentCommand forTruncate(long segmentId, long offset) {
        return new SegmentCommand(segmentId, segment -> planTruncate(segment, offset));
    }

    /** Truncates only if the segment still has the policy from which {@code offset} was computed. */
    public static SegmentCommand forRetentionTruncate(long segmentId, long offset, RetentionPolicy expectedPolicy) {
        return new SegmentCommand(
                segmentId,
                segment -> segment.getRetention().equals(expectedPolicy)
                        ? planTruncate(segment, offset)
                        : Optional.empty());
    }

    public static SegmentCommand forSetRetention(long segmentId, RetentionPolicy retention) {
        return new SegmentCommand(
                segmentId,
                segment -> segment.getRetention().equals(retention)
                        ? Optional.empty()
                        : Optional.of(new LogOperation.SetRetention(segmentId, retention)));
    }

    public static SegmentCommand forDelete(long segmentId) {
        return new SegmentCommand(
                segmentId, segment -> Optional.of(new LogOperation.DeleteSegment(segmentId, segment.getName())));
    }

    private static Optional<LogOperation> planTruncate(SegmentState segment, long offset) {
        Rejections.checkAtLeast("offset", offset, 0);
        Rejections.checkWithinLength(segment, offset);
        return offset <= segment.getStartOffset()
                ? Optional.empty()
                : Optional.of(new LogOperation.TruncateSegment(segment.getId(), offset));
    }

    @Override
    long validate() {
        return MemoryAccount.NAMED_OPERATION_BYTES;
    }

    @Override
    void pinRows(StateMachine machine, long serial) {
        machine.pinSegment(segmentId, serial);
    }

    @Override
    SegmentInfo apply(StateMachine machine, long serial) {
        SegmentState segment = machine.requireSegment(segmentId, serial);
        SegmentInfo previous = segment.toInfo();
        planOperation.apply(segment).ifPresent(operation -> machine.changeSegment(segment, operation, serial));
        return segment.isDeleted() ? previous : segment.toInfo();
    }
}
