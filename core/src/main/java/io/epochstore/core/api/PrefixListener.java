package io.epochstore.core.api;

/** Receives the events of one {@link PrefixSession}, and grants its memory. No method may block. */
public interface PrefixListener {
    /** Sets the charge for the session's heap. A refusal ends it with {@link ErrorCode#OVERLOADED}. Called on any thread. */
    boolean tryResizeState(long totalBytes);

    /** Adds {@code bytes} to the charge for the next batch. A refusal ends that batch, or delays an empty one. */
    boolean tryChargeBatch(int bytes);

    /** Receives a batch, whose payload is borrowed until this returns. */
    void onBatch(PrefixBatch batch);

    /** Ends the session. After a retryable error, start another at the current owner. */
    void onFailure(ContainerException failure);
}
