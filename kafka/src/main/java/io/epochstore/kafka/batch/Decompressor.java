package io.epochstore.kafka.batch;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.common.math.LongMath;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Lz4BlockInputStream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/**
 * Streams the records of one batch. A producer chooses the sizes of blocks and windows, so each is charged before it is
 * allocated, which the decompressors of the Kafka library do not permit. Not thread-safe.
 */
final class Decompressor implements AutoCloseable {
    private static final int NONE = 0;
    private static final int GZIP = 1;
    private static final int SNAPPY = 2;
    private static final int LZ4 = 3;
    private static final int ZSTD = 4;

    private static final int GZIP_BUFFER_BYTES = 8 << 10;

    // The frame header of RFC 8878.
    private static final int ZSTD_DESCRIPTOR_POSITION = 4;
    private static final int ZSTD_SINGLE_SEGMENT_FLAG = 0x20;
    private static final int ZSTD_MIN_WINDOW_LOG = 10;
    private static final int ZSTD_MAX_WINDOW_LOG = 27;

    /** The framing of the Java producer starts with these bytes, and then two versions. Other producers send one raw block. */
    private static final long SNAPPY_FRAMING_MAGIC = 0x82534E4150505900L;

    private static final int SNAPPY_FRAMING_HEADER_BYTES = 16;

    private static final String SNAPPY_DIRECTORY_PROPERTY = "org.xerial.snappy.tempdir";

    static {
        // A node starts only if it can execute the zstd library, so that library's directory permits execution.
        String directory = System.getProperty("ZstdTempFolder");
        if (directory != null && System.getProperty(SNAPPY_DIRECTORY_PROPERTY) == null) {
            System.setProperty(SNAPPY_DIRECTORY_PROPERTY, directory);
        }
    }

    private final BatchView batch;
    private final ChargedMemory memory;
    private @Nullable InputStream input;
    private @Nullable ByteBuf block;
    private long windowBytes;

    Decompressor(BatchView batch, ChargedMemory memory) {
        this.batch = batch;
        this.memory = memory;
    }

    /** Reads as many bytes as remain, up to the length of {@code target}, and returns their number. */
    int readBytes(byte[] target) {
        try {
            if (input == null) {
                input = openInput(batch.sliceRecords());
            }
            return input.readNBytes(target, 0, target.length);
        } catch (ApiException refusal) {
            throw refusal;
        } catch (IOException | RuntimeException | SnappyError failure) {
            throw new InvalidRecordException("the records cannot be decompressed: " + failure.getMessage());
        }
    }

    /** Skips up to {@code count} bytes if that needs no decompression, and returns their number. */
    int skipUncompressedBytes(int count) {
        try {
            return batch.isCompressed() || input == null ? 0 : (int) input.skip(count);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void close() {
        try {
            if (input != null) {
                input.close();
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } finally {
            releaseBlock();
            memory.account().release(windowBytes);
        }
    }

    private InputStream openInput(ByteBuf records) throws IOException {
        int type = batch.getAttributes() & BatchView.COMPRESSION_MASK;
        return switch (type) {
            case NONE -> new ByteBufInputStream(records);
            case GZIP -> new GzipInput(records);
            case SNAPPY -> new SnappyInput(records);
            case LZ4 -> openLz4(records.nioBuffer());
            case ZSTD -> openZstd(records);
            default -> throw new InvalidRecordException("the compression type " + type + " is unknown");
        };
    }

    private InputStream openLz4(ByteBuffer records) throws IOException {
        var blocks = new BufferSupplier() {
            @Override
            public ByteBuffer get(int capacity) {
                return allocateBlock(capacity);
            }

            @Override
            public void release(ByteBuffer buffer) {
                releaseBlock();
            }

            @Override
            public void close() {
                releaseBlock();
            }
        };
        return new Lz4BlockInputStream(records, blocks, /* ignoreFlagDescriptorChecksum= */ false);
    }

    /** Limits all frames to the window of the first. Only the part of a window that is written becomes resident. */
    private InputStream openZstd(ByteBuf records) throws IOException {
        long firstWindowBytes;
        if ((records.getByte(ZSTD_DESCRIPTOR_POSITION) & ZSTD_SINGLE_SEGMENT_FLAG) != 0) {
            firstWindowBytes = Zstd.getFrameContentSize(records.nioBuffer());
        } else {
            int descriptor = records.getUnsignedByte(ZSTD_DESCRIPTOR_POSITION + 1);
            firstWindowBytes = (8L + (descriptor & 7)) << (ZSTD_MIN_WINDOW_LOG + (descriptor >> 3) - 3);
        }
        int windowLog = Math.clamp(
                LongMath.log2(Math.max(1, firstWindowBytes), RoundingMode.CEILING),
                ZSTD_MIN_WINDOW_LOG,
                ZSTD_MAX_WINDOW_LOG);
        long chargeBytes = Math.min(1L << windowLog, RecordScanner.MAX_DECOMPRESSED_BYTES);
        memory.chargeBytes(chargeBytes);
        windowBytes = chargeBytes;
        return new ZstdInputStreamNoFinalizer(new ByteBufInputStream(records), RecyclingBufferPool.INSTANCE)
                .setLongMax(windowLog);
    }

    /** Returns a buffer of {@code sizeBytes} that replaces the previous one. */
    private ByteBuffer allocateBlock(int sizeBytes) {
        if (block == null || block.capacity() < sizeBytes) {
            releaseBlock();
            block = memory.allocateBuffer(Math.max(1, sizeBytes));
        }
        return block.nioBuffer(0, sizeBytes);
    }

    private void releaseBlock() {
        if (block != null) {
            memory.releaseBuffer(block);
            block = null;
        }
    }

    /** Refuses empty members. The JDK recurses for each, so many would overflow the stack here and in a consumer. */
    private static final class GzipInput extends GZIPInputStream {
        /** A read at the end of a member continues in the next. */
        private static final int MAX_READ_DEPTH = 2;

        private int readDepth;

        GzipInput(ByteBuf records) throws IOException {
            super(new ByteBufInputStream(records), GZIP_BUFFER_BYTES);
        }

        @Override
        public int read(byte[] target, int index, int maxLength) throws IOException {
            try {
                if (++readDepth > MAX_READ_DEPTH) {
                    throw new IOException("a gzip member is empty");
                }
                return super.read(target, index, maxLength);
            } finally {
                readDepth--;
            }
        }
    }

    private final class SnappyInput extends InputStream {
        private final ByteBuf records;
        private final boolean framed;
        private ByteBuffer output = ByteBuffer.allocate(0);

        SnappyInput(ByteBuf records) {
            this.records = records;
            framed = records.readableBytes() >= SNAPPY_FRAMING_HEADER_BYTES
                    && records.getLong(0) == SNAPPY_FRAMING_MAGIC;
            records.skipBytes(framed ? SNAPPY_FRAMING_HEADER_BYTES : 0);
        }

        @Override
        public int read() throws IOException {
            return hasOutput() ? Byte.toUnsignedInt(output.get()) : -1;
        }

        @Override
        public int read(byte[] target, int index, int maxLength) throws IOException {
            if (!hasOutput()) {
                return -1;
            }
            int length = Math.min(maxLength, output.remaining());
            output.get(target, index, length);
            return length;
        }

        private boolean hasOutput() throws IOException {
            while (!output.hasRemaining() && records.isReadable()) {
                ByteBuffer compressed = records.readSlice(framed ? records.readInt() : records.readableBytes())
                        .nioBuffer();
                int sizeBytes = Snappy.uncompressedLength(compressed);
                if (sizeBytes < 0 || sizeBytes > RecordScanner.MAX_DECOMPRESSED_BYTES) {
                    throw RecordScanner.newTooLarge();
                }
                output = allocateBlock(sizeBytes);
                Snappy.uncompress(compressed, output);
            }
            return output.hasRemaining();
        }
    }
}
