package io.epochstore.core.format.layout;

/** The key of a journal slot: a snapshot, a delta or a seal. */
public record JournalKey(int containerId, long epoch, long offset) implements SystemChunkKey {
    public JournalKey {
        KeyCodec.checkFields(containerId, epoch, offset);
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
