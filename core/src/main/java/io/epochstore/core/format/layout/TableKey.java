package io.epochstore.core.format.layout;

/** The key of a table chunk. */
public record TableKey(int containerId, long epoch, long offset, int bucket) implements SystemChunkKey {
    public TableKey {
        KeyCodec.checkFields(containerId, epoch, offset, bucket);
    }

    public TableKey(int containerId, long epoch, long offset) {
        this(containerId, epoch, offset, HASHED);
    }

    @Override
    public TableKey inBucket(int newBucket) {
        return new TableKey(containerId, epoch, offset, newBucket);
    }

    @Override
    public ObjectKind kind() {
        return ObjectKind.TABLE;
    }

    @Override
    public String toString() {
        return format();
    }
}
