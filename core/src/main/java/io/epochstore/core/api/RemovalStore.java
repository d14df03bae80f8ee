package io.epochstore.core.api;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The bytes that one container has removed and still stores. Thread-safe and non-blocking. Every call is idempotent. */
public interface RemovalStore {
    int MAX_PAGE_SIZE = 1000;
    int MAX_READ_BYTES = 1 << 20;

    /**
     * A segment with removals in their grace period. All its bytes from {@code startOffset} to {@code length} are stored.
     *
     * @param held whether a hold suspends the end of the grace periods
     * @param importOpen whether it is an unfinished copy
     * @param copyToken the creation token, by which a client recognizes its finished copy; 0 while it would permit an import
     */
    record Recoverable(
            long segmentId,
            String name,
            boolean deleted,
            long startOffset,
            long length,
            boolean held,
            List<Removal> removals,
            boolean importOpen,
            long copyToken) {}

    /** Part of a result. {@code nextCursor} continues it, or is 0 after the last page. A page may be empty. */
    record Page<T>(List<T> items, long nextCursor) {}

    /**
     * The totals of the segments whose names start with {@code prefix}.
     *
     * @param segmentCount without deleted segments
     * @param recoverableBytes removed, but kept for a grace period
     * @param storedBytes the size of all extents and logged appends, after compression
     */
    record Usage(String prefix, long segmentCount, long retainedBytes, long recoverableBytes, long storedBytes) {
        public Usage add(Usage other) {
            return new Usage(
                    prefix,
                    segmentCount + other.segmentCount,
                    retainedBytes + other.retainedBytes,
                    recoverableBytes + other.recoverableBytes,
                    storedBytes + other.storedBytes);
        }
    }

    /**
     * The bytes that no segment retains, in the order of the stages through which they pass. The first two are logical sizes.
     *
     * @param recoverableBytes those in a grace period
     * @param unmarkedBytes those that are in the log, await marking, or share an extent with retained bytes
     * @param unreferencedPackBytes those in packs that other extents keep
     * @param garbageBytes the marked chunks
     * @param pinnedBytes the marked chunks that pins keep
     */
    record RemovedBytes(
            long recoverableBytes,
            long unmarkedBytes,
            long unreferencedPackBytes,
            long garbageBytes,
            long pinnedBytes) {}

    /** Lists the recoverable segments whose names have {@code prefix}, oldest first. The first cursor is 0. */
    CompletableFuture<Page<Recoverable>> listRecoverable(String prefix, long cursor);

    /**
     * Returns the next known append boundaries after {@code offset}, which may be in a grace period. The result is empty at the
     * segment's length. {@link #readRecoverable} can then read up to the last one.
     */
    CompletableFuture<List<SegmentImports.CommitTime>> listCommitTimes(long segmentId, long offset);

    /** Returns up to {@link #MAX_READ_BYTES} that precede a result of {@link #listCommitTimes}. */
    CompletableFuture<byte[]> readRecoverable(long segmentId, long offset, int length);

    /** Returns the next attributes for a copy of the segment that ends at {@code endOffset}. The result is empty after the last. */
    CompletableFuture<List<Attribute>> exportAttributes(
            long segmentId, long endOffset, Optional<AttributeKey> afterKey);

    /** Like {@link #exportAttributes}, which must precede it, for the writers that have appended only below {@code endOffset}. */
    CompletableFuture<List<WriterProgress>> exportWriters(long segmentId, long endOffset, Optional<UUID> afterId);

    /** Lets the grace periods of a segment last for at least the returned duration. Fails with {@code SEGMENT_NOT_FOUND} if it has none. */
    CompletableFuture<Duration> renewGracePeriods(long segmentId);

    /** Deletes a segment without a grace period, and ends those that it has. Succeeds if it does not exist. */
    CompletableFuture<Void> discardSegment(long segmentId);

    /**
     * Deletes or rewrites every object that holds a byte, a name or an attribute of a segment that was discarded, or whose last grace
     * period had ended after its deletion, before this call. It waits for the pins of backups, and fails with {@link
     * ErrorCode#SEGMENT_HELD} if any other pin may keep such an object.
     *
     * @param auditToken see {@link Container#auditNow(long, long)}; not 0
     */
    CompletableFuture<Void> scrubObjects(long auditToken);

    /** Sums the segments under {@code prefix}, grouped by their names up to the {@code depth}-th slash that follows it. */
    CompletableFuture<Page<Usage>> measureUsage(String prefix, int depth, long cursor);

    CompletableFuture<RemovedBytes> measureRemovedBytes();
}
