package io.epochstore.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes a byte stream as pipelined appends of up to 256 KiB. The appends of other writers may interleave with them,
 * so use it as the only writer of a segment. The cause of an {@link IOException} from a failed append is an
 * {@link EpochstoreException}; the segment then holds a prefix of the stream. Not thread-safe.
 */
public final class SegmentOutputStream extends OutputStream {
    /** Small enough that no buffer is a humongous object for the G1 collector. */
    private static final int APPEND_BYTES = 256 << 10;

    private final SegmentWriter writer;
    private final ByteBuffer buffer = ByteBuffer.allocate(APPEND_BYTES);
    private boolean closed;

    /** A failed write has dropped some of its bytes, so a later one would leave a gap. */
    private @Nullable EpochstoreException writeFailure;

    /** Creates a stream that owns {@code writer} and closes it. */
    public SegmentOutputStream(SegmentWriter writer) {
        this.writer = writer;
    }

    @Override
    public void write(int value) throws IOException {
        ensureWritable();
        buffer.put((byte) value);
    }

    @Override
    public void write(byte[] source, int sourceIndex, int length) throws IOException {
        Objects.checkFromIndexSize(sourceIndex, length, source.length);
        int copiedBytes = 0;
        while (copiedBytes < length) {
            ensureWritable();
            int count = Math.min(length - copiedBytes, buffer.remaining());
            buffer.put(source, sourceIndex + copiedBytes, count);
            copiedBytes += count;
        }
    }

    /** Returns when every byte written so far is durable. */
    @Override
    public void flush() throws IOException {
        appendBuffer();
        try {
            writer.flush();
        } catch (EpochstoreException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    /** Flushes the stream and closes its writer. */
    @Override
    public void close() throws IOException {
        if (!closed) {
            closed = true;
            try {
                flush();
                writer.close();
            } finally {
                writer.abort();
            }
        }
    }

    private void ensureWritable() throws IOException {
        if (closed) {
            throw new IOException("stream is closed");
        }
        if (writeFailure != null || !buffer.hasRemaining()) {
            appendBuffer();
        }
    }

    private void appendBuffer() throws IOException {
        if (writeFailure != null) {
            throw new IOException(writeFailure.getMessage(), writeFailure);
        }
        if (buffer.position() == 0) {
            return;
        }
        try {
            writer.awaitUploadWindow();
            CompletableFuture<AppendResult> result =
                    writer.append(ByteString.copyFrom(buffer.duplicate().flip()));
            buffer.clear();
            if (result.isCompletedExceptionally()) {
                writer.flush();
            }
        } catch (EpochstoreException failure) {
            writeFailure = failure;
            throw new IOException(failure.getMessage(), failure);
        }
    }
}
