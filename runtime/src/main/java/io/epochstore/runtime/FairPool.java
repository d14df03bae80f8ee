package io.epochstore.runtime;

import java.util.concurrent.Executor;

/** A pool whose tasks pass a {@link FairExecutor}. */
public interface FairPool {
    /** Returns an executor that bypasses that queue, for a caller that never has more than one task queued. */
    Executor getDirectExecutor();
}
