package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.TaggedFields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/**
 * The description that ends a pack or segment chunk.
 *
 * @param extents all extents of the chunk, adjacent from position 0
 * @param contentChecksum the CRC32C of the indexes of all extents, so that equal footers imply equal chunks
 */
record ChunkFooter(List<ChunkExtent> extents, int contentChecksum) {
    private static final int ZSTD_ENCODINGS_TAG = 1;

    /** The positional fields of an extent. */
    private record LogicalRange(long segmentId, long startOffset, int length) {}

    /** Returns the envelope, followed by its length. */
    byte[] encode(UUID clusterId) {
        BinaryWriter body = new BinaryWriter()
                .writeInt(contentChecksum)
                .writeList(
                        extents,
                        (extent, writer) -> writer.writeVarLong(extent.segmentId())
                                .writeVarLong(extent.startOffset())
                                .writeVarInt(extent.length()));
        if (extents.stream().anyMatch(ChunkExtent::isCompressed)) {
            TaggedFields.writeField(body, ZSTD_ENCODINGS_TAG, field -> {
                for (ChunkExtent extent : extents) {
                    field.writeBoolean(extent.isCompressed());
                    if (extent.encoding() instanceof ZstdEncoding encoding) {
                        encoding.writeTo(field);
                    }
                }
            });
        }
        byte[] envelope = Envelope.encode(clusterId, extents.getFirst().chunk(), body.toByteArray());
        return new BinaryWriter(envelope.length + Integer.BYTES)
                .writeRawBytes(envelope)
                .writeInt(envelope.length)
                .toByteArray();
    }

    /** Decodes {@code envelope}, which starts at {@code footerPosition} in the chunk {@code key}. */
    static ChunkFooter decode(UUID clusterId, ChunkKey key, byte[] envelope, long footerPosition) {
        BinaryReader reader = Envelope.decode(clusterId, key, envelope);
        int contentChecksum = reader.readInt();
        List<LogicalRange> ranges = reader.readList(
                range -> new LogicalRange(range.readVarLong(), range.readVarLong(), range.readVarInt()));
        int extentCount = ranges.size();
        List<ExtentEncoding> encodings = TaggedFields.readFrom(reader, ZSTD_ENCODINGS_TAG)
                .readField(ZSTD_ENCODINGS_TAG, field -> readEncodings(field, extentCount))
                .orElseGet(() -> Collections.nCopies(extentCount, RawEncoding.INSTANCE));
        List<ChunkExtent> extents = new ArrayList<>(extentCount);
        int position = 0;
        for (int index = 0; index < extentCount; index++) {
            LogicalRange range = ranges.get(index);
            ExtentEncoding encoding = encodings.get(index);
            reader.check(
                    ChunkExtent.isValid(range.segmentId, range.startOffset, range.length, key, position, encoding),
                    "invalid extent: segmentId %s, startOffset %s, length %s, encoding %s",
                    range.segmentId,
                    range.startOffset,
                    range.length,
                    encoding);
            extents.add(new ChunkExtent(range.segmentId, range.startOffset, range.length, key, position, encoding));
            position = extents.getLast().getEndPosition();
        }
        reader.check(
                extentCount > 0 && position == footerPosition,
                "%s extents end at position %s, but the footer starts at %s",
                extentCount,
                position,
                footerPosition);
        return new ChunkFooter(List.copyOf(extents), contentChecksum);
    }

    private static List<ExtentEncoding> readEncodings(BinaryReader field, int extentCount) {
        List<ExtentEncoding> encodings = new ArrayList<>(extentCount);
        for (int index = 0; index < extentCount; index++) {
            encodings.add(field.readBoolean() ? ZstdEncoding.readFrom(field) : RawEncoding.INSTANCE);
        }
        return encodings;
    }
}
