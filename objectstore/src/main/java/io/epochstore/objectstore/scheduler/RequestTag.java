package io.epochstore.objectstore.scheduler;

import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The class and the tenant of a task's store requests.
 *
 * <p>Like a thread's I/O priority, it belongs to the task, because appends, queries and maintenance all read through the
 * same tables and caches.
 *
 * @param tenant the tenants of one class get equal shares of it
 */
public record RequestTag(RequestClass requestClass, String tenant) {
    static final String NO_TENANT = "";

    static final RequestTag DEFAULT = new RequestTag(RequestClass.APPEND, NO_TENANT);

    private static final ScopedValue<RequestTag> CURRENT = ScopedValue.newInstance();
    private static final ScopedValue<Boolean> DEFERRABLE = ScopedValue.newInstance();

    /** Returns the calling task's tag. */
    public static RequestTag getCurrent() {
        return CURRENT.orElse(DEFAULT);
    }

    /** Returns the result of {@code action}, whose responses may be read late although appends wait for them. Its tasks do not inherit that. */
    public static <T> T callDeferrable(Supplier<T> action) {
        return ScopedValue.where(DEFERRABLE, true).call(action::get);
    }

    static boolean isCurrentDeferrable() {
        return DEFERRABLE.isBound();
    }

    /** Returns a scheduler whose tasks inherit the tag of the task that starts them. */
    public static Scheduler propagateThrough(Scheduler scheduler) {
        return new PropagatingScheduler(scheduler);
    }

    /** Returns the result of {@code action}, whose requests have this tag. */
    public <T> T call(Supplier<T> action) {
        return ScopedValue.where(CURRENT, this).call(action::get);
    }

    /** Runs {@code action}, whose requests have this tag. */
    public void run(Runnable action) {
        ScopedValue.where(CURRENT, this).run(action);
    }

    private record PropagatingScheduler(Scheduler parent) implements Scheduler {
        @Override
        public void start(String name, Runnable task) {
            RequestTag tag = getCurrent();
            parent.start(name, CURRENT.isBound() ? () -> tag.run(task) : task);
        }

        @Override
        public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
            return parent.awaitCompletion(future, timeout);
        }

        @Override
        public void awaitCompletion(CompletableFuture<?> future) {
            parent.awaitCompletion(future);
        }

        @Override
        public void yieldThread() {
            parent.yieldThread();
        }

        @Override
        public SerialExecutor newSerialExecutor() {
            return parent.newSerialExecutor();
        }
    }
}
