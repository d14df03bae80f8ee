package io.epochstore.core.format.layout;

/** The key of a log slot: one group commit or a seal. */
public record LogKey(int containerId, long epoch, long offset) implements SystemChunkKey {
    public LogKey {
        KeyCodec.checkFields(containerId, epoch, offset);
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
