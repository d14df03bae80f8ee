package io.epochstore.client;

import com.google.protobuf.ByteString;
import io.epochstore.client.read.RangeRead;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Objects;

/**
 * A byte range of a segment, with bounded read-ahead. It continues at the exact offset after a takeover. The cause of
 * an {@link IOException} from a failed read is an {@link EpochstoreException}. Not thread-safe, except for {@link #close}.
 */
public final class SegmentInputStream extends InputStream {
    private final RangeRead read;
    private ByteString buffer = ByteString.EMPTY;
    private int bufferIndex;
    private long offset;
    private volatile boolean closed;

    SegmentInputStream(RangeRead read, long offset) {
        this.read = read;
        this.offset = offset;
    }

    /** Returns the segment offset of the next byte. */
    public long getOffset() {
        return offset;
    }

    /** Returns the next bytes as they were received, without a copy. The result is empty at the end of the range. */
    public ByteString readBuffer() throws IOException {
        return fillBuffer() ? consumeBytes(available()) : ByteString.EMPTY;
    }

    @Override
    public int read() throws IOException {
        if (!fillBuffer()) {
            return -1;
        }
        offset++;
        return Byte.toUnsignedInt(buffer.byteAt(bufferIndex++));
    }

    @Override
    public int read(byte[] target, int targetIndex, int maxLength) throws IOException {
        Objects.checkFromIndexSize(targetIndex, maxLength, target.length);
        if (maxLength == 0) {
            return 0;
        }
        if (!fillBuffer()) {
            return -1;
        }
        ByteString data = consumeBytes(Math.min(maxLength, available()));
        data.copyTo(target, targetIndex);
        return data.size();
    }

    @Override
    public long transferTo(OutputStream output) throws IOException {
        long firstOffset = offset;
        byte[] transferBuffer = new byte[256 << 10];
        for (int length = read(transferBuffer); length >= 0; length = read(transferBuffer)) {
            output.write(transferBuffer, 0, length);
        }
        return offset - firstOffset;
    }

    @Override
    public int available() {
        return buffer.size() - bufferIndex;
    }

    @Override
    public void close() {
        closed = true;
        read.close();
    }

    private ByteString consumeBytes(int length) {
        ByteString data = buffer.substring(bufferIndex, bufferIndex + length);
        bufferIndex += length;
        offset += length;
        return data;
    }

    /** Returns false at the end of the range. */
    private boolean fillBuffer() throws IOException {
        if (closed) {
            throw new IOException("stream is closed");
        }
        if (available() == 0) {
            try {
                buffer = read.awaitNext();
                bufferIndex = 0;
            } catch (EpochstoreException failure) {
                // An interrupted wait discards the bytes that it was about to receive, so no read may follow it.
                close();
                throw new IOException(failure.getMessage(), failure);
            }
        }
        return available() > 0;
    }
}
