package io.epochstore.kafka.group;

import com.google.common.hash.Hashing;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.kafka.partition.SegmentAppender;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;

/**
 * The segment of one group. An append holds the records of one operation or, as a snapshot, all records. Confined to its executor
 * once it is loaded. After a failed call, the group must be loaded again.
 *
 * <p>Each append expects the length that this instance knows, so an instance that has missed a change can store nothing.
 */
final class GroupLog {
    /** Each append may lie in another object, so this bounds the store requests of a load. */
    private static final int MAX_APPENDS_AFTER_SNAPSHOT = 64;

    /** The obsolete bytes that are worth a truncation. */
    private static final long TRUNCATION_BYTES = 256 << 10;

    private final Container container;
    private final String segmentName;
    private final Executor executor;
    private final GroupRecords records = new GroupRecords();

    /** Empty until the segment exists. */
    private OptionalLong segmentId = OptionalLong.empty();

    private long startPosition;
    private long snapshotPosition;
    private long endPosition;
    private int appendCountAfterSnapshot;

    /** Completes when all appends so far have been submitted. Null before the first, since a reader needs no writer. */
    private @Nullable CompletableFuture<SegmentAppender> lastSubmission;

    private CompletableFuture<Void> lastAppend = CompletableFuture.allOf();

    private CompletableFuture<Void> runningConfirmation = CompletableFuture.allOf();

    /** Starts after the running one. All callers until then share it, so that their queries do not accumulate during an outage. */
    private @Nullable CompletableFuture<Void> nextConfirmation;

    GroupLog(Container container, String segmentName, Executor executor) {
        this.container = container;
        this.segmentName = segmentName;
        this.executor = executor;
    }

    /** Returns the header's attribute with the state of its segment, or empty if the segment does not exist. */
    static CompletableFuture<Optional<AttributeScan>> scanHeader(
            Container container, CompletableFuture<SegmentInfo> segment) {
        return tolerateAbsence(segment.thenCompose(
                found -> container.scanAttributes(found.segmentId(), GroupHeader.KEY.toRange(), 1)));
    }

    /**
     * Reads the records. Blocks.
     *
     * @param admitBytes receives the size of the read before it starts, and throws to refuse it
     */
    void loadRecords(Scheduler scheduler, LongConsumer admitBytes) {
        scheduler
                .await(scanHeader(container, container.getSegmentInfo(segmentName)))
                .ifPresent(scan -> {
                    segmentId = OptionalLong.of(scan.segment().segmentId());
                    startPosition = scan.segment().startOffset();
                    snapshotPosition = GroupHeader.decode(scan)
                            .map(GroupHeader::snapshotPosition)
                            .orElse(0L);
                    endPosition = scan.segment().length();
                    // The number of appends is unknown, so the next one is a snapshot.
                    appendCountAfterSnapshot = MAX_APPENDS_AFTER_SNAPSHOT;
                    if (endPosition > snapshotPosition) {
                        admitBytes.accept(endPosition - snapshotPosition);
                        records.applyAppends(segmentName, readAppends(scheduler));
                    }
                });
    }

    /** Returns the records after all appends so far, durable or not. */
    GroupRecords getRecords() {
        return records;
    }

    boolean hasSegment() {
        return segmentId.isPresent() || lastSubmission != null;
    }

    /** Succeeds when all appends so far are durable. */
    CompletableFuture<Void> getLastAppend() {
        return lastAppend;
    }

    /** Stores {@code changes} atomically. The caller has applied them to {@link #getRecords}. */
    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is the last append.
    void appendRecords(List<CoordinatorRecord> changes, GroupHeader.Summary summary) {
        byte[] changeBytes = GroupRecords.encodeRecords(changes);
        long position = endPosition;
        boolean isSnapshot = ++appendCountAfterSnapshot > MAX_APPENDS_AFTER_SNAPSHOT
                || position + changeBytes.length - snapshotPosition > 2 * records.getSizeBytes();
        byte[] bytes = isSnapshot ? GroupRecords.encodeRecords(records.listRecords()) : changeBytes;
        if (isSnapshot) {
            snapshotPosition = position;
            appendCountAfterSnapshot = 0;
        }
        endPosition += bytes.length;
        var header = new AttributeUpdate.Put(GroupHeader.KEY, new GroupHeader(snapshotPosition, summary).encode());
        CompletableFuture<SegmentAppender> ready = lastSubmission == null ? openAppender() : lastSubmission;
        CompletableFuture<CompletableFuture<Void>> submission = ready.thenApplyAsync(
                appender -> appender.appendBytes(
                        position,
                        Unpooled.wrappedBuffer(bytes),
                        0,
                        bytes.length,
                        Hashing.crc32c().hashBytes(bytes).asInt(),
                        /* reservedBytes= */ 0,
                        List.of(header)),
                executor);
        lastSubmission = submission.thenCompose(_ -> ready);
        lastAppend = submission.thenCompose(append -> append);
        if (isSnapshot && position - startPosition >= TRUNCATION_BYTES) {
            startPosition = position;
            // A load starts at the snapshot, so a refused truncation only keeps obsolete bytes until the next one.
            var _ = lastAppend.thenComposeAsync(
                    _ -> container.truncateSegment(segmentId.orElseThrow(), position), executor);
        }
    }

    /** Succeeds if the current records are durable, and are the group's latest state at some instant after this call. */
    CompletableFuture<Void> confirmRecords() {
        if (nextConfirmation == null && runningConfirmation.isDone()) {
            runningConfirmation = startConfirmation();
            return runningConfirmation;
        }
        if (nextConfirmation == null) {
            nextConfirmation = runningConfirmation
                    .handle((_, _) -> true)
                    .thenComposeAsync(
                            _ -> {
                                nextConfirmation = null;
                                return confirmRecords();
                            },
                            executor);
        }
        return nextConfirmation;
    }

    private CompletableFuture<Void> startConfirmation() {
        long confirmedPosition = endPosition;
        return lastAppend
                .thenCompose(_ -> tolerateAbsence(container.getSegmentInfo(segmentName)))
                .thenComposeAsync(
                        segment -> {
                            long length = segment.map(SegmentInfo::length).orElse(0L);
                            boolean isReplaced = confirmedPosition > 0
                                    && segment.filter(found -> found.segmentId() == segmentId.orElseThrow())
                                            .isEmpty();
                            if (isReplaced || length > endPosition) {
                                throw new NotCoordinatorException("segment " + segmentName + " has changed");
                            }
                            // The success of this instance's later appends proves that the additional bytes are theirs.
                            return length > confirmedPosition ? lastAppend : CompletableFuture.allOf();
                        },
                        executor);
    }

    /** Deletes the segment, if there is one. No append may follow. */
    CompletableFuture<?> deleteSegment() {
        return lastAppend.thenComposeAsync(
                _ -> segmentId.isEmpty()
                        ? CompletableFuture.allOf()
                        : container.deleteSegment(segmentId.getAsLong()).thenAccept(_ -> {}),
                executor);
    }

    private CompletableFuture<SegmentAppender> openAppender() {
        CompletableFuture<Long> existingId = segmentId.isPresent()
                ? CompletableFuture.completedFuture(segmentId.getAsLong())
                : container
                        .createSegment(segmentName, RetentionPolicy.KEEP_ALL, 0)
                        .thenApply(SegmentInfo::segmentId);
        return existingId.thenComposeAsync(
                id -> {
                    segmentId = OptionalLong.of(id);
                    return SegmentAppender.open(container, id, executor);
                },
                executor);
    }

    private byte[] readAppends(Scheduler scheduler) {
        byte[] bytes = new byte[Math.toIntExact(endPosition - snapshotPosition)];
        try (RangeRead read = scheduler.await(
                container.openUnconfirmedRead(segmentId.orElseThrow(), snapshotPosition, bytes.length))) {
            for (int index = 0; index < bytes.length; ) {
                ByteBuf part = scheduler.await(read.readNext()).orElseThrow();
                part.getBytes(part.readerIndex(), bytes, index, part.readableBytes());
                index += part.readableBytes();
                part.release();
            }
        }
        return bytes;
    }

    private static <T> CompletableFuture<Optional<T>> tolerateAbsence(CompletableFuture<T> lookup) {
        return lookup.thenApply(Optional::of)
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ContainerException refusal
                                && refusal.getCode() == ErrorCode.SEGMENT_NOT_FOUND
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }
}
