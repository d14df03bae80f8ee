package io.epochstore.core.format.layout;

/** The key of a table chunk. */
public record TableKey(int containerId, long epoch, long offset) implements SystemChunkKey {
    public TableKey {
        KeyCodec.checkFields(containerId, epoch, offset);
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
