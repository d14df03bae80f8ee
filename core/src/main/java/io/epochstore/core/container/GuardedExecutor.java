package io.epochstore.core.container;

import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.function.Consumer;

/** Passes an action's exception to {@code onFailure} before any other action can see the half-changed state. */
record GuardedExecutor(SerialExecutor delegate, Consumer<Throwable> onFailure) implements SerialExecutor {
    @Override
    public void execute(Runnable action) {
        delegate.execute(() -> runGuarded(action));
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable action) {
        return delegate.schedule(delay, () -> runGuarded(action));
    }

    private void runGuarded(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | Error failure) {
            onFailure.accept(failure);
        }
    }
}
