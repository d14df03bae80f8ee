package io.epochstore.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.protocol.v1.RecoverableDescription;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * A segment whose deletion or removed bytes are in their grace period. All its bytes from {@code startOffset} to {@code length} are stored.
 *
 * @param held whether a hold suspends the end of the grace periods
 * @param removals not empty, and in offset order
 * @param importOpen whether it is a copy that was deleted before its restore or recovery had finished
 * @param copyToken see {@link #isCompleteCopyOf}
 * @param lengthLimited whether {@link #selectRange} has lowered {@code length}
 */
public record RecoverableSegment(
        long segmentId,
        String name,
        boolean deleted,
        long startOffset,
        long length,
        boolean held,
        List<Removal> removals,
        boolean importOpen,
        long copyToken,
        boolean lengthLimited) {
    /**
     * A removed range, or several that followed each other closely, with the bytes that have expired after it.
     *
     * @param cause "truncation", "deletion" or "retention"
     * @param endTimeMillis the earliest end of the grace period, in milliseconds since 1970
     */
    public record Removal(String cause, long startOffset, long endOffset, long timeMillis, long endTimeMillis) {}

    public Removal getLastRemoval() {
        return removals.get(removals.size() - 1);
    }

    /** Returns a source whose recovery copies at most {@code maxLength} bytes from {@code offset} on, for example to omit damaged ones. */
    public RecoverableSegment selectRange(long offset, long maxLength) {
        checkArgument(maxLength > 0, "maxLength %s is not positive", maxLength);
        checkArgument(
                offset == startOffset || (startOffset < offset && offset < length),
                "offset %s is outside the stored offsets %s to %s of segment '%s'",
                offset,
                startOffset,
                length,
                name);
        return new RecoverableSegment(
                segmentId,
                name,
                deleted,
                offset,
                offset + Math.min(maxLength, length - offset),
                held,
                removals,
                importOpen,
                copyToken,
                lengthLimited || maxLength < length - offset);
    }

    /** Returns whether this segment is a finished recovery of {@code source}, and still has all its bytes. */
    public boolean isCompleteCopyOf(RecoverableSegment source) {
        return copyToken == source.computeRecoveryId(/* removedOnly= */ false).getLeastSignificantBits()
                && startOffset <= source.startOffset
                && length >= source.length;
    }

    /**
     * The end of the last removal advances with retention, which must not prevent a repeated recovery. A selected end is part of the id,
     * since later appends to a copy hide where its recovery ended.
     */
    UUID computeRecoveryId(boolean removedOnly) {
        String sourceKey = List.of(segmentId, startOffset, getLastRemoval().startOffset(), removedOnly)
                .toString();
        return UUID.nameUUIDFromBytes(
                (lengthLimited ? sourceKey + length : sourceKey).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the end of the removed bytes, within the selected range. */
    public long getRemovedEndOffset() {
        return Math.max(startOffset, Math.min(length, getLastRemoval().endOffset()));
    }

    static RecoverableSegment fromMessage(RecoverableDescription segment) {
        return new RecoverableSegment(
                segment.getSegmentId(),
                segment.getName(),
                segment.getDeleted(),
                segment.getStartOffset(),
                segment.getLength(),
                segment.getHeld(),
                segment.getRemovalsList().stream()
                        .map(removal -> new Removal(
                                removal.getCause(),
                                removal.getStartOffset(),
                                removal.getEndOffset(),
                                removal.getTimeMillis(),
                                removal.getEndTimeMillis()))
                        .toList(),
                segment.getImportOpen(),
                segment.getCopyToken(),
                /* lengthLimited= */ false);
    }
}
