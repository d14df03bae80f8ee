package io.epochstore.server.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.util.IllegalReferenceCountException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class RegionAllocatorTest {
    private static final int REGION_BYTES = 8 << 20;
    private static final int BUFFER_BYTES = 1000;

    private final UnpooledByteBufAllocator fallback = new UnpooledByteBufAllocator(true);
    private final RegionAllocator allocator = new RegionAllocator(REGION_BYTES, fallback);

    private record Allocation(ByteBuf buffer, ByteBuf expected) {
        void verifyAndRelease() {
            assertThat(buffer).isEqualTo(expected);
            buffer.release();
        }
    }

    @AfterEach
    void checkForLeaks() {
        assertThat(allocator.getUsedRegionBytes()).isZero();
        assertThat(fallback.metric().usedDirectMemory()).isZero();
    }

    @Test
    void liveBuffersNeverOverlapAndFreedRunsCoalesce() {
        var random = new Random(1);
        List<Allocation> live = new ArrayList<>();
        for (int step = 0; step < 500; step++) {
            byte[] bytes = new byte[random.nextInt(1, 800_000)];
            random.nextBytes(bytes);
            live.add(new Allocation(allocateFixed(bytes.length).writeBytes(bytes), Unpooled.wrappedBuffer(bytes)));
            if (live.size() > 20) {
                live.remove(random.nextInt(live.size())).verifyAndRelease();
            }
        }
        live.forEach(Allocation::verifyAndRelease);
        ByteBuf whole = allocateFixed(REGION_BYTES);
        assertThat(allocator.getUsedRegionBytes()).isEqualTo(REGION_BYTES);
        whole.release();
    }

    @Test
    void fragmentedRegionUsesFallback() {
        ByteBuf low = allocateFixed(REGION_BYTES / 2);
        ByteBuf middle = allocateFixed(BUFFER_BYTES);
        low.release();
        ByteBuf large = allocateFixed(REGION_BYTES / 2 + 1);
        assertThat(fallback.metric().usedDirectMemory()).isEqualTo(large.capacity());
        assertThat(allocator.metric().usedDirectMemory()).isEqualTo(large.capacity() + allocator.getUsedRegionBytes());
        middle.release();
        large.release();
    }

    @Test
    void memoryIsReusedOnlyAfterLastSliceIsReleased() {
        ByteBuf buffer = allocateFixed(REGION_BYTES);
        long address = buffer.memoryAddress();
        ByteBuf slice = buffer.retainedSlice(0, 1);
        buffer.release();
        assertThat(allocator.getUsedRegionBytes()).isEqualTo(REGION_BYTES);
        slice.release();
        ByteBuf successor = allocateFixed(BUFFER_BYTES);
        assertThat(successor.memoryAddress()).isEqualTo(address);
        assertThatThrownBy(() -> buffer.getByte(0)).isInstanceOf(IllegalReferenceCountException.class);
        successor.release();
    }

    @Test
    void largeBufferKeepsItsContentWhenItGrows() {
        byte[] bytes = new byte[100_000];
        new Random(1).nextBytes(bytes);
        ByteBuf buffer = allocator.buffer(bytes.length);
        assertThat(allocator.getUsedRegionBytes()).isGreaterThanOrEqualTo(bytes.length);

        buffer.writeBytes(bytes).writeBytes(bytes).writeBytes(bytes);

        ByteBuf expected = Unpooled.wrappedBuffer(bytes, bytes, bytes);
        assertThat(buffer.nioBuffer()).isEqualTo(expected.nioBuffer());
        new Allocation(buffer, expected).verifyAndRelease();
    }

    @Test
    void smallGrowableBufferUsesFallback() {
        ByteBuf buffer = allocator.buffer(BUFFER_BYTES).writeZero(2 * BUFFER_BYTES);
        assertThat(allocator.getUsedRegionBytes()).isZero();
        buffer.release();
    }

    /** Linux fills a discarded page with zeros, while a retained one keeps its content. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void growthOfFallbackDiscardsOnlyFreePages() {
        ByteBuf live = allocateFixed(REGION_BYTES / 4).writeByte(1);
        allocateFixed(REGION_BYTES / 4).writeByte(2).release();
        assertThat(readFirstFreeByte()).isEqualTo(2);

        allocator.buffer(REGION_BYTES).release();

        assertThat(readFirstFreeByte()).isZero();
        assertThat(live.getByte(0)).isOne();
        live.release();
    }

    private int readFirstFreeByte() {
        ByteBuf buffer = allocateFixed(1);
        int value = buffer.getByte(0);
        buffer.release();
        return value;
    }

    private ByteBuf allocateFixed(int capacity) {
        return allocator.buffer(capacity, capacity);
    }
}
