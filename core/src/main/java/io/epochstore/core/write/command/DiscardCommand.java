package io.epochstore.core.write.command;

import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.write.commit.Charges;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;

/** Gives up recoverable bytes for good, unless a hold refuses that. The result is false if there was nothing to give up. */
public final class DiscardCommand extends Command<Boolean> {
    private long segmentId;
    private final long offset;
    private final long renewalCount;
    /** Present for the end of a grace period, and absent for an erasure, which also deletes the segment. */
    private final OptionalLong expiryEpoch;

    private DiscardCommand(long segmentId, long offset, long renewalCount, OptionalLong expiryEpoch) {
        this.segmentId = segmentId;
        this.offset = offset;
        this.renewalCount = renewalCount;
        this.expiryEpoch = expiryEpoch;
    }

    /** Ends the grace periods below {@code offset}, and only in {@code epoch}, like a truncation by retention, and unless they were renewed since {@code renewalCount}. */
    public static DiscardCommand forExpiry(long segmentId, long offset, long renewalCount, long epoch) {
        return new DiscardCommand(segmentId, offset, renewalCount, OptionalLong.of(epoch));
    }

    public static DiscardCommand forErasure(long segmentId) {
        return new DiscardCommand(segmentId, Long.MAX_VALUE, /* renewalCount= */ 0, OptionalLong.empty());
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
        rows.rules.pinRules(serial);
    }

    @Override
    Boolean apply(StateMachine machine, long serial) {
        SegmentState segment = machine.findSegment(segmentId).orElse(null);
        // Marking may have removed the row of a purged segment, and no operation can be replayed without one.
        if (segment == null
                || segment.toRow().isPurged()
                || expiryEpoch.orElse(machine.getEpoch()) != machine.getEpoch()
                || (expiryEpoch.isPresent() && segment.getGrace().renewalCount() != renewalCount)) {
            return false;
        }
        segment.checkAccess(getScope());
        Rejections.checkNotSuspended(segment);
        machine.checkNotHeld(segment);
        if (!segment.getGrace().isEmpty()) {
            machine.changeSegment(segment, new LogOperation.EndGrace(segmentId, offset), serial);
        }
        if (expiryEpoch.isEmpty() && !segment.isDeleted()) {
            machine.changeSegment(segment, new LogOperation.DeleteSegment(segmentId, segment.getName()), serial);
        }
        return true;
    }
}
