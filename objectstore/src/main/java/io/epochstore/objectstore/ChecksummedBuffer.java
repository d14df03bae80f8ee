package io.epochstore.objectstore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.util.List;

/**
 * An object's content together with its CRC32C, which saves {@link ObjectStore#create} a pass over the bytes, and its
 * storage class. Its bytes and indexes must not be changed.
 */
public sealed class ChecksummedBuffer extends CompositeByteBuf permits ConsumableBuffer {
    private final int crc32c;
    private final StorageClass storageClass;

    /** Takes ownership of {@code components}, whose concatenation has the checksum {@code crc32c}. */
    public ChecksummedBuffer(ByteBufAllocator allocator, List<ByteBuf> components, int crc32c) {
        this(allocator, components, crc32c, StorageClass.STANDARD);
    }

    public ChecksummedBuffer(
            ByteBufAllocator allocator, List<ByteBuf> components, int crc32c, StorageClass storageClass) {
        // A composite copies all its components into one when their number exceeds its limit.
        super(
                allocator,
                /* direct= */ true,
                /* maxNumComponents= */ Integer.MAX_VALUE,
                components.toArray(ByteBuf[]::new));
        this.crc32c = crc32c;
        this.storageClass = storageClass;
    }

    /** Returns the class in which a store creates {@code content}. */
    public static StorageClass getStorageClass(ByteBuf content) {
        return content instanceof ChecksummedBuffer checksummed ? checksummed.storageClass : StorageClass.STANDARD;
    }

    public int getCrc32c() {
        return crc32c;
    }
}
