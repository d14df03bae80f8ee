package io.epochstore.client;

import io.epochstore.client.call.Transport;
import io.epochstore.client.loop.ScheduledTask;
import java.time.Duration;

/**
 * Every source of nondeterminism in one client: its network, clock, threads and randomness. Applications do not need
 * it. A simulator passes its own to {@link EpochstoreClient#connectAsync}.
 */
public interface NodeTransport extends Transport {
    @Override
    Timer schedule(Duration delay, Runnable task);

    /** The result of {@link #schedule}. */
    interface Timer extends ScheduledTask {
        /** A timer without a task. */
        Timer NONE = () -> {};
    }
}
