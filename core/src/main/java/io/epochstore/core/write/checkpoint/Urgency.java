package io.epochstore.core.write.checkpoint;

/** When a transaction is published. */
public enum Urgency {
    /** With the next publication, which shares its PUTs; at the latest after the checkpoint delay. */
    NEXT_CHECKPOINT,
    /** As soon as the current publication ends. */
    IMMEDIATE,
    /**
     * For a batch that further ones follow without a delay. Like {@link #IMMEDIATE}, but like {@link #NEXT_CHECKPOINT} while a long
     * table merge may run, during which such batches would fill level 0 and so stop the checkpoints.
     */
    BACKLOG
}
