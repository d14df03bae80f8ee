package io.epochstore.runtime.eventloop;

import java.lang.management.ManagementFactory;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Runs the JVM's virtual threads on one carrier while that is enough. The scheduler would otherwise wake another carrier
 * for each short task of a burst. See journal/event-loops.md.
 *
 * <p>As soon as a sample finds a queued thread, all carriers are used again. A long task therefore delays others by at
 * most one sample interval. Not thread-safe.
 */
public final class CarrierGovernor {
    /** The number of consecutive samples with at most one runnable thread after which one carrier is enough. */
    static final int QUIET_SAMPLES = 3;

    private static final long SAMPLE_INTERVAL_MILLIS = 50;

    private final VirtualThreadSchedulerMXBean scheduler;
    private final int maxParallelism;
    private int quietSampleCount;

    CarrierGovernor(VirtualThreadSchedulerMXBean scheduler) {
        this.scheduler = scheduler;
        this.maxParallelism = scheduler.getParallelism();
    }

    /** Governs this JVM's scheduler until {@code timers} shuts down. Call it at most once in a process. */
    public static void start(ScheduledExecutorService timers) {
        var governor = new CarrierGovernor(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));
        var _ = timers.scheduleWithFixedDelay(
                governor::adjustParallelism, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    void adjustParallelism() {
        boolean quiet = scheduler.getQueuedVirtualThreadCount() == 0 && scheduler.getMountedVirtualThreadCount() <= 1;
        quietSampleCount = quiet ? Math.min(QUIET_SAMPLES, quietSampleCount + 1) : 0;
        scheduler.setParallelism(quietSampleCount == QUIET_SAMPLES ? 1 : maxParallelism);
    }
}
