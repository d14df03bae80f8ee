package io.epochstore.server.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;

/** The bytes of a segment at the end of a run, split into {@link Payload}s. */
final class SegmentContent {
    private final ByteString bytes;
    private final ListMultimap<Integer, Long> offsetsByPayloadId = ArrayListMultimap.create();
    private int validBytes;

    SegmentContent(ByteString bytes) {
        this.bytes = bytes;
        while (bytes.size() - validBytes >= Payload.HEADER_BYTES) {
            ByteBuffer header = getRange(validBytes, Payload.HEADER_BYTES).asReadOnlyByteBuffer();
            int id = header.getInt();
            int length = header.getInt();
            if (length < Payload.HEADER_BYTES
                    || length > bytes.size() - validBytes
                    || !getRange(validBytes, length).equals(Payload.createBytes(id, length))) {
                return;
            }
            offsetsByPayloadId.put(id, (long) validBytes);
            validBytes += length;
        }
    }

    int getLength() {
        return bytes.size();
    }

    /** Returns the length of the longest prefix that consists of whole payloads. */
    int getValidBytes() {
        return validBytes;
    }

    /** Returns the offset of each stored copy of a payload. */
    List<Long> getOffsets(int payloadId) {
        return offsetsByPayloadId.get(payloadId);
    }

    /** Returns the part of a range that lies within the segment. */
    ByteString getRange(long offset, int length) {
        return bytes.substring((int) Math.min(offset, bytes.size()), (int) Math.min(offset + length, bytes.size()));
    }
}
