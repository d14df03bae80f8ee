package io.epochstore.core.write.checkpoint;

/** When a transaction is published. */
public enum Urgency {
    /** With the next publication, which shares its PUTs; at the latest after the checkpoint delay. */
    NEXT_CHECKPOINT,
    /** As soon as the current publication ends. */
    IMMEDIATE
}
