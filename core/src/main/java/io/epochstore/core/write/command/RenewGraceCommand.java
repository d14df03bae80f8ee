package io.epochstore.core.write.command;

import com.google.common.collect.Comparators;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.write.commit.Charges;
import java.time.Duration;
import java.util.function.LongUnaryOperator;

/** Postpones the end of a segment's grace periods while a recovery reads it. The result is the time for which they now last at least. */
public final class RenewGraceCommand extends Command<Duration> {
    /** Outlasts an outage or the restart of a recovery, and delays the removal of bytes by little. */
    private static final Duration MAX_DURATION = Duration.ofHours(1);

    private final Duration duration;
    private long segmentId;

    /** A {@code gracePeriod} of 0 was set after the segment's removals, and does not apply to them. */
    public RenewGraceCommand(long segmentId, Duration gracePeriod) {
        this.segmentId = segmentId;
        duration = gracePeriod.isZero() ? MAX_DURATION : Comparators.min(gracePeriod, MAX_DURATION);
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
    Duration apply(StateMachine machine, long serial) {
        SegmentState segment = machine.findSegment(segmentId)
                .filter(found -> !found.getGrace().isEmpty())
                .orElseThrow(() -> new ContainerException(
                        ErrorCode.SEGMENT_NOT_FOUND, "the segment does not exist, or has no grace period"));
        segment.checkAccess(getScope());
        // A suspension already postpones the end.
        if (!segment.isSuspended()) {
            machine.changeSegment(segment, new LogOperation.RenewGrace(segmentId, duration.toMillis()), serial);
        }
        return duration;
    }
}
