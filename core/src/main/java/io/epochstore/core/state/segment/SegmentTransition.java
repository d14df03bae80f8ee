package io.epochstore.core.state.segment;

import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.SegmentRow;

/**
 * The effect of each log operation on its segment's row. Serving, replay, checkpoints and {@code fsck} share it.
 *
 * <p>It checks no precondition: the state machine decides whether an operation is allowed before it logs it.
 */
public final class SegmentTransition {
    private SegmentTransition() {}

    /** Returns the row of the empty segment that {@code create} creates. */
    public static SegmentRow createRow(LogOperation.CreateSegment create) {
        return new SegmentRow(
                create.segmentId(),
                create.name(),
                create.creationToken(),
                SegmentRow.State.OPEN,
                create.startOffset(),
                create.startOffset(),
                create.retention(),
                0);
    }

    /** Returns {@code row} after {@code operation}. The commit time belongs to the log chunk, so it does not change. */
    public static SegmentRow apply(SegmentRow row, LogOperation operation) {
        return switch (operation) {
            case LogOperation.CreateSegment create -> createRow(create);
            case LogOperation.AppendData append ->
                row.toBuilder().setLength(append.getEndOffset()).build();
            case LogOperation.SealSegment _ ->
                row.toBuilder().setState(SegmentRow.State.SEALED).build();
            case LogOperation.DeleteSegment _ ->
                row.toBuilder().setState(SegmentRow.State.DELETED).build();
            case LogOperation.TruncateSegment truncate ->
                row.toBuilder().setStartOffset(truncate.startOffset()).build();
            case LogOperation.SetRetention change ->
                row.toBuilder().replaceRetention(change.retention()).build();
            case LogOperation.ChangeRule _,
                    LogOperation.OpenWriter _,
                    LogOperation.RemoveWriter _,
                    LogOperation.AttributeOperation _ -> row;
        };
    }
}
