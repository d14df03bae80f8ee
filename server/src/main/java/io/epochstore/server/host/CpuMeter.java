package io.epochstore.server.host;

import com.sun.management.OperatingSystemMXBean;
import io.epochstore.runtime.Clock;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** The recent CPU usage of this process. Thread-safe. */
public final class CpuMeter {
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final long initialNanos = system.getProcessCpuTime();
    private final RateMeter rate;
    private volatile int millisPerSecond;

    CpuMeter(Clock clock) {
        rate = new RateMeter(0, clock);
    }

    /** Call it periodically. */
    void sampleCpuTime() {
        millisPerSecond = Math.clamp(
                rate.sampleRate(TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime() - initialNanos)),
                0,
                Integer.MAX_VALUE);
    }

    public int getMillisPerSecond() {
        return millisPerSecond;
    }
}
