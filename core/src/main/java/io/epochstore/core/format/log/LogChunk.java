package io.epochstore.core.format.log;

import io.epochstore.core.format.chunk.CombinedChecksum;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * A log chunk in memory. Closing it releases {@code bytes}.
 *
 * @param bytes the whole stored object, from index 0
 */
public record LogChunk(LogHeader header, ByteBuf bytes) implements AutoCloseable {
    /** Returns the payloads of {@code segment} as a slice that shares the reference count of {@code bytes}. */
    public ByteBuf slicePayload(SegmentOperations segment) {
        return bytes.slice(segment.payloadPosition(), segment.payloadLength());
    }

    /** Returns the content of a PUT, which the caller releases. Where that saves a pass, its checksum derives from the appends'. */
    ByteBuf retainContent() {
        if (!header.hasLargeAppends()) {
            return bytes.retainedDuplicate();
        }
        int envelopeBytes = header.sizeBytes() - header.getPayloadBytes();
        var checksum = new CombinedChecksum();
        checksum.addPart(Checksums.computeCrc32c(bytes, 0, envelopeBytes), envelopeBytes);
        AppendVisitor addAppend = (_, length, crc32c) -> checksum.addPart(crc32c, length);
        for (SegmentOperations segment : header.segments()) {
            header.visitAppends(segment.index(), addAppend);
        }
        return new ChecksummedBuffer(bytes.alloc(), List.of(bytes.retainedDuplicate()), checksum.getCrc32c());
    }

    @Override
    public void close() {
        bytes.release();
    }
}
