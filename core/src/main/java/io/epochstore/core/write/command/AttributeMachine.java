package io.epochstore.core.write.command;

import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.OffsetRange;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.EventTimeIndex;
import io.epochstore.core.state.segment.EventTimeState;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.write.commit.Charges;
import io.epochstore.core.write.commit.GroupCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The part of the {@link StateMachine} that decides attribute updates. Confined to the epoch's executor. */
record AttributeMachine(GroupCommit log, CachedRows rows) {
    /** Checks what needs no state, and returns an upper bound on the charge of the rows and operations of {@code metadata}. */
    static long validateMetadata(AppendMetadata metadata, boolean hasAppend) {
        AttributeUpdate update = metadata.update();
        Rejections.checkAttributeUpdate(update, hasAppend);
        long chargeBytes = Charges.computeForAttributes(update.getItemCount(), update.sumValueBytes());
        if (metadata.eventTimeMillis().isPresent()) {
            Rejections.checkAtLeast(
                    "eventTimeMillis", metadata.eventTimeMillis().getAsLong(), 0);
            chargeBytes += Charges.computeForAttributes(EventTimeIndex.MAX_ITEM_COUNT, EventTimeIndex.MAX_VALUE_BYTES);
        }
        return chargeBytes;
    }

    static void pinRows(CachedRows rows, long segmentId, AppendMetadata metadata, long commandSerial) {
        metadata.update()
                .conditions()
                .forEach(condition -> rows.attributes.pinAttribute(segmentId, condition.key(), commandSerial));
        if (metadata.eventTimeMillis().isPresent()) {
            rows.eventTimes.pin(segmentId, commandSerial);
        }
    }

    /**
     * Returns the operations of {@code metadata} for an append of {@code appendLength} bytes, which may be 0, at the end of the
     * segment. It changes nothing, and throws {@link ContainerException} if a condition does not hold.
     */
    List<LogOperation.AttributeOperation> planOperations(long segmentId, AppendMetadata metadata, int appendLength) {
        SegmentState segment = rows.segments.requireSegment(segmentId);
        checkConditions(segment, metadata.update().conditions());
        var offsets = new OffsetRange(segment.getLength(), segment.getLength() + appendLength);
        List<LogOperation.AttributeOperation> operations = new ArrayList<>();
        addOperations(segmentId, metadata.update(), offsets, operations);
        metadata.eventTimeMillis().ifPresent(timeMillis -> {
            EventTimeState state = rows.eventTimes.getState(segment);
            addOperations(segmentId, EventTimeIndex.planUpdate(state, timeMillis, offsets), offsets, operations);
        });
        return operations;
    }

    void applyOperations(List<LogOperation.AttributeOperation> operations, long commandSerial) {
        for (LogOperation.AttributeOperation operation : operations) {
            rows.attributes.applyOperation(operation, commandSerial);
            rows.eventTimes.applyOperation(operation, commandSerial);
            log.addOperation(operation);
        }
    }

    /** Like {@link #applyOperations}, for those of an import, which may change the event time index. */
    void importOperations(List<LogOperation.AttributeOperation> operations, long commandSerial) {
        for (LogOperation.AttributeOperation operation : operations) {
            rows.attributes.applyOperation(operation, commandSerial);
            rows.eventTimes.importOperation(operation, commandSerial);
            log.addOperation(operation);
        }
    }

    private void checkConditions(SegmentState segment, List<AttributeUpdate.Condition> conditions) {
        for (int index = 0; index < conditions.size(); index++) {
            AttributeUpdate.Condition condition = conditions.get(index);
            Optional<AttributeValue> fingerprint = rows.attributes.findFingerprint(segment, condition.key());
            if (!fingerprint.equals(condition.expectedValue().map(AttributeValue::computeFingerprint))) {
                throw new ContainerException(
                        ErrorCode.ATTRIBUTE_MISMATCH,
                        "condition %d does not hold: attribute %d in namespace %d of segment %d %s"
                                .formatted(
                                        index,
                                        condition.key().index(),
                                        condition.key().namespace(),
                                        segment.getId(),
                                        fingerprint.isEmpty() ? "is absent" : "has another value"),
                        index);
            }
        }
    }

    private static void addOperations(
            long segmentId, AttributeUpdate update, OffsetRange offsets, List<LogOperation.AttributeOperation> target) {
        update.deletions().forEach(range -> target.add(new LogOperation.DeleteAttributes(segmentId, range)));
        for (AttributeUpdate.Put put : update.puts()) {
            long expiryOffset = put.expiresWithAppend() ? offsets.endOffset() : Attribute.NEVER_EXPIRES;
            target.add(new LogOperation.PutAttribute(segmentId, new Attribute(put.key(), put.value(), expiryOffset)));
        }
    }
}
