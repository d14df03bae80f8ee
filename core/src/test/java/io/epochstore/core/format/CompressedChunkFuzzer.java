package io.epochstore.core.format;

import static io.epochstore.core.format.CompressedChunkFormatTest.KEY;

import com.google.common.base.Verify;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;

/** The parts of {@link ParserFuzzTarget} that read a compressed chunk with arbitrary blocks, index or encoding. */
final class CompressedChunkFuzzer {
    private static final int READ_BYTES = 150;

    private final InMemoryObjectStore objects = new InMemoryObjectStore();
    private final byte[] original = ObjectArchive.readObjects(
                    CompressedChunkFormatTest.FIRST_VERSION, CompressedChunkFormatTest.FILE)
            .get(KEY.format());
    private final byte[] content = CompressedChunkFormatTest.generateContent();
    private final ChunkReader reader;
    private final ChunkExtent extent;

    CompressedChunkFuzzer(Scheduler scheduler) {
        objects.getObjects().put(KEY.format(), original);
        reader = new ChunkReader(SampleObjects.openStore(objects), scheduler);
        extent = reader.readFooter(KEY).getFirst();
    }

    /** Returns the valid input of {@link #parseExtent}. */
    byte[] getExtentBytes() {
        return Arrays.copyOf(original, extent.getEndPosition());
    }

    /** Returns the valid input of {@link #parseFooter}. */
    byte[] getFooterEnvelope() {
        return Arrays.copyOfRange(original, extent.getEndPosition(), original.length - Integer.BYTES);
    }

    /** Reads the extent with {@code stored} as its data and index. */
    void parseExtent(byte[] stored) {
        objects.getObjects().put(KEY.format(), stored);
        verifyRanges(extent);
    }

    /** Reads the intact data and index as {@code envelope} describes them. */
    void parseFooter(byte[] envelope) {
        objects.getObjects()
                .put(KEY.format(), Bytes.concat(getExtentBytes(), envelope, Ints.toByteArray(envelope.length)));
        reader.readFooter(KEY).forEach(this::verifyRanges);
    }

    /** A read that succeeds must return the original bytes. */
    private void verifyRanges(ChunkExtent location) {
        for (int start = 0; start < location.length(); start += READ_BYTES) {
            int length = Math.min(READ_BYTES, location.length() - start);
            ByteBuf bytes = reader.readRange(location, location.startOffset() + start, length);
            Verify.verify(
                    Arrays.equals(ByteBufUtil.getBytes(bytes), Arrays.copyOfRange(content, start, start + length)),
                    "the %s bytes at %s differ from the original",
                    length,
                    start);
            bytes.release();
        }
    }
}
