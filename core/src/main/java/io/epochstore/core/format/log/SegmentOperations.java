package io.epochstore.core.format.log;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One segment's part of a log chunk. Its payloads are contiguous both in the segment and in the chunk.
 *
 * @param index the index of this part in the segments of {@code header}
 * @param startOffset the segment offset of the first appended byte, or 0 if there is no append
 * @param payloadPosition the index of that byte in the log chunk
 * @param payloadLength the total length of the appends
 */
public record SegmentOperations(
        LogHeader header, int index, long segmentId, long startOffset, int payloadPosition, int payloadLength) {
    /** Returns all operations in commit order. Each call decodes them again. */
    public List<LogOperation> decodeOperations() {
        List<LogOperation> operations = new ArrayList<>();
        header.decodeOperations(index, operations::add);
        return operations;
    }

    public void forEachOperation(Consumer<LogOperation> action) {
        header.decodeOperations(index, action);
    }

    /** Visits the appends within the payloads of this part, in commit order. */
    public void visitAppends(AppendVisitor visitor) {
        header.visitAppends(index, (offset, length, crc32c) -> {
            if (offset >= startOffset && offset < getEndOffset()) {
                visitor.visitAppend(offset, length, crc32c);
            }
        });
    }

    /** Returns the operations other than appends and changes of attributes, in commit order. */
    public List<LogOperation> getControlOperations() {
        return header.sliceControlOperations(index);
    }

    public AttributeChanges getAttributeChanges() {
        return header.getAttributeChanges(index);
    }

    public long getEndOffset() {
        return startOffset + payloadLength;
    }

    /** Returns the index in the log chunk of the byte at {@code segmentOffset}, which may be the end offset. */
    public int getPosition(long segmentOffset) {
        checkArgument(
                segmentOffset >= startOffset && segmentOffset <= getEndOffset(),
                "segmentOffset %s is outside the payload at offset %s",
                segmentOffset,
                startOffset);
        return payloadPosition + (int) (segmentOffset - startOffset);
    }

    /** Returns the segment offset at which each append starts, in ascending order. */
    public LongStream streamAppendOffsets() {
        return decodeOperations().stream()
                .flatMapToLong(operation -> operation instanceof LogOperation.AppendData append
                        ? LongStream.of(append.offset())
                        : LongStream.empty());
    }
}
