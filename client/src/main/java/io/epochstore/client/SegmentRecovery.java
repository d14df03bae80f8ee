package io.epochstore.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import io.epochstore.client.call.Errors;
import io.epochstore.client.call.UnaryMethod;
import io.epochstore.client.route.OwnerCalls;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ExportAttributesRequest;
import io.epochstore.protocol.v1.ExportAttributesResponse;
import io.epochstore.protocol.v1.ImportMetadataRequest;
import io.epochstore.protocol.v1.ImportMetadataRequest.ImportedAttribute;
import io.epochstore.protocol.v1.ListCommitTimesRequest;
import io.epochstore.protocol.v1.ListCommitTimesResponse;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.ReadRecoverableRequest;
import io.epochstore.protocol.v1.ReadRecoverableResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Copies a recoverable segment into a new one, with its offsets, commit times, attributes and writers. The bytes are appended, since a chunk's
 * checksums bind it to its segment id. One thread uses it; its methods block.
 *
 * <p>The creation token and the writer id depend only on the source, so a repeated recovery continues after its last append.
 */
final class SegmentRecovery {
    private static final int MAX_READ_BYTES = 1 << 20;
    /** An extent has at least one boundary, so this bounds the store requests of one read. */
    private static final int MAX_BOUNDARIES_PER_READ = 64;

    private static final int MAX_PENDING_READS = 16;
    private static final int MAX_DELETIONS_PER_REQUEST = 1024;

    private static final Comparator<ImportedAttribute> EXPORT_ORDER = Comparator.comparing(
                    ImportedAttribute::getNamespaceId, Long::compareUnsigned)
            .thenComparing(ImportedAttribute::getIndex, Comparator.reverseOrder());

    private static final UnaryMethod<ListCommitTimesRequest, ListCommitTimesResponse> LIST_TIMES =
            UnaryMethod.ofQuery(ProtectionServiceGrpc.getListCommitTimesMethod(), ListCommitTimesResponse::getError);
    private static final UnaryMethod<ReadRecoverableRequest, ReadRecoverableResponse> READ =
            UnaryMethod.ofQuery(ProtectionServiceGrpc.getReadRecoverableMethod(), SegmentRecovery::findReadError);
    static final UnaryMethod<ExportAttributesRequest, ExportAttributesResponse> EXPORT_ATTRIBUTES =
            UnaryMethod.ofQuery(ProtectionServiceGrpc.getExportAttributesMethod(), ExportAttributesResponse::getError);

    private final EpochstoreClient client;
    private final OwnerCalls calls;
    private final RecoverableSegment source;
    private final int containerId;
    private final long endOffset;
    private final SegmentImport requests;
    /** The length of the copy, with the appends that are not yet acknowledged. */
    private long copiedOffset;
    /** The bytes from {@code copiedOffset} on that wait for the end of their append. */
    private ByteString buffered = ByteString.EMPTY;

    SegmentRecovery(EpochstoreClient client, OwnerCalls calls, RecoverableSegment source, boolean removedOnly) {
        this.client = client;
        this.calls = calls;
        this.source = source;
        containerId = Routing.getContainerOfSegment(source.segmentId());
        endOffset = removedOnly ? source.getRemovedEndOffset() : source.length();
        requests = new SegmentImport(client, source.computeRecoveryId(removedOnly));
    }

    SegmentInfo copySegment(String name, LongConsumer onBytesCopied) {
        SegmentInfo begun = calls.awaitResult(requests.begin(name, source.startOffset()));
        if (!calls.awaitResult(requests.isOpen(begun))) {
            return requireFinished(begun);
        }
        long segmentId = begun.segmentId();
        SegmentWriter writer = calls.awaitResult(client.openWriter(segmentId, requests.importId()));
        try {
            copiedOffset = calls.awaitResult(client.getSegmentInfo(segmentId)).length();
            if (copiedOffset > source.startOffset() && writer.getLastSequenceAtOpen() == 0) {
                throw newConflict(name, "another writer has appended to it");
            }
            if (copiedOffset > source.startOffset()) {
                deleteStaleAttributes(segmentId);
            }
            calls.awaitResult(requests.recordOrigin(segmentId, source.name(), source.startOffset()));
            for (long offset = source.startOffset(); offset < endOffset; ) {
                offset = copyPage(offset, writer, onBytesCopied);
            }
            copyAttributesAndWriters(segmentId);
            calls.awaitResult(requests.recordOrigin(segmentId, source.name(), copiedOffset));
            // The source's policy may be the mistake that is being undone.
            SegmentInfo copy =
                    calls.awaitResult(requests.finish(segmentId, /* seal= */ false, RetentionPolicy.KEEP_ALL));
            calls.awaitResult(writer.closeAndRemove());
            return copy;
        } finally {
            writer.abort();
        }
    }

    /** A source that still exists may have grown since an earlier recovery finished. */
    private SegmentInfo requireFinished(SegmentInfo copy) {
        if (copy.length() < source.getRemovedEndOffset() || copy.startOffset() > source.startOffset()) {
            throw newConflict(
                    copy.name(),
                    "the source has lost further bytes since, or the copy was truncated or got a retention policy too early");
        }
        if (!hasSameBytes(copy)) {
            throw newConflict(copy.name(), "its recovery ended earlier, and other bytes were appended to it");
        }
        return copy;
    }

    /** Compares the range that both segments have, except for the part that the copy's origin vouches for. An earlier client has recorded none. */
    private boolean hasSameBytes(SegmentInfo copy) {
        long commonEndOffset = Math.min(copy.length(), endOffset);
        int copyContainerId = Routing.getContainerOfSegment(copy.segmentId());
        ExportAttributesRequest.Builder request = ExportAttributesRequest.newBuilder()
                .setSegmentId(copy.segmentId())
                .setEndOffset(copy.length());
        // Only the first page follows a checkpoint.
        calls.awaitResult(calls.sendRequest(copyContainerId, EXPORT_ATTRIBUTES, request.build()));
        request.setPrevious(CopyOrigin.PRECEDING_KEY);
        long startOffset = calls
                .awaitResult(calls.sendRequest(copyContainerId, EXPORT_ATTRIBUTES, request.build()))
                .getAttributesList()
                .stream()
                .flatMap(attribute -> CopyOrigin.parseAttribute(attribute).stream())
                .filter(origin -> origin.importToken() == requests.getToken())
                .mapToLong(CopyOrigin::copiedOffset)
                .findFirst()
                .orElse(source.startOffset());
        if (startOffset < commonEndOffset) {
            // ReadRecoverable returns only bytes that a listing has checkpointed.
            listCommitTimes(commonEndOffset - 1);
        }
        for (long offset = startOffset; offset < commonEndOffset; offset += MAX_READ_BYTES) {
            int length = (int) Math.min(commonEndOffset - offset, MAX_READ_BYTES);
            CompletableFuture<ByteString> copied = client.read(copy.segmentId(), offset, length);
            ReadRecoverableRequest read = ReadRecoverableRequest.newBuilder()
                    .setSegmentId(source.segmentId())
                    .setOffset(offset)
                    .setLength(length)
                    .build();
            if (!calls.awaitResult(calls.sendRequest(containerId, READ, read))
                    .getData()
                    .equals(calls.awaitResult(copied))) {
                return false;
            }
        }
        return true;
    }

    private static RequestRefusedException newConflict(String name, String cause) {
        return new RequestRefusedException(
                ErrorReason.SEGMENT_EXISTS, "segment '%s' is not a complete recovery: %s".formatted(name, cause));
    }

    /** Copies the appends from {@code offset} on that one listing describes, unless they are copied, and returns their end. */
    private long copyPage(long offset, SegmentWriter writer, LongConsumer onBytesCopied) {
        NavigableMap<Long, ImportMetadataRequest.CommitTime> boundaries = new TreeMap<>();
        for (ImportMetadataRequest.CommitTime time : listCommitTimes(offset)) {
            long boundary = Math.min(time.getEndOffset(), endOffset);
            boundaries.putIfAbsent(
                    boundary, time.toBuilder().setEndOffset(boundary).build());
        }
        checkState(!boundaries.isEmpty(), "segment %s has no bytes at offset %s", source.segmentId(), offset);
        calls.runPipelined(
                planReads(boundaries.navigableKeySet()),
                MAX_PENDING_READS,
                read -> calls.sendRequest(containerId, READ, read),
                response -> {
                    buffered = buffered.concat(response.getData());
                    appendBufferedBytes(boundaries.navigableKeySet(), writer);
                    onBytesCopied.accept(response.getData().size());
                });
        writer.flush();
        importMetadata(ImportMetadataRequest.newBuilder()
                .setSegmentId(writer.getSegmentId())
                .setStartOffset(offset)
                .addAllCommitTimes(boundaries.values()));
        return boundaries.lastKey();
    }

    private List<ImportMetadataRequest.CommitTime> listCommitTimes(long offset) {
        ListCommitTimesRequest request = ListCommitTimesRequest.newBuilder()
                .setSegmentId(source.segmentId())
                .setOffset(offset)
                .build();
        return calls.awaitResult(calls.sendRequest(containerId, LIST_TIMES, request))
                .getCommitTimesList();
    }

    private List<ReadRecoverableRequest> planReads(NavigableSet<Long> boundaries) {
        List<ReadRecoverableRequest> reads = new ArrayList<>();
        for (long offset = copiedOffset; offset < boundaries.last(); ) {
            long limitOffset = boundaries.tailSet(offset, false).stream()
                    .limit(MAX_BOUNDARIES_PER_READ)
                    .reduce(offset, Math::max);
            int length = (int) Math.min(limitOffset - offset, MAX_READ_BYTES);
            reads.add(ReadRecoverableRequest.newBuilder()
                    .setSegmentId(source.segmentId())
                    .setOffset(offset)
                    .setLength(length)
                    .build());
            offset += length;
        }
        return reads;
    }

    /** Retention truncates at the ends of appends, so each ends where an original one did, unless it would be too large. */
    private void appendBufferedBytes(NavigableSet<Long> boundaries, SegmentWriter writer) {
        while (!buffered.isEmpty()) {
            int length = (int) Math.min(
                    requireNonNull(boundaries.higher(copiedOffset)) - copiedOffset, ProtocolLimits.MAX_APPEND_BYTES);
            if (length > buffered.size()) {
                return;
            }
            writer.awaitUploadWindow();
            if (writer.appendAt(copiedOffset, buffered.substring(0, length)).isCompletedExceptionally()) {
                writer.flush();
            }
            buffered = buffered.substring(length);
            copiedOffset += length;
        }
    }

    /** Deletes the attributes that an earlier run has copied, and that the source no longer has. */
    private void deleteStaleAttributes(long segmentId) {
        PeekingIterator<ImportedAttribute> current =
                Iterators.peekingIterator(scanAttributes(source.segmentId(), endOffset));
        Iterator<ImportedAttribute> stale = Iterators.filter(scanAttributes(segmentId, copiedOffset), copied -> {
            if (copied.getNamespaceId() == CopyOrigin.NAMESPACE) {
                return false;
            }
            while (current.hasNext() && EXPORT_ORDER.compare(current.peek(), copied) < 0) {
                current.next();
            }
            return !current.hasNext() || EXPORT_ORDER.compare(current.peek(), copied) != 0;
        });
        Iterators.partition(
                        Iterators.transform(
                                stale,
                                attribute -> attribute.toBuilder().clearValue().build()),
                        MAX_DELETIONS_PER_REQUEST)
                .forEachRemaining(batch -> importMetadata(ImportMetadataRequest.newBuilder()
                        .setSegmentId(segmentId)
                        .addAllDeletedAttributes(batch)));
    }

    /** Requests each page when the iterator reaches it. */
    private Iterator<ImportedAttribute> scanAttributes(long segmentId, long length) {
        ExportAttributesRequest.Builder request =
                ExportAttributesRequest.newBuilder().setSegmentId(segmentId).setEndOffset(length);
        return Iterators.concat(new AbstractIterator<Iterator<ImportedAttribute>>() {
            @Override
            protected @Nullable Iterator<ImportedAttribute> computeNext() {
                ExportAttributesResponse page = calls.awaitResult(calls.sendRequest(
                        Routing.getContainerOfSegment(segmentId), EXPORT_ATTRIBUTES, request.build()));
                if (page.getAttributesCount() == 0) {
                    return endOfData();
                }
                request.setPrevious(page.getAttributes(page.getAttributesCount() - 1));
                return page.getAttributesList().iterator();
            }
        });
    }

    private void copyAttributesAndWriters(long segmentId) {
        ExportAttributesRequest.Builder request = ExportAttributesRequest.newBuilder()
                .setSegmentId(source.segmentId())
                .setEndOffset(endOffset);
        while (true) {
            ExportAttributesResponse page =
                    calls.awaitResult(calls.sendRequest(containerId, EXPORT_ATTRIBUTES, request.build()));
            if (page.getAttributesCount() > 0) {
                request.setPrevious(page.getAttributes(page.getAttributesCount() - 1));
            } else if (page.getWritersCount() > 0) {
                request.setPreviousWriter(page.getWriters(page.getWritersCount() - 1));
            } else {
                return;
            }
            importMetadata(ImportMetadataRequest.newBuilder()
                    .setSegmentId(segmentId)
                    .addAllAttributes(page.getAttributesList())
                    .addAllWriters(page.getWritersList()));
        }
    }

    private void importMetadata(ImportMetadataRequest.Builder request) {
        calls.awaitResult(requests.importMetadata(request));
    }

    private static ErrorDetail findReadError(ReadRecoverableResponse response) {
        var checksum = new CRC32C();
        checksum.update(response.getData().asReadOnlyByteBuffer());
        return response.hasError() || (int) checksum.getValue() == response.getCrc32C()
                ? response.getError()
                : Errors.createError(
                        ErrorReason.CHECKSUM_MISMATCH, "a response of ReadRecoverable does not have its CRC32C");
    }
}
