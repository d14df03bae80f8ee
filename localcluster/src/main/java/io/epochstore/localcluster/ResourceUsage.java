package io.epochstore.localcluster;

import java.time.Duration;

/**
 * The resources that one or more processes have used since they started.
 *
 * @param cpuTime user plus system time, summed over the processes
 * @param peakRssBytes the largest resident set of any one process, or 0 if the platform does not report it
 */
public record ResourceUsage(Duration cpuTime, long peakRssBytes) {
    public static final ResourceUsage NONE = new ResourceUsage(Duration.ZERO, 0);

    ResourceUsage plus(ResourceUsage other) {
        return new ResourceUsage(cpuTime.plus(other.cpuTime), Math.max(peakRssBytes, other.peakRssBytes));
    }
}
