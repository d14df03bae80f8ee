package io.epochstore.runtime.eventloop;

import static java.util.Objects.requireNonNull;

import io.epochstore.runtime.FairExecutor;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.TimeUnit;

/** The {@link FairExecutor} of each event loop, through which the work that clients request shares that loop. Thread-safe. */
public final class TenantQueues {
    private static final FastThreadLocal<FairExecutor> QUEUE = new FastThreadLocal<>() {
        @Override
        protected FairExecutor initialValue() {
            return createQueue(requireNonNull(ThreadExecutorMap.currentExecutor(), "the caller is no event loop"));
        }
    };

    private TenantQueues() {}

    static FairExecutor createQueue(EventExecutor loop) {
        return new FairExecutor(
                loop,
                slice -> {
                    var _ = loop.schedule(slice, 0, TimeUnit.NANOSECONDS);
                },
                System::nanoTime);
    }

    /** Runs {@code action} on the calling event loop, after the current task and in the turn of {@code tenant}. */
    public static void executeInTurn(String tenant, Runnable action) {
        QUEUE.get().execute(tenant, action);
    }
}
