package io.epochstore.simulator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.reflect.Constructor;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * A virtual thread that runs only inside {@link #resume()}, on the caller's platform thread.
 *
 * <p>The JDK has no public way to choose a virtual thread's carrier, so the JVM needs {@code
 * --add-opens=java.base/java.lang=ALL-UNNAMED}. With {@code -Djdk.trackAllThreads=false}, a coroutine that is never
 * resumed can be garbage collected.
 */
final class Coroutine {
    private static final Constructor<?> BUILDER_CONSTRUCTOR = findBuilderConstructor();
    private static final int DESCRIBED_FRAME_COUNT = 4;

    private final BlockingQueue<Runnable> continuations = new LinkedBlockingQueue<>();
    private final Thread thread;
    private volatile boolean running;
    private boolean started;

    Coroutine(String name, Runnable body, Thread.UncaughtExceptionHandler exceptionHandler) {
        thread = newBuilder(continuations::add)
                .name(name)
                .uncaughtExceptionHandler(exceptionHandler)
                .unstarted(() -> {
                    try {
                        body.run();
                    } catch (RuntimeException | Error exception) {
                        exceptionHandler.uncaughtException(Thread.currentThread(), exception);
                    } finally {
                        running = false;
                    }
                });
    }

    /** Runs the body until it calls {@link #suspend()} or ends. */
    void resume() {
        running = true;
        if (started) {
            LockSupport.unpark(thread);
        } else {
            started = true;
            thread.start();
        }
        // The thread also unmounts when it contends for a JVM-wide lock, such as a logger's. Waiting for it here
        // keeps such contention from changing the order of events.
        while (running) {
            Uninterruptibles.takeUninterruptibly(continuations).run();
        }
    }

    /** Returns control to the caller of {@link #resume()}. Only the body may call this. */
    void suspend() {
        running = false;
        while (!running) {
            LockSupport.park();
        }
    }

    boolean isFinished() {
        return started && !thread.isAlive();
    }

    /** Returns the name and the innermost frames of application code. */
    String describe() {
        return Arrays.stream(thread.getStackTrace())
                .filter(frame -> frame.getClassName().matches("io\\.epochstore\\.(?!simulator|runtime).*"))
                .limit(DESCRIBED_FRAME_COUNT)
                .map(frame -> "\n      at " + frame)
                .collect(Collectors.joining("", thread.getName(), ""));
    }

    private static Thread.Builder newBuilder(Executor scheduler) {
        try {
            return (Thread.Builder) BUILDER_CONSTRUCTOR.newInstance(scheduler);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot create a virtual thread builder", exception);
        }
    }

    private static Constructor<?> findBuilderConstructor() {
        try {
            Constructor<?> constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return constructor;
        } catch (NoSuchMethodException exception) {
            throw new LinkageError("this JDK has no custom schedulers for virtual threads", exception);
        }
    }
}
