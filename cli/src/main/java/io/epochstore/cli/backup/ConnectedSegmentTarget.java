package io.epochstore.cli.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.backup.SegmentTarget;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.SegmentImport;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentWriter;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ImportMetadataRequest;
import io.epochstore.server.rpc.RemovalMessages;
import java.io.Writer;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletionException;

/** Restores the segment {@code sourceName} of a backup through the Java client. */
record ConnectedSegmentTarget(EpochstoreClient client, String sourceName) implements SegmentTarget {
    @Override
    public Copy beginImport(String name, long startOffset, UUID importId) {
        var requests = new SegmentImport(client, importId);
        SegmentInfo segment = requests.begin(name, startOffset).join();
        return new Copy(
                segment.segmentId(),
                requests.isOpen(segment).join(),
                segment.startOffset(),
                segment.length(),
                segment.sealed(),
                new RetentionPolicy(
                        segment.retention().maxAgeMillis(), segment.retention().maxSizeBytes()));
    }

    @Override
    public OptionalLong findLength(String name) {
        try {
            return OptionalLong.of(client.getSegmentInfo(name).join().length());
        } catch (CompletionException failure) {
            throwUnlessRefused(failure, ErrorReason.SEGMENT_NOT_FOUND);
            return OptionalLong.empty();
        }
    }

    @Override
    public void importMetadata(long segmentId, UUID importId, SegmentImports.Metadata metadata) {
        ImportMetadataRequest.Builder request =
                ImportMetadataRequest.newBuilder().setSegmentId(segmentId).setStartOffset(metadata.startOffset());
        metadata.attributes()
                .forEach(attribute -> request.addAttributesBuilder()
                        .setNamespaceId(attribute.key().namespace())
                        .setIndex(attribute.key().index())
                        .setValue(ByteString.copyFrom(attribute.value().toByteArray()))
                        .setExpiryOffset(attribute.expiryOffset()));
        metadata.commitTimes()
                .forEach(time -> request.addCommitTimesBuilder()
                        .setEndOffset(time.endOffset())
                        .setTimeMillis(time.timeMillis()));
        metadata.writers().forEach(writer -> request.addWriters(RemovalMessages.toMessage(writer)));
        new SegmentImport(client, importId).importMetadata(request).join();
    }

    @Override
    public Writer openWriter(long segmentId, UUID writerId) {
        new SegmentImport(client, writerId)
                .recordOrigin(segmentId, sourceName, 0)
                .join();
        SegmentWriter writer = client.openWriter(segmentId, writerId).join();
        return new Writer() {
            @Override
            public long getAppliedCount() {
                return writer.getLastSequenceAtOpen();
            }

            @Override
            public void appendAt(long offset, byte[] bytes) {
                writer.awaitUploadWindow();
                if (writer.appendAt(offset, UnsafeByteOperations.unsafeWrap(bytes))
                        .isCompletedExceptionally()) {
                    writer.flush();
                }
            }

            @Override
            public void flush() {
                writer.flush();
            }

            @Override
            public void remove() {
                writer.closeAndRemove().join();
            }
        };
    }

    @Override
    public void finishImport(long segmentId, UUID importId, boolean sealed, RetentionPolicy retention) {
        new SegmentImport(client, importId)
                .finish(
                        segmentId,
                        sealed,
                        new io.epochstore.client.RetentionPolicy(retention.maxAgeMillis(), retention.maxSizeBytes()))
                .join();
    }

    private static void throwUnlessRefused(CompletionException failure, ErrorReason reason) {
        if (!(failure.getCause() instanceof RequestRefusedException refusal && refusal.getReason() == reason)) {
            throw failure;
        }
    }
}
