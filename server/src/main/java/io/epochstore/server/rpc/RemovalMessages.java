package io.epochstore.server.rpc;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.Removal;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.protocol.v1.ImportMetadataRequest;
import io.epochstore.protocol.v1.MeasureRemovedBytesResponse;
import io.epochstore.protocol.v1.RecoverableDescription;
import io.epochstore.protocol.v1.UsageDescription;
import java.util.Locale;
import java.util.UUID;

/** Converts the results of a {@link RemovalStore} to the protocol's messages. */
public final class RemovalMessages {
    private RemovalMessages() {}

    static RecoverableDescription toDescription(RemovalStore.Recoverable segment) {
        RecoverableDescription.Builder description = RecoverableDescription.newBuilder()
                .setSegmentId(segment.segmentId())
                .setName(segment.name())
                .setDeleted(segment.deleted())
                .setStartOffset(segment.startOffset())
                .setLength(segment.length())
                .setHeld(segment.held())
                .setImportOpen(segment.importOpen())
                .setCopyToken(segment.copyToken());
        for (Removal removal : segment.removals()) {
            description
                    .addRemovalsBuilder()
                    .setCause(removal.cause().name().toLowerCase(Locale.ROOT))
                    .setStartOffset(removal.startOffset())
                    .setEndOffset(removal.endOffset())
                    .setTimeMillis(removal.timeMillis())
                    .setEndTimeMillis(removal.getEndTimeMillis());
        }
        return description.build();
    }

    static UsageDescription toDescription(RemovalStore.Usage usage) {
        return UsageDescription.newBuilder()
                .setPrefix(usage.prefix())
                .setSegmentCount(usage.segmentCount())
                .setRetainedBytes(usage.retainedBytes())
                .setRecoverableBytes(usage.recoverableBytes())
                .setStoredBytes(usage.storedBytes())
                .build();
    }

    static ImportMetadataRequest.CommitTime toMessage(SegmentImports.CommitTime time) {
        return ImportMetadataRequest.CommitTime.newBuilder()
                .setEndOffset(time.endOffset())
                .setTimeMillis(time.timeMillis())
                .build();
    }

    static ImportMetadataRequest.ImportedAttribute toMessage(Attribute attribute) {
        return ImportMetadataRequest.ImportedAttribute.newBuilder()
                .setNamespaceId(attribute.key().namespace())
                .setIndex(attribute.key().index())
                .setValue(ByteString.copyFrom(attribute.value().toByteArray()))
                .setExpiryOffset(attribute.expiryOffset())
                .build();
    }

    public static ImportMetadataRequest.ImportedWriter toMessage(WriterProgress writer) {
        return ImportMetadataRequest.ImportedWriter.newBuilder()
                .setWriterIdHigh(writer.writerId().getMostSignificantBits())
                .setWriterIdLow(writer.writerId().getLeastSignificantBits())
                .setLastSequence(writer.lastSequence())
                .setDigestAppendCount(writer.digest().appendCount())
                .setDigest(writer.digest().value())
                .addAllRecentOffsets(writer.recentOffsets().asList())
                .addAllRecentFingerprints(writer.recentFingerprints().asList())
                .build();
    }

    static WriterProgress toProgress(ImportMetadataRequest.ImportedWriter writer) {
        return new WriterProgress(
                new UUID(writer.getWriterIdHigh(), writer.getWriterIdLow()),
                writer.getLastSequence(),
                new AppendDigest(writer.getDigestAppendCount(), writer.getDigest()),
                ImmutableLongArray.copyOf(writer.getRecentOffsetsList()),
                ImmutableLongArray.copyOf(writer.getRecentFingerprintsList()));
    }

    static MeasureRemovedBytesResponse toResponse(RemovalStore.RemovedBytes bytes) {
        return MeasureRemovedBytesResponse.newBuilder()
                .setRecoverableBytes(bytes.recoverableBytes())
                .setUnmarkedBytes(bytes.unmarkedBytes())
                .setUnreferencedPackBytes(bytes.unreferencedPackBytes())
                .setGarbageBytes(bytes.garbageBytes())
                .setPinnedBytes(bytes.pinnedBytes())
                .build();
    }
}
