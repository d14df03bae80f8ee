package io.epochstore.harness.admin;

import io.epochstore.harness.trace.RunClock;
import io.epochstore.protocol.v1.ContainerReport;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * Derives garbage figures from periodic samples of all containers. Thread-safe.
 *
 * <p>The collection rate counts only the time in which a backlog exists. Checkpoints always leave a little garbage
 * somewhere, so after a mass truncation the backlog ends once each container has been seen without garbage.
 */
public final class GarbageMeter {
    /** A report that is sampled this soon after a truncation request may not reflect it yet. */
    private static final long REPORT_DELAY_MICROS = 1_000_000;

    private final List<Long> truncationTimesMicros;
    private final BitSet containersWithBacklog = new BitSet();
    private long previousMicros;
    private long previousDeletedCount;
    private long backlogMicros;
    private long backlogDeletedCount;
    private long peakBytes;
    private long maxAgeMillis;
    private long peakOverdueBytes;

    /** Creates a meter for a run with mass truncations at {@code truncationTimesMicros}, which may be empty. */
    public GarbageMeter(List<Long> truncationTimesMicros) {
        this.truncationTimesMicros = List.copyOf(truncationTimesMicros);
    }

    /** Adds the latest report of each container, and the number of objects deleted so far. */
    public synchronized void addSample(long timeMicros, Collection<ContainerReport> reports, long deletedCount) {
        boolean recentTruncation = truncationTimesMicros.stream()
                .anyMatch(time -> time <= timeMicros && previousMicros < time + REPORT_DELAY_MICROS);
        boolean hadBacklog = !containersWithBacklog.isEmpty();
        for (ContainerReport report : reports) {
            boolean hasGarbage = report.getGarbageChunkCount() > 0 || report.getMarkingPending();
            boolean tracked = truncationTimesMicros.isEmpty() || containersWithBacklog.get(report.getContainerId());
            containersWithBacklog.set(report.getContainerId(), recentTruncation || (tracked && hasGarbage));
            maxAgeMillis = Math.max(maxAgeMillis, report.getOldestGarbageAgeMillis());
        }
        if (previousMicros != 0 && (hadBacklog || !containersWithBacklog.isEmpty())) {
            backlogMicros += timeMicros - previousMicros;
            backlogDeletedCount += deletedCount - previousDeletedCount;
        }
        peakBytes = Math.max(
                peakBytes,
                reports.stream().mapToLong(ContainerReport::getGarbageBytes).sum());
        peakOverdueBytes = Math.max(
                peakOverdueBytes,
                reports.stream().mapToLong(ContainerReport::getOverduePackBytes).sum());
        previousMicros = timeMicros;
        previousDeletedCount = deletedCount;
    }

    public synchronized GarbageSummary toSummary() {
        Double rate = backlogMicros == 0 ? null : backlogDeletedCount / RunClock.toSeconds(backlogMicros);
        return new GarbageSummary(rate, peakBytes, maxAgeMillis, peakOverdueBytes);
    }
}
