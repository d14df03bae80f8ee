package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.metadata.MetadataBatch;

/**
 * Exclusive access to the next version of the tables and the journal. Valid only inside the function that receives it.
 *
 * <p>An unreadable table discards all changes, and the function runs again. Any other exception stops the container.
 */
public interface Transaction {
    /** Returns the durable rows, overlaid with all changes that will be published together with this transaction. */
    MetadataBatch rows();

    /** Returns the latest durable version when the publication began. No other publication follows it before this one. */
    JournalState getBaseVersion();

    /** Resolves the intent of a chunk that {@link #rows()} now references or marks. */
    void publishIntent(ChunkKey key);

    /** Resolves an intent by marking its chunk in the journal. */
    void abandonIntent(ChunkKey key);

    /** Drops the journal's marks of {@code count} consecutive keys whose deletion the store has confirmed. */
    void removeGarbage(ChunkKey firstKey, long count);
}
