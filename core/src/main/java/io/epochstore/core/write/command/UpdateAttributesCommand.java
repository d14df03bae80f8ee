package io.epochstore.core.write.command;

import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.write.commit.Charges;
import java.util.function.LongUnaryOperator;

/** Updates the attributes of one segment, without an append. */
public final class UpdateAttributesCommand extends Command<SegmentInfo> {
    private long segmentId;
    private final AppendMetadata metadata;

    public UpdateAttributesCommand(long segmentId, AttributeUpdate update) {
        this.segmentId = segmentId;
        this.metadata = new AppendMetadata(update);
    }

    @Override
    protected long validate() {
        return Charges.CALL_BYTES + AttributeMachine.validateMetadata(metadata, /* hasAppend= */ false);
    }

    @Override
    void replaceSegmentIds(LongUnaryOperator replace) {
        segmentId = replace.applyAsLong(segmentId);
    }

    @Override
    void pinRows(CachedRows rows, long serial) {
        rows.segments.pin(segmentId, serial);
        AttributeMachine.pinRows(rows, segmentId, metadata, serial);
    }

    @Override
    SegmentInfo apply(StateMachine machine, long serial) {
        SegmentState segment = machine.requireSegment(segmentId);
        segment.checkAccess(getScope());
        Rejections.checkNotSuspended(segment);
        Rejections.checkNotImporting(segment);
        Rejections.checkNotProtectedPartition(segment, getScope());
        AttributeMachine attributes = machine.getAttributes();
        attributes.applyOperations(attributes.planOperations(segmentId, metadata, 0), serial);
        return segment.toInfo();
    }
}
