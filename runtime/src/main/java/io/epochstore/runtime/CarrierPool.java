package io.epochstore.runtime;

import java.lang.reflect.Constructor;
import java.time.Duration;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs virtual threads on one carrier, and on more only while they queue. Thread-safe and lock-free.
 *
 * <p>The JDK's scheduler wakes a carrier for nearly every submission. Most of a node's tasks run for less time than
 * that wake-up takes, and are submitted in bursts. See journal/decisions/carrier-threads.md.
 */
final class CarrierPool implements Executor {
    /** A further carrier starts when a submission has waited this long. */
    private static final Duration MAX_QUEUE_DELAY = Duration.ofMillis(2);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);
    private static final long KEEP_ALIVE_NANOS = Duration.ofSeconds(30).toNanos();

    private final int carrierCount;
    private final ScheduledExecutorService timers;
    private final AtomicBoolean checkScheduled = new AtomicBoolean();
    private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
    private final AtomicInteger runningCount = new AtomicInteger();

    /** A stack, so that the carrier whose processor has the warmest cache runs next. */
    private final Deque<Carrier> idleCarriers = new ConcurrentLinkedDeque<>();

    private volatile long lastWakeUpNanos;

    private record Submission(Runnable continuation, long timeNanos) {}

    CarrierPool(int carrierCount, ScheduledExecutorService timers) {
        this.carrierCount = carrierCount;
        this.timers = timers;
        this.lastWakeUpNanos = System.nanoTime();
    }

    /**
     * Returns a factory of virtual threads that run in this pool. The JDK has no public API for that, so they use its
     * scheduler unless {@code java.lang} is opened, as in conf/node.jvm-options.
     */
    ThreadFactory createThreadFactory() {
        try {
            Constructor<?> constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            if (constructor.trySetAccessible()) {
                return ((Thread.Builder) constructor.newInstance(this)).factory();
            }
        } catch (ReflectiveOperationException _) {
            // A later JDK may lack the constructor.
        }
        return Thread.ofVirtual().factory();
    }

    @Override
    public void execute(Runnable continuation) {
        submissions.add(new Submission(continuation, System.nanoTime()));
        if (runningCount.compareAndSet(0, 1)) {
            wakeCarrier();
        } else {
            addCarrierIfDelayed();
            scheduleDelayCheck();
        }
    }

    /** One long task may hold up the queue while nothing else is submitted. */
    private void scheduleDelayCheck() {
        if (submissions.isEmpty() || !checkScheduled.compareAndSet(false, true)) {
            return;
        }
        try {
            var _ = timers.schedule(this::checkDelay, CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException _) {
            // The process is stopping. The running carriers still empty the queue.
        }
    }

    private void checkDelay() {
        checkScheduled.set(false);
        addCarrierIfDelayed();
        scheduleDelayCheck();
    }

    private void addCarrierIfDelayed() {
        Submission oldest = submissions.peek();
        if (oldest == null) {
            return;
        }
        long nowNanos = System.nanoTime();
        int count = runningCount.get();
        if (Math.min(nowNanos - oldest.timeNanos, nowNanos - lastWakeUpNanos) >= MAX_QUEUE_DELAY.toNanos()
                && count < carrierCount
                && runningCount.compareAndSet(count, count + 1)) {
            lastWakeUpNanos = nowNanos;
            wakeCarrier();
        }
    }

    /** The caller has counted the carrier as running. */
    private void wakeCarrier() {
        Carrier carrier = idleCarriers.pollFirst();
        if (carrier == null) {
            new Carrier().start();
        } else {
            carrier.signalled = true;
            LockSupport.unpark(carrier);
        }
    }

    private final class Carrier extends Thread {
        volatile boolean signalled;

        Carrier() {
            super(null, null, "carrier", 0, /* inheritInheritableThreadLocals= */ false);
            setDaemon(true);
        }

        @Override
        public void run() {
            do {
                for (Submission next = submissions.poll(); next != null; next = submissions.poll()) {
                    addCarrierIfDelayed();
                    Futures.runReportingFailure(next.continuation);
                }
            } while (awaitSignal());
        }

        /** Returns false if this carrier has been idle for so long that it should end. */
        private boolean awaitSignal() {
            signalled = false;
            idleCarriers.addFirst(this);
            // A submission after the last poll may have relied on this carrier.
            if (runningCount.decrementAndGet() == 0 && !submissions.isEmpty() && runningCount.compareAndSet(0, 1)) {
                wakeCarrier();
            }
            long startNanos = System.nanoTime();
            while (!signalled) {
                if (System.nanoTime() - startNanos >= KEEP_ALIVE_NANOS && idleCarriers.removeLastOccurrence(this)) {
                    return false;
                }
                Thread.interrupted();
                LockSupport.parkNanos(KEEP_ALIVE_NANOS);
            }
            return true;
        }
    }
}
