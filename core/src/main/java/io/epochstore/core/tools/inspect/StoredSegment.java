package io.epochstore.core.tools.inspect;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.core.tools.inspect.ContainerInspector.Version;
import io.epochstore.runtime.Scheduler;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads one segment from the store alone, up to the length that it had when it was opened. That length includes every
 * append acknowledged before. One task uses an instance; all methods block.
 *
 * <p>A live owner may move bytes to another object and delete the old one. A segment's bytes never change, so a read
 * continues at the same offset in a newer version. If they were truncated or deleted, it throws {@link ContainerException}.
 */
public final class StoredSegment {
    private static final int RANGES_PER_PAGE = 1024;
    private static final int READ_BYTES = 4 << 20;
    private static final int MAX_CONCURRENT_READS = 32;
    private static final int MAX_ATTEMPTS_PER_OFFSET = 32;

    /** The most memory that one export holds. */
    public static final int MAX_BUFFERED_BYTES = MAX_CONCURRENT_READS * READ_BYTES;

    private final ContainerInspector inspector;
    private final Scheduler scheduler;
    private final RangeReader reader;
    private final SegmentInfo segment;
    private final AtomicLong exportedBytes = new AtomicLong();

    StoredSegment(ContainerInspector inspector, Scheduler scheduler, SegmentInfo segment) {
        this.inspector = inspector;
        this.scheduler = scheduler;
        this.segment = segment;
        reader = new RangeReader(inspector.getStore(), scheduler);
    }

    public SegmentInfo getSegment() {
        return segment;
    }

    /** Returns the id that clients use, whereas {@link #getSegment} has the stored one. */
    public long findPublicId() {
        return inspector.runQuery(
                version -> Lineage.load(version.journal(), version.metadata()).toPublicId(segment.segmentId()));
    }

    /** Returns the number of bytes that the latest export has written. Thread-safe; does not block. */
    public long getExportedBytes() {
        return exportedBytes.get();
    }

    /** Passes the ranges that hold the retained bytes to {@code action}, in offset order. */
    public void forEachRange(Consumer<StoredRange> action) {
        long offset = segment.startOffset();
        while (offset < segment.length()) {
            List<StoredRange> page = readPage(offset, segment.length());
            page.forEach(action);
            offset = page.getLast().getEndOffset();
        }
    }

    /** Throws {@link ContainerException} unless an export can start at {@code offset}. */
    public void checkOffset(long offset) {
        checkRetained(segment, offset);
    }

    /** Writes up to {@code maxLength} verified bytes from {@code startOffset}. A failure leaves a prefix of them. */
    public void exportBytes(long startOffset, long maxLength, OutputStream output) throws IOException {
        checkOffset(startOffset);
        long endOffset = startOffset + Math.min(maxLength, segment.length() - startOffset);
        exportedBytes.set(0);
        int attemptCount = 0;
        long offset = startOffset;
        while (offset < endOffset) {
            List<StoredRange> page = readPage(offset, endOffset);
            try {
                copyPage(page, offset, endOffset, output);
            } catch (CorruptObjectException exception) {
                throwUnlessMoved(exception, startOffset + exportedBytes.get());
            }
            long nextOffset = startOffset + exportedBytes.get();
            attemptCount = nextOffset == offset ? attemptCount + 1 : 0;
            checkState(
                    attemptCount < MAX_ATTEMPTS_PER_OFFSET,
                    "offset %s moved during each of %s reads",
                    offset,
                    attemptCount);
            offset = nextOffset;
        }
    }

    private void throwUnlessMoved(CorruptObjectException exception, long offset) {
        if (!exception.isMissing() && !exception.isRefused()) {
            throw exception;
        }
        inspector.refreshVersion();
        if (readPage(offset, offset + 1).getFirst().listCopies().stream()
                .anyMatch(copy -> copy.format().equals(exception.getKey()))) {
            throw exception;
        }
    }

    /** Returns contiguous ranges that start below {@code endOffset}. The first contains {@code offset}. */
    private List<StoredRange> readPage(long offset, long endOffset) {
        return inspector.runQuery(version -> {
            checkRetained(findCurrentState(version), offset);
            List<StoredRange> ranges = scanRanges(version, segment.segmentId(), offset)
                    .takeWhile(range -> range.getStartOffset() < endOffset)
                    .limit(RANGES_PER_PAGE)
                    .toList();
            if (ranges.isEmpty() || ranges.getFirst().getStartOffset() > offset) {
                throw new CorruptObjectException(
                        ChunkKey.formatContainerPrefix(version.journal().containerId()) + "*/table/*",
                        "no extent or log chunk holds offset %d of segment %d".formatted(offset, segment.segmentId()));
            }
            int count = 1;
            while (count < ranges.size()
                    && ranges.get(count).getStartOffset()
                            == ranges.get(count - 1).getEndOffset()) {
                count++;
            }
            return ranges.subList(0, count);
        });
    }

    /** Scans the ranges that end after {@code offset}, in offset order. */
    private static Stream<StoredRange> scanRanges(Version version, long segmentId, long offset) {
        return Stream.concat(
                version.metadata()
                        .scanExtents(segmentId, offset)
                        .map(extent -> extent.isDamaged()
                                ? new StoredRange.Damaged(extent)
                                : new StoredRange.Checkpointed(extent.getLocation())),
                version.toSnapshot().findSections(segmentId).stream()
                        .map(Snapshot.Section::operations)
                        .filter(part -> part.payloadLength() > 0 && part.getEndOffset() > offset)
                        .map(part -> new StoredRange.Logged(
                                part,
                                version.journal().listLogCopies(part.header().key()))));
    }

    static Optional<SegmentInfo> findByName(Version version, String name) {
        return Optional.ofNullable(
                        version.toSnapshot().loadSegmentsByName(List.of(name)).get(name))
                .map(SegmentState::toInfo);
    }

    private SegmentInfo findCurrentState(Version version) {
        return findByName(version, segment.name())
                .filter(current -> current.segmentId() == segment.segmentId())
                .orElseThrow(() -> new ContainerException(
                        ErrorCode.SEGMENT_NOT_FOUND, "segment '" + segment.name() + "' was deleted"));
    }

    private static void checkRetained(SegmentInfo state, long offset) {
        if (offset < state.startOffset() || offset > state.length()) {
            throw new ContainerException(
                    offset < state.startOffset() ? ErrorCode.OFFSET_TRUNCATED : ErrorCode.OFFSET_OUT_OF_RANGE,
                    "offset %d is outside the retained range %d to %d of segment '%s'"
                            .formatted(offset, state.startOffset(), state.length(), state.name()));
        }
    }

    private void copyPage(List<StoredRange> page, long startOffset, long endOffset, OutputStream output)
            throws IOException {
        Queue<CompletableFuture<byte[]>> reads = new ArrayDeque<>();
        try {
            long offset = startOffset;
            for (StoredRange range : page) {
                long limitOffset = Math.min(endOffset, range.getEndOffset());
                while (offset < limitOffset) {
                    if (reads.size() == MAX_CONCURRENT_READS) {
                        writeResult(reads.remove(), output);
                    }
                    int length = (int) Math.min(READ_BYTES, limitOffset - offset);
                    reads.add(startRead(range, offset, length));
                    offset += length;
                }
            }
            while (!reads.isEmpty()) {
                writeResult(reads.remove(), output);
            }
        } finally {
            reads.forEach(scheduler::awaitCompletion);
        }
    }

    private void writeResult(CompletableFuture<byte[]> read, OutputStream output) throws IOException {
        byte[] bytes = scheduler.await(read);
        output.write(bytes);
        exportedBytes.addAndGet(bytes.length);
    }

    private CompletableFuture<byte[]> startRead(StoredRange range, long offset, int length) {

        return scheduler.fork(
                "export-read", () -> reader.store().rereadOnFailure(() -> reader.readBytes(range, offset, length)));
    }
}
