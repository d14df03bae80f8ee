package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The description that ends a pack or segment chunk.
 *
 * @param extents all extents of the chunk, adjacent from position 0
 * @param contentChecksum the CRC32C of all checksum tables, so that equal footers imply equal chunks
 */
record ChunkFooter(List<ChunkExtent> extents, int contentChecksum) {
    /** Returns the envelope, followed by its length. */
    byte[] encode(UUID clusterId) {
        byte[] body = new BinaryWriter()
                .writeInt(contentChecksum)
                .writeList(
                        extents,
                        (extent, writer) -> writer.writeVarLong(extent.segmentId())
                                .writeVarLong(extent.startOffset())
                                .writeVarInt(extent.length()))
                .toByteArray();
        byte[] envelope = Envelope.encode(clusterId, extents.getFirst().chunk(), body);
        return new BinaryWriter(envelope.length + Integer.BYTES)
                .writeRawBytes(envelope)
                .writeInt(envelope.length)
                .toByteArray();
    }

    /** Decodes {@code envelope}, which starts at {@code footerPosition} in the chunk {@code key}. */
    static ChunkFooter decode(UUID clusterId, ChunkKey key, byte[] envelope, long footerPosition) {
        BinaryReader reader = Envelope.decode(clusterId, key, envelope);
        int contentChecksum = reader.readInt();
        int extentCount = reader.readVarInt();
        List<ChunkExtent> extents = new ArrayList<>();
        int position = 0;
        for (int index = 0; index < extentCount; index++) {
            long segmentId = reader.readVarLong();
            long startOffset = reader.readVarLong();
            int length = reader.readVarInt();
            reader.check(
                    ChunkExtent.isValid(segmentId, startOffset, length, key, position),
                    "invalid extent: segmentId %s, startOffset %s, length %s",
                    segmentId,
                    startOffset,
                    length);
            extents.add(new ChunkExtent(segmentId, startOffset, length, key, position));
            position = extents.getLast().getEndPosition();
        }
        reader.expectEnd();
        reader.check(
                extentCount > 0 && position == footerPosition,
                "%s extents end at position %s, but the footer starts at %s",
                extentCount,
                position,
                footerPosition);
        return new ChunkFooter(List.copyOf(extents), contentChecksum);
    }
}
