package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.RawEncoding;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.PackKey;
import java.util.ArrayList;
import java.util.List;

/** Encodes the inline extents of one page of a pack, each relative to its predecessor. */
final class InlineExtentCodec {
    private InlineExtentCodec() {}

    /** Writes the non-empty {@code extents}, which are raw and in ascending order of segment id and of position. */
    static void writeExtents(BinaryWriter writer, List<ExtentRow> extents) {
        long baseTimeMillis = extents.stream()
                .mapToLong(ExtentRow::getLastCommitTimeMillis)
                .min()
                .orElseThrow();
        writer.writeVarLong(baseTimeMillis);
        long segmentId = 0;
        int endPosition = 0;
        for (ExtentRow extent : extents) {
            checkArgument(
                    extent.segmentId() >= segmentId
                            && extent.position() >= endPosition
                            && extent.encoding() == RawEncoding.INSTANCE,
                    "inline extent %s is compressed or out of order",
                    extent);
            writer.writeVarLong(extent.segmentId() - segmentId)
                    .writeVarLong(extent.startOffset())
                    .writeVarInt(extent.length())
                    .writeVarInt(extent.position() - endPosition)
                    .writeVarLong(extent.getLastCommitTimeMillis() - baseTimeMillis);
            RowCodec.writeEarlierSamples(writer, extent.timeIndex());
            segmentId = extent.segmentId();
            endPosition = extent.position() + extent.length();
        }
    }

    /** Consumes {@code reader}, and returns the extents of the segments from {@code firstSegmentId} to {@code lastSegmentId}. */
    static List<ExtentRow> readExtents(BinaryReader reader, PackKey pack, long firstSegmentId, long lastSegmentId) {
        List<ExtentRow> extents = new ArrayList<>();
        long baseTimeMillis = reader.readVarLong();
        long segmentId = 0;
        int endPosition = 0;
        while (reader.hasRemaining()) {
            segmentId += reader.readVarLong();
            if (segmentId > lastSegmentId) {
                reader.skipBytes(reader.getRemaining());
                break;
            }
            long startOffset = reader.readVarLong();
            int length = reader.readVarInt();
            int position = endPosition + reader.readVarInt();
            long timeMillis = baseTimeMillis + reader.readVarLong();
            endPosition = position + length;
            if (segmentId >= firstSegmentId) {
                // The location rejects a sum that has overflowed.
                var location = new ChunkExtent(segmentId, startOffset, length, pack, position);
                extents.add(
                        ExtentRow.of(location, RowCodec.readTimeIndex(reader, location.getEndOffset(), timeMillis)));
            } else {
                skipEarlierSamples(reader);
            }
        }
        return extents;
    }

    /** Like {@link #readExtents}, for all segments, but without positions and times. */
    static List<PackRow.LiveExtent> readLiveExtents(BinaryReader reader) {
        List<PackRow.LiveExtent> extents = new ArrayList<>(PackRow.INLINE_PAGE_EXTENTS);
        reader.readVarLong();
        long segmentId = 0;
        while (reader.hasRemaining()) {
            segmentId += reader.readVarLong();
            extents.add(new PackRow.LiveExtent(segmentId, reader.readVarLong(), reader.readVarInt()));
            reader.readVarInt();
            reader.readVarLong();
            skipEarlierSamples(reader);
        }
        return extents;
    }

    private static void skipEarlierSamples(BinaryReader reader) {
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            reader.readVarLong();
            reader.readVarLong();
        }
    }
}
