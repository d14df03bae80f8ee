package io.epochstore.core.format.layout;

/** The key of a log slot: one group commit or a seal. */
public record LogKey(int containerId, long epoch, long offset, int bucket) implements SystemChunkKey {
    public LogKey {
        KeyCodec.checkFields(containerId, epoch, offset, bucket);
    }

    public LogKey(int containerId, long epoch, long offset) {
        this(containerId, epoch, offset, HASHED);
    }

    @Override
    public LogKey inBucket(int newBucket) {
        return new LogKey(containerId, epoch, offset, newBucket);
    }

    @Override
    public ObjectKind kind() {
        return ObjectKind.LOG;
    }

    @Override
    public String toString() {
        return format();
    }
}
