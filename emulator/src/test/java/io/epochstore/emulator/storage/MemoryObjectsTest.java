package io.epochstore.emulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class MemoryObjectsTest {
    private static final String KEY = "key";

    private final BlockPool pool = new BlockPool(4L * BlockPool.BLOCK_BYTES);
    private final MemoryObjects objects = new MemoryObjects();
    private final AtomicBoolean isWriting = new AtomicBoolean(true);

    @Test
    void readerThatRacesWithDeletionsNeverSeesAReusedBlock() throws StorageFullException {
        CompletableFuture<Void> reads = CompletableFuture.runAsync(this::checkReads, Thread::startVirtualThread);
        List<ContentBuffer> contents = new ArrayList<>();
        try {
            for (long version = 0; version < 100_000; version++) {
                ContentBuffer content = new ContentBuffer(pool);
                contents.add(content);
                content.appendBytes(Unpooled.copyLong(version));
                ObjectInfo info = createInfo(version);
                assertThat(objects.createObject(info, content)).isTrue();
                assertThat(objects.createObject(info, content)).isFalse();
                content.release();
                assertThat(objects.deleteObject(KEY)).isEqualTo(info);
            }
        } finally {
            isWriting.set(false);
        }
        reads.join();

        assertThat(contents.stream().mapToInt(ContentBuffer::refCnt).sum()).isZero();
    }

    private void checkReads() {
        ByteBuf bytes = Unpooled.buffer(Long.BYTES);
        while (isWriting.get()) {
            try (ObjectReader reader = objects.openObject(KEY)) {
                if (reader != null) {
                    reader.readBytes(0, Long.BYTES, bytes.clear());
                    assertThat(createInfo(bytes.readLong())).isEqualTo(reader.getInfo());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** The modification time identifies the version whose number is the object's content. */
    private static ObjectInfo createInfo(long version) {
        return new ObjectInfo(KEY, Long.BYTES, version);
    }
}
