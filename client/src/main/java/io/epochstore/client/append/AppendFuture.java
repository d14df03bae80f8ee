package io.epochstore.client.append;

import io.epochstore.client.loop.CallbackFuture;
import io.epochstore.client.loop.CallbackQueue;

/** The future of one append. Its subclass chooses the result type {@code R}. */
public abstract class AppendFuture<R> extends CallbackFuture<R> {
    /** The offset of a stored append whose offset the node has dropped. */
    public static final long UNKNOWN_OFFSET = -1;

    protected AppendFuture(CallbackQueue queue) {
        super(queue);
    }

    protected abstract R createResult(long sequence, long offset);
}
