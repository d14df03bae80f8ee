package io.epochstore.core.format.layout;

/** The key of a pack chunk. */
public record PackKey(int containerId, long epoch, long offset) implements SystemChunkKey {
    public PackKey {
        KeyCodec.checkFields(containerId, epoch, offset);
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
