package io.epochstore.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the actions of tenants on a serial executor: those of one tenant in order, and the tenants in turn. Thread-safe.
 *
 * <p>Only one slice of actions is on the executor at a time, so a backlog delays its other work, such as commits and
 * heartbeats, by one slice. Each later slice is a timer, because an event loop reads its sockets before it runs those.
 */
public final class FairExecutor {
    /** The tenant of work that no client has requested. */
    public static final String NO_TENANT = "";

    private static final int SLICE_ACTION_COUNT = 128;
    private static final long SLICE_NANOS = 2_000_000;

    private final Executor executor;
    private final Executor timers;
    private final LongSupplier nanoClock;

    /** The tenant whose turn it is comes first. No queue is empty. */
    @GuardedBy("this")
    private final SequencedMap<String, Queue<Runnable>> actionsByTenant = new LinkedHashMap<>();

    @GuardedBy("this")
    private boolean isSliceScheduled;

    public FairExecutor(SerialExecutor executor) {
        this(executor, slice -> executor.schedule(Duration.ZERO, slice), /* nanoClock= */ () -> 0);
    }

    /** {@code timers} schedules an action without a delay on the thread of {@code executor}. {@code nanoClock} also bounds the duration of a slice. */
    public FairExecutor(Executor executor, Executor timers, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.executor = executor;
        this.timers = timers;
    }

    public void execute(String tenant, Runnable action) {
        synchronized (this) {
            actionsByTenant.computeIfAbsent(tenant, _ -> new ArrayDeque<>()).add(action);
            if (isSliceScheduled) {
                return;
            }
            isSliceScheduled = true;
        }
        executor.execute(this::runSlice);
    }

    /** The exception of an action goes to the executor, and ends the slice. */
    private void runSlice() {
        long startNanos = nanoClock.getAsLong();
        try {
            for (int count = 0;
                    count < SLICE_ACTION_COUNT && nanoClock.getAsLong() - startNanos < SLICE_NANOS;
                    count++) {
                Runnable action = pollAction();
                if (action == null) {
                    return;
                }
                action.run();
            }
        } finally {
            if (finishSlice()) {
                timers.execute(this::runSlice);
            }
        }
    }

    private synchronized @Nullable Runnable pollAction() {
        Map.Entry<String, Queue<Runnable>> next = actionsByTenant.pollFirstEntry();
        if (next == null) {
            return null;
        }
        Runnable action = next.getValue().remove();
        if (!next.getValue().isEmpty()) {
            actionsByTenant.putLast(next.getKey(), next.getValue());
        }
        return action;
    }

    /** Returns whether actions remain. */
    private synchronized boolean finishSlice() {
        isSliceScheduled = !actionsByTenant.isEmpty();
        return isSliceScheduled;
    }
}
