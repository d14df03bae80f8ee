package io.epochstore.core.format.layout;

/** The key of an epoch record. Whoever creates it owns the container in that epoch. */
public record EpochKey(int containerId, long epoch) implements ChunkKey {
    public EpochKey {
        KeyCodec.checkFields(containerId, epoch, 0);
    }

    @Override
    public ObjectKind kind() {
        return ObjectKind.EPOCH;
    }

    @Override
    public String format() {
        return ChunkKey.formatContainerPrefix(containerId) + "epoch/E" + epoch;
    }

    @Override
    public String toString() {
        return format();
    }
}
