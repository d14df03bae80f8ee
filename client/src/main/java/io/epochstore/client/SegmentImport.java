package io.epochstore.client;

import io.epochstore.protocol.v1.BeginImportRequest;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ImportCompletion;
import io.epochstore.protocol.v1.ImportMetadataRequest;
import io.epochstore.protocol.v1.SetRetentionRequest;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The requests by which a restore or recovery fills a new segment. Until {@link #finish}, no other caller can change that segment, except
 * by deleting it. Thread-safe; every call is idempotent.
 *
 * @param importId is also the id of the only writer that the segment accepts. A later process continues the import with the same id
 */
public record SegmentImport(EpochstoreClient client, UUID importId) {
    static final long FIRST_RETENTION_VERSION = 1;

    /** Creates the segment or continues its import, and returns its state. Fails with {@code SEGMENT_EXISTS} if the name has another segment. */
    public CompletableFuture<SegmentInfo> begin(String name, long startOffset) {
        return client.getAdmin()
                .beginImport(BeginImportRequest.newBuilder()
                        .setName(name)
                        .setStartOffset(startOffset)
                        .setCreationToken(getToken())
                        .setExclusive(true)
                        .build())
                .thenCompose(client::getSegmentInfo);
    }

    /** Returns whether the import that {@link #begin} has returned is unfinished. A node of format 8 shows that only by accepting metadata. */
    public CompletableFuture<Boolean> isOpen(SegmentInfo segment) {
        if (segment.importOpen() || segment.retentionVersion() > FIRST_RETENTION_VERSION) {
            return CompletableFuture.completedFuture(segment.importOpen());
        }
        return importMetadata(ImportMetadataRequest.newBuilder().setSegmentId(segment.segmentId()))
                .thenApply(unused -> true)
                .exceptionallyCompose(failure -> failure.getCause() instanceof RequestRefusedException refusal
                                && refusal.getReason() == ErrorReason.SEGMENT_EXISTS
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    }

    public CompletableFuture<Void> importMetadata(ImportMetadataRequest.Builder request) {
        return client.getAdmin()
                .importMetadata(request.setCreationToken(getToken()).build());
    }

    /**
     * Records that the segment's bytes below {@code copiedOffset} are those of {@code sourceName}. Call it before the first append, so that
     * an erasure of that name finds the copy.
     */
    public CompletableFuture<Void> recordOrigin(long segmentId, String sourceName, long copiedOffset) {
        return importMetadata(ImportMetadataRequest.newBuilder()
                .setSegmentId(segmentId)
                .addAttributes(new CopyOrigin(getToken(), sourceName, copiedOffset).toAttribute()));
    }

    /** Seals the segment if {@code seal}, sets its policy, and admits other callers. */
    public CompletableFuture<SegmentInfo> finish(long segmentId, boolean seal, RetentionPolicy retention) {
        return client.setRetention(SetRetentionRequest.newBuilder()
                        .setSegmentId(segmentId)
                        .setRetention(retention.toMessage())
                        .setImportCompletion(ImportCompletion.newBuilder()
                                .setCreationToken(getToken())
                                .setSeal(seal))
                        .build())
                // A node of format 8 only sets the policy.
                .thenCompose(segment -> seal && !segment.sealed()
                        ? client.sealSegment(segmentId)
                        : CompletableFuture.completedFuture(segment));
    }

    long getToken() {
        return importId.getLeastSignificantBits();
    }
}
