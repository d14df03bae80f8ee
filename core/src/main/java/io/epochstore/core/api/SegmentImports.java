package io.epochstore.core.api;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * What the restore of one segment needs besides appends. Thread-safe and non-blocking. Every call is idempotent.
 *
 * <p>The segment's row states that its import is open. Its end also refuses any delayed copy of its requests.
 */
public interface SegmentImports {
    /** States that the append which ends at {@code endOffset} committed at {@code timeMillis}. */
    record CommitTime(long endOffset, long timeMillis) {}

    /**
     * One batch of a segment's metadata.
     *
     * @param attributes at most {@link #MAX_ATTRIBUTE_COUNT}, with {@link #MAX_ATTRIBUTE_BYTES} of values, in any namespace
     * @param commitTimes at most {@link #MAX_COMMIT_TIME_COUNT}, in ascending order. They describe the appended bytes from
     *     {@code startOffset} on, and can only lower their times
     * @param writers at most {@link #MAX_WRITER_COUNT}, with {@link Limits#MAX_UNACKNOWLEDGED_APPENDS} recent appends in all. They follow
     *     their appends. They replace the writers that an exclusive import has set, and no others
     * @param deletedKeys deleted before {@code attributes} are set, and counted towards their limit
     */
    record Metadata(
            List<Attribute> attributes,
            long startOffset,
            List<CommitTime> commitTimes,
            List<WriterProgress> writers,
            List<AttributeKey> deletedKeys) {
        public static final Metadata NONE = new Metadata(List.of(), 0, List.of());
        public static final int MAX_ATTRIBUTE_COUNT = 1024;
        public static final int MAX_ATTRIBUTE_BYTES = 32 << 10;
        public static final int MAX_COMMIT_TIME_COUNT = 2048;
        public static final int MAX_WRITER_COUNT = 256;

        public Metadata(List<Attribute> attributes, long startOffset, List<CommitTime> commitTimes) {
            this(attributes, startOffset, commitTimes, List.of(), List.of());
        }

        public static Metadata ofWriters(List<WriterProgress> writers) {
            return new Metadata(List.of(), 0, List.of(), writers, List.of());
        }
    }

    /**
     * Like {@link SegmentStore#createSegment}, for a segment without retention limits whose first byte has {@code startOffset}. For a segment
     * that {@code creationToken} has created, it continues the import unless that has ended, and returns the current state.
     *
     * @param exclusive whether only {@link #finishImport} ends the import. Until then the segment accepts only its deletion, metadata with
     *     the token, and writers whose ids have the token as their low 64 bits. Otherwise any change of the retention policy ends it
     */
    CompletableFuture<SegmentInfo> beginImport(
            String name, long startOffset, long creationToken, boolean exclusive, OptionalLong expectedVersion);

    /** Applies {@code metadata}, or fails with {@link ErrorCode#SEGMENT_EXISTS} unless an import is open. Only an exclusive one checks the token. */
    CompletableFuture<Void> importMetadata(long segmentId, long creationToken, Metadata metadata);

    /** Seals the segment if {@code seal}, sets its policy and ends its import, in one commit. It does not change a finished import. */
    CompletableFuture<SegmentInfo> finishImport(
            long segmentId, long creationToken, boolean seal, RetentionPolicy retention);
}
