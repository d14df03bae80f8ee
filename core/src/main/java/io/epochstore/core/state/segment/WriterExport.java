package io.epochstore.core.state.segment;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.WriterRow;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Selects the writers of a segment for its copy. */
public final class WriterExport {
    private WriterExport() {}

    /**
     * Returns the next writers that fit in one {@link SegmentImports.Metadata}; none after the last. It omits a writer that has appended
     * beyond {@code endOffset}, since the copy would acknowledge resends that it does not store. Blocks.
     */
    public static List<WriterProgress> readPage(
            MetadataView rows, long segmentId, long endOffset, Optional<UUID> afterId) {
        Iterator<WriterProgress> writers = rows.scanAllWriters(new WriterKey(segmentId, afterId.orElse(new UUID(0, 0))))
                .takeWhile(row -> row.segmentId() == segmentId)
                .filter(row -> !afterId.equals(Optional.of(row.writerId()))
                        && row.lastSequence() > 0
                        && row.lastAppendEndOffset() <= endOffset)
                .map(WriterExport::toProgress)
                .iterator();
        List<WriterProgress> page = new ArrayList<>();
        int appendCount = 0;
        while (page.size() < SegmentImports.Metadata.MAX_WRITER_COUNT && writers.hasNext()) {
            WriterProgress writer = writers.next();
            appendCount += writer.recentOffsets().length();
            if (appendCount > Limits.MAX_UNACKNOWLEDGED_APPENDS) {
                break;
            }
            page.add(writer);
        }
        return page;
    }

    /** An append without a fingerprint is not retryable. */
    private static WriterProgress toProgress(WriterRow row) {
        ImmutableLongArray offsets = row.recentOffsets();
        return new WriterProgress(
                row.writerId(),
                row.lastSequence(),
                row.isSequenceUnproved() ? WriterProgress.UNPROVED_DIGEST : row.digest(),
                offsets.subArray(offsets.length() - row.recentFingerprints().length(), offsets.length()),
                row.recentFingerprints());
    }
}
