package io.epochstore.core.read.range;

import io.epochstore.core.format.layout.ChunkKey;

/** Keeps a {@link SegmentReader} from waiting for objects that are expected to fail. Called on the reader's task. */
public interface ReadGuard {
    ReadGuard NONE = new ReadGuard() {
        @Override
        public boolean isSuspect(ChunkKey object) {
            return false;
        }

        @Override
        public void checkRead(ChunkKey object) {}
    };

    /** Returns whether read-ahead must stop before {@code object}. */
    boolean isSuspect(ChunkKey object);

    /** Precedes a request to {@code object} for the reader's next bytes. An exception fails the read. */
    void checkRead(ChunkKey object);
}
