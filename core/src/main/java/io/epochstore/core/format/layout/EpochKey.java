package io.epochstore.core.format.layout;

import static com.google.common.base.Preconditions.checkArgument;

/** The key of an epoch record. Whoever creates it owns the container in that epoch. */
public record EpochKey(int containerId, long epoch) implements ChunkKey {
    public EpochKey {
        KeyCodec.checkFields(containerId, epoch, 0, HASHED);
    }

    /** A contender must find an epoch record without any other object, so its key names no bucket. */
    @Override
    public int bucket() {
        return HASHED;
    }

    @Override
    public EpochKey inBucket(int newBucket) {
        checkArgument(newBucket == HASHED, "epoch record %s cannot be placed in bucket %s", this, newBucket);
        return this;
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
