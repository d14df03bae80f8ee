package io.epochstore.objectstore;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;

/**
 * Content whose components are released as they are sent, for a caller that can produce it again. It holds about half as
 * much memory over the time of a PUT, but a create that needs a second upload fails instead. Thread-safe.
 */
public final class ConsumableBuffer extends ChecksummedBuffer {
    private final IntConsumer onReleased;

    @GuardedBy("this")
    private final Queue<ByteBuf> heldComponents;

    @GuardedBy("this")
    private int releasedBytes;

    @GuardedBy("this")
    private int uploadCount;

    /** {@code onReleased} receives the size of each released part, on an I/O thread. */
    public ConsumableBuffer(
            ByteBufAllocator allocator,
            List<ByteBuf> components,
            int crc32c,
            StorageClass storageClass,
            IntConsumer onReleased) {
        super(allocator, Lists.transform(components, Unpooled::unreleasableBuffer), crc32c, storageClass);
        this.heldComponents = new ArrayDeque<>(components);
        this.onReleased = onReleased;
    }

    /**
     * Must precede each upload by a store that calls {@link #releaseSentBytes}.
     *
     * @throws ObjectStoreException if an earlier upload has released bytes
     */
    public synchronized void startUpload(String key) {
        if (releasedBytes > 0) {
            throw new ObjectStoreException(
                    ObjectStoreException.Kind.REJECTED, "an earlier upload has released the content of " + key);
        }
        uploadCount++;
    }

    /** Releases the components below {@code endIndex}, unless a second upload has started, which may still read them. */
    public void releaseSentBytes(int endIndex) {
        int sizeBytes = releaseComponents(endIndex);
        if (sizeBytes > 0) {
            onReleased.accept(sizeBytes);
        }
    }

    private synchronized int releaseComponents(int endIndex) {
        int previousBytes = releasedBytes;
        while (uploadCount == 1
                && !heldComponents.isEmpty()
                && releasedBytes + heldComponents.element().readableBytes() <= endIndex) {
            releasedBytes += heldComponents.element().readableBytes();
            heldComponents.remove().release();
        }
        return releasedBytes - previousBytes;
    }

    @Override
    protected synchronized void deallocate() {
        super.deallocate();
        heldComponents.forEach(ByteBuf::release);
        heldComponents.clear();
    }
}
