package io.epochstore.core.format.layout;

import java.util.List;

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

    /** Returns this slot's key in each of {@code buckets}. */
    public List<LogKey> listCopies(List<Integer> buckets) {
        return buckets.stream().map(this::inBucket).toList();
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
