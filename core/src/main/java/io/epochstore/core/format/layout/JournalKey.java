package io.epochstore.core.format.layout;

/** The key of a journal slot: a snapshot, a delta or a seal. */
public record JournalKey(int containerId, long epoch, long offset, int bucket) implements SystemChunkKey {
    public JournalKey {
        KeyCodec.checkFields(containerId, epoch, offset, bucket);
    }

    public JournalKey(int containerId, long epoch, long offset) {
        this(containerId, epoch, offset, HASHED);
    }

    @Override
    public JournalKey inBucket(int newBucket) {
        return new JournalKey(containerId, epoch, offset, newBucket);
    }

    @Override
    public ObjectKind kind() {
        return ObjectKind.JOURNAL;
    }

    @Override
    public String toString() {
        return format();
    }
}
