package io.epochstore.core.format.layout;

/** The key of a pack chunk. */
public record PackKey(int containerId, long epoch, long offset, int bucket) implements SystemChunkKey {
    public PackKey {
        KeyCodec.checkFields(containerId, epoch, offset, bucket);
    }

    public PackKey(int containerId, long epoch, long offset) {
        this(containerId, epoch, offset, HASHED);
    }

    @Override
    public PackKey inBucket(int newBucket) {
        return new PackKey(containerId, epoch, offset, newBucket);
    }

    @Override
    public ObjectKind kind() {
        return ObjectKind.PACK;
    }

    @Override
    public String toString() {
        return format();
    }
}
