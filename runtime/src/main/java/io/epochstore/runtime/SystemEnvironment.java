package io.epochstore.runtime;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The production environment: the system clock, a secure random generator and virtual threads. */
public final class SystemEnvironment {
    private SystemEnvironment() {}

    /** Returns an environment whose serial executors share the common pool. */
    public static Environment create() {
        return create(ForkJoinPool.commonPool());
    }

    /** Returns an environment whose serial executors share {@code pool}, such as event loops. */
    public static Environment create(ScheduledExecutorService pool) {
        return create(pool, Thread.ofVirtual().factory());
    }

    /** Like {@link #create(ScheduledExecutorService)}, but its tasks share as few carrier threads as their load allows. */
    public static Environment createWithCarrierPool(ScheduledExecutorService pool) {
        return create(pool, new CarrierPool(Runtime.getRuntime().availableProcessors(), pool).createThreadFactory());
    }

    private static Environment create(ScheduledExecutorService pool, ThreadFactory threads) {
        // Attempt ids must differ between processes that start at the same instant, so no clock may be the seed.
        return new Environment(new SystemClock(), new SecureRandom(), new VirtualThreadScheduler(pool, threads));
    }

    private static final class SystemClock implements Clock {
        @Override
        public long getBusyNanos() {
            return ProcessHandle.current()
                            .info()
                            .totalCpuDuration()
                            .map(Duration::toNanos)
                            .orElse(0L)
                    / Runtime.getRuntime().availableProcessors();
        }

        @Override
        public long nanoTime() {
            return System.nanoTime();
        }

        @Override
        public long currentTimeMillis() {
            return System.currentTimeMillis();
        }
    }

    private record VirtualThreadScheduler(ScheduledExecutorService pool, ThreadFactory threads) implements Scheduler {
        @Override
        public void start(String name, Runnable task) {
            Thread thread = threads.newThread(task);
            thread.setName(name);
            thread.start();
        }

        @Override
        public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
            return block(() -> future.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS));
        }

        @Override
        public void awaitCompletion(CompletableFuture<?> future) {
            block(future::get);
        }

        @Override
        @SuppressWarnings("ThreadPriorityCheck") // A virtual thread is never preempted.
        public void yieldThread() {
            Thread.yield();
        }

        @Override
        public SerialExecutor newSerialExecutor() {
            return new PooledSerialExecutor(pool);
        }

        @Override
        public TickInput getTickInput() {
            return pool instanceof TickInput input ? input : TickInput.NONE;
        }

        private static boolean block(BlockingGet blockingGet) {
            try {
                blockingGet.run();
                return true;
            } catch (ExecutionException | CancellationException _) {
                return true;
            } catch (TimeoutException _) {
                return false;
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new CancellationException("thread was interrupted");
            }
        }
    }

    private interface BlockingGet {
        void run() throws ExecutionException, InterruptedException, TimeoutException;
    }
}
