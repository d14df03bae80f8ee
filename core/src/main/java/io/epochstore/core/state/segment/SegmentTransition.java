package io.epochstore.core.state.segment;

import io.epochstore.core.api.Removal;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.ImportState;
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
                        0)
                .toBuilder().setInitialStartOffset(create.startOffset()).build();
    }

    /** Returns {@code row} after {@code operation}. {@code commitTimeMillis} dates a removal; the caller sets the row's last commit time. */
    public static SegmentRow apply(SegmentRow row, LogOperation operation, long commitTimeMillis) {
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
            // A repair may replay it on a later row.
            case LogOperation.OpenImport open ->
                row.canOpenImport()
                        ? row.toBuilder()
                                .setImportState(open.exclusive() ? ImportState.EXCLUSIVE : ImportState.SHARED)
                                .build()
                        : row;
            case LogOperation.StartGrace start ->
                row.toBuilder()
                        .setGrace(row.grace()
                                .withRemoval(new Removal(
                                        start.cause(),
                                        start.startOffset(),
                                        start.endOffset(),
                                        commitTimeMillis,
                                        start.graceMillis())))
                        .build();
            case LogOperation.RenewGrace renew ->
                row.toBuilder()
                        .setGrace(row.grace().withRenewal(commitTimeMillis + renew.durationMillis()))
                        .build();
            case LogOperation.DeferGrace _ ->
                row.toBuilder().setGrace(row.grace().withShortenedRetention()).build();
            case LogOperation.EndGrace end ->
                row.toBuilder()
                        .setGrace(row.grace().withoutBytesBelow(end.offset()))
                        .build();
            case LogOperation.ChangeRule _,
                    LogOperation.OpenWriter _,
                    LogOperation.ImportWriter _,
                    LogOperation.SetMismatch _,
                    LogOperation.RemoveWriter _,
                    LogOperation.AttributeOperation _ -> row;
        };
    }
}
