package io.epochstore.core.state.epoch;

import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs an action once after a delay, and can then be started again. Confined to its executor. */
public final class OneShotTimer {
    private final SerialExecutor executor;
    private final Runnable action;
    private @Nullable Cancellable pending;

    public OneShotTimer(SerialExecutor executor, Runnable action) {
        this.executor = executor;
        this.action = action;
    }

    /** Starts the timer, unless it is running. */
    public void startIfIdle(Duration delay) {
        if (pending == null) {
            pending = executor.schedule(delay, () -> {
                pending = null;
                action.run();
            });
        }
    }

    public boolean isRunning() {
        return pending != null;
    }

    public void cancel() {
        if (pending != null) {
            pending.cancel();
            pending = null;
        }
    }
}
