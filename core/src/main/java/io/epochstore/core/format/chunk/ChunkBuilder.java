package io.epochstore.core.format.chunk;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.epochstore.objectstore.ConsumableBuffer;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Composes one pack or segment chunk from buffers, of which it copies only tiny ones, and uploads it. Not thread-safe. */
public final class ChunkBuilder implements AutoCloseable {
    /** Copying an extent up to this size costs less than a component of the content and of a system call. */
    private static final int MAX_COPIED_EXTENT_BYTES = 1024;

    private static final int MAX_COPY_BUFFER_BYTES = 64 << 10;

    private final ContainerStore store;
    private final byte[] chunkIdentity;
    private final ChunkKey key;
    private final ByteBufAllocator allocator;
    private final List<ByteBuf> components = new ArrayList<>();
    private final List<ChunkExtent> extents = new ArrayList<>();
    private final CRC32C contentChecksum = new CRC32C();
    private final CombinedChecksum objectChecksum = new CombinedChecksum();
    private StorageClass storageClass = StorageClass.STANDARD;
    private int sizeBytes;
    private byte @Nullable [] footer;

    /** The copied extents and the indexes that follow the last of {@code components}. Their checksum is not yet combined. */
    private @Nullable ByteBuf copies;

    public ChunkBuilder(ContainerStore store, ChunkKey key, ByteBufAllocator allocator) {
        this.store = store;
        this.key = key;
        chunkIdentity = BlockChecksums.encodeChunkIdentity(store.clusterId(), key);
        this.allocator = allocator;
    }

    /**
     * Adds a raw extent and returns its location. A segment chunk takes exactly one.
     *
     * @param slices the extent's bytes in order; the builder takes its own references, and their indexes must not change
     */
    public ChunkExtent addExtent(long segmentId, long startOffset, List<ByteBuf> slices) {
        return addExtent(ExtentContent.encodeBytes(segmentId, startOffset, slices));
    }

    /** Like {@link #addExtent(long, long, List)}, for an extent of any encoding. */
    public ChunkExtent addExtent(ExtentContent content) {
        checkState(footer == null, "chunk %s already has its footer", key);
        ChunkExtent extent = content.locateAt(key, sizeBytes);
        byte[] index = content.encodeIndex(new BlockChecksums(chunkIdentity, extent));
        if (extent.getDataBytes() <= MAX_COPIED_EXTENT_BYTES) {
            ByteBuf target = prepareCopies(extent.getDataBytes() + index.length);
            for (ByteBuf slice : content.getSlices()) {
                target.writeBytes(slice, slice.readerIndex(), slice.readableBytes());
            }
        } else {
            finishCopies();
            for (ByteBuf slice : content.getSlices()) {
                components.add(slice.retain());
            }
            objectChecksum.addPart(content.getDataCrc32c(), extent.getDataBytes());
        }
        sizeBytes += extent.getDataBytes();
        contentChecksum.update(index);
        addMetadata(index);
        storageClass = content.getStorageClass();
        extents.add(extent);
        return extent;
    }

    /**
     * Adds the footer, creates the object and returns its size. Blocks. The key's intent must already be durable.
     *
     * @throws FencedException if a later epoch has collected the object
     */
    public int uploadChunk() {
        ByteBuf content = finishContent(null);
        try {
            confirmUpload(store.objects().create(key.format(), content));
        } finally {
            content.release();
        }
        return sizeBytes;
    }

    /**
     * Like {@link #uploadChunk}, but does not block. The caller passes the result to {@link #confirmUpload}.
     *
     * @param onReleased if not null, the content is a {@link ConsumableBuffer} with this listener
     */
    CompletableFuture<CreateResult> startUpload(Scheduler scheduler, @Nullable IntConsumer onReleased) {
        ByteBuf content = finishContent(onReleased);
        CompletableFuture<CreateResult> result = store.objects().createAsync(key.format(), content, scheduler);
        Futures.addListener(result, content::release);
        return result;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    /** Returns once the store is known to hold this chunk, and may block for that. The builder may be closed. */
    void confirmUpload(CreateResult result) {
        byte[] expected = requireNonNull(footer);
        if (result == CreateResult.ALREADY_EXISTS) {
            // An earlier attempt whose response was lost may have created the object.
            store.verifyExistingObject(key, ByteRange.ofSuffix(expected.length), stored -> {
                int mismatchIndex = Arrays.mismatch(stored, expected);
                if (mismatchIndex >= expected.length - Integer.BYTES) {
                    // The envelope's checksum does not cover the length that follows it.
                    throw new CorruptObjectException(key, "its footer has a wrong length");
                }
                var _ = Envelope.decode(store.clusterId(), key, stored);
                return mismatchIndex < 0;
            });
        }
    }

    /** Releases the builder's references. */
    @Override
    public void close() {
        finishCopies();
        components.forEach(ByteBuf::release);
        components.clear();
    }

    /** Copies {@code bytes} to the allocator's memory, since a socket cannot send from the heap. */
    private void addMetadata(byte[] bytes) {
        prepareCopies(bytes.length).writeBytes(bytes);
        sizeBytes += bytes.length;
    }

    /** Returns a buffer with room for {@code length} bytes. Consecutive ones double in size, so little of them is unused. */
    private ByteBuf prepareCopies(int length) {
        if (copies == null || copies.writableBytes() < length) {
            int capacity =
                    Math.max(length, copies == null ? 0 : Math.min(MAX_COPY_BUFFER_BYTES, 2 * copies.capacity()));
            finishCopies();
            copies = allocator.buffer(capacity, capacity);
        }
        return copies;
    }

    private void finishCopies() {
        if (copies != null) {
            var checksum = new CRC32C();
            checksum.update(copies.nioBuffer());
            objectChecksum.addPart((int) checksum.getValue(), copies.readableBytes());
            components.add(copies);
            copies = null;
        }
    }

    private ByteBuf finishContent(@Nullable IntConsumer onReleased) {
        checkState(footer == null && !extents.isEmpty(), "chunk %s is empty or already has its footer", key);
        footer = new ChunkFooter(extents, (int) contentChecksum.getValue()).encode(store.clusterId());
        addMetadata(footer);
        finishCopies();
        int crc32c = objectChecksum.getCrc32c();
        ByteBuf content = onReleased == null
                ? new ChecksummedBuffer(allocator, components, crc32c, storageClass)
                : new ConsumableBuffer(allocator, components, crc32c, storageClass, onReleased);
        components.clear();
        return content;
    }
}
