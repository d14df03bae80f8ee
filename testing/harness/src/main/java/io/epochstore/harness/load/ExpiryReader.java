package io.epochstore.harness.load;

import io.epochstore.client.AdminClient;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.AcknowledgedAppend;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.TracedSegment;
import io.epochstore.harness.workload.Fault;
import io.epochstore.harness.workload.FaultType;
import io.epochstore.harness.workload.Workload;
import io.epochstore.protocol.v1.Route;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;

/**
 * Reads back the bytes acknowledged near a takeover or fault before retention removes them. The final read-back cannot
 * see those bytes, and they are the ones that a recovery defect would damage.
 *
 * <p>It learns of takeovers from the cluster's routes and of faults from the workload, so it needs no connection to the
 * fault driver, which may run on another machine.
 */
final class ExpiryReader implements AutoCloseable {
    private static final long MARGIN_MICROS = 10_000_000;
    /** A node failure is expected to cause a takeover within this time, if it causes one at all. */
    private static final double DETECTION_SECONDS = 6;
    /** Retention continues for at most about this long after the window, while appends drain. */
    private static final double DRAIN_SECONDS = 60;

    private static final Duration ROUTE_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration READ_INTERVAL = Duration.ofSeconds(2);
    private static final int CONCURRENT_READS_PER_CONTAINER = 16;

    private final Workload workload;
    private final SegmentSet segments;
    private final Interval window;
    private final TaskGroup tasks;
    private final LongAdder expiredUnreadBytes = new LongAdder();
    private volatile long lastTakeoverMicros;

    ExpiryReader(LoadContext context, SegmentSet segments, Interval window) {
        this.workload = context.workload();
        this.segments = segments;
        this.window = window;
        this.tasks = new TaskGroup(context.violations()::addFailure);
    }

    /** Starts reading, unless no byte appended since {@code warmupStartMicros} can expire during the run. */
    void start(AdminClient admin, long warmupStartMicros) {
        long firstExpiryMicros = warmupStartMicros + RunClock.toMicros(workload.retentionSeconds());
        if (workload.retentionSeconds() > 0
                && firstExpiryMicros < window.extendBy(DRAIN_SECONDS).endMicros()) {
            tasks.startTask("route polling", () -> watchTakeovers(admin));
            workload.faults().stream()
                    .filter(fault -> fault.type().getCategory() != FaultType.Category.PLANNED)
                    .forEach(fault -> tasks.startTask("read before expiry", () -> watchFault(fault)));
        }
    }

    long getExpiredUnreadBytes() {
        return expiredUnreadBytes.sum();
    }

    @Override
    public void close() {
        tasks.close();
    }

    private void watchTakeovers(AdminClient admin) throws InterruptedException, ExecutionException {
        Map<Integer, Long> epochs = new HashMap<>();
        while (true) {
            for (Route route : admin.getTopology().get().getRoutesList()) {
                long knownEpoch =
                        epochs.computeIfAbsent(route.getContainerId(), _ -> route.getServing() ? route.getEpoch() : 0);
                if (route.getServing() && route.getEpoch() > knownEpoch) {
                    epochs.put(route.getContainerId(), route.getEpoch());
                    long nowMicros = RunClock.readMicros();
                    lastTakeoverMicros = nowMicros;
                    startReading(route.getContainerId(), new Interval(findCauseMicros(nowMicros), nowMicros));
                }
            }
            Thread.sleep(ROUTE_POLL_INTERVAL);
        }
    }

    /** Returns the start of the earliest node failure that may have caused a takeover at {@code takeoverMicros}. */
    private long findCauseMicros(long takeoverMicros) {
        return workload.faults().stream()
                .filter(fault -> fault.type().getCategory().isNodeFailure())
                .mapToLong(fault -> window.resolveTime(fault.atSeconds()))
                .filter(startMicros ->
                        Interval.ofSeconds(startMicros, DETECTION_SECONDS).contains(takeoverMicros))
                .min()
                .orElse(takeoverMicros);
    }

    /** Reads every container if no takeover identifies the ones that {@code fault} affects. */
    private void watchFault(Fault fault) throws InterruptedException {
        Interval active = Interval.ofSeconds(window.resolveTime(fault.atSeconds()), fault.durationSeconds());
        boolean nodeFailure = fault.type().getCategory().isNodeFailure();
        RunClock.sleepUntil(active.resolveTime(nodeFailure ? DETECTION_SECONDS : 0));
        if (!nodeFailure || lastTakeoverMicros < active.startMicros()) {
            for (int containerId = 0; containerId < workload.containers(); containerId++) {
                startReading(containerId, active);
            }
        }
    }

    private void startReading(int containerId, Interval event) {
        Interval acknowledged = new Interval(event.startMicros() - MARGIN_MICROS, event.endMicros() + MARGIN_MICROS);
        tasks.startTask("read before expiry", () -> readContainer(containerId, acknowledged));
    }

    private void readContainer(int containerId, Interval acknowledged) throws InterruptedException, ExecutionException {
        Map<LoadSegment, Long> nextOffsets = new ConcurrentHashMap<>();
        boolean lastPass = false;
        while (!lastPass) {
            lastPass = RunClock.readMicros() >= acknowledged.endMicros();
            List<LoadSegment> expiring = segments.streamSegments()
                    .filter(segment ->
                            isExpiringIn(containerId, segment.getTrace().getSegment()))
                    .toList();
            Tasks.runForEach(
                    expiring,
                    CONCURRENT_READS_PER_CONTAINER,
                    segment -> nextOffsets.put(
                            segment, readSegment(segment, nextOffsets.getOrDefault(segment, 0L), acknowledged)));
            Thread.sleep(READ_INTERVAL);
        }
    }

    /** Reads the appends from {@code offset} on that were acknowledged in the interval; returns the next offset. */
    private long readSegment(LoadSegment segment, long offset, Interval acknowledged)
            throws InterruptedException, ExecutionException {
        long length = segment.getTrace().getVerifiableLength();
        List<AcknowledgedAppend> appends = segment.getTrace().findAppends(offset, length).stream()
                .filter(entry -> acknowledged.contains(entry.acknowledgedMicros()))
                .toList();
        if (!appends.isEmpty()) {
            long startOffset = appends.getFirst().offset();
            long endOffset = appends.getLast().getEndOffset();
            expiredUnreadBytes.add(endOffset - startOffset - segment.getReader().checkRange(startOffset, endOffset));
        }
        return length;
    }

    private static boolean isExpiringIn(int containerId, TracedSegment segment) {
        return segment.retentionMillis() > 0 && segment.computeContainerId() == containerId;
    }
}
