package io.epochstore.core.format.layout;

/** The key of a marker that shows how long a journal has been at least. */
public record ProgressKey(int containerId, long epoch, long offset, int bucket) implements SystemChunkKey {
    public ProgressKey {
        KeyCodec.checkFields(containerId, epoch, offset, bucket);
    }

    public ProgressKey(int containerId, long epoch, long offset) {
        this(containerId, epoch, offset, HASHED);
    }

    @Override
    public ProgressKey inBucket(int newBucket) {
        return new ProgressKey(containerId, epoch, offset, newBucket);
    }

    @Override
    public ObjectKind kind() {
        return ObjectKind.PROGRESS;
    }

    @Override
    public String toString() {
        return format();
    }
}
