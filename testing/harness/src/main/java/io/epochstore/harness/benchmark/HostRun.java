package io.epochstore.harness.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.harness.fault.HostFault;
import io.epochstore.harness.fault.HottestOwnerFault;
import io.epochstore.harness.report.HostResult;
import io.epochstore.harness.report.HostResult.UsageSample;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.ViolationKind;
import io.epochstore.harness.trace.Violations;
import io.epochstore.localcluster.ClusterEndpoint;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.localcluster.NodeHost;
import io.epochstore.localcluster.ResourceUsage;
import io.epochstore.protocol.v1.NodeReport;
import io.grpc.InsecureChannelCredentials;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * One host's part of a distributed run: it runs a node, injects that node's faults and samples its resource usage. It
 * listens on no socket, and follows only the {@link Timetable}. Thread-safe.
 */
public final class HostRun implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MICROS = 1_000_000;

    /** Bounds the samples of a host that is never stopped. */
    private static final double MAX_SETTLE_SECONDS = 6 * 3600;

    /** The node is asked this early whether it owns a container, so that its fault starts on time. */
    private static final double OWNER_QUERY_LEAD_SECONDS = 0.5;

    private final Lock faultLock = new ReentrantLock();
    private final int nodeIndex;
    private final Timetable timetable;
    private final BenchmarkListener listener;
    private final List<HostFault> faults;
    private final List<HottestOwnerFault> hottestOwnerFaults;
    private final NodeHost host;
    private final Violations violations = new Violations();
    private final TaskGroup tasks = new TaskGroup(violations::addFailure);
    private final Queue<UsageSample> samples = new ConcurrentLinkedQueue<>();
    private volatile Optional<Interval> knownWindow = Optional.empty();

    public HostRun(Timetable timetable, int nodeIndex, NodeHost.Spec spec, BenchmarkListener listener) {
        int nodeCount = timetable.workload().nodes();
        checkArgument(
                nodeIndex >= 0 && nodeIndex < nodeCount,
                "the index must be from 0 to %s, but is %s",
                nodeCount - 1,
                nodeIndex);
        this.nodeIndex = nodeIndex;
        this.listener = listener;
        this.timetable = timetable;
        faults = HostFault.computeSchedule(timetable.workload()).stream()
                .filter(fault -> fault.nodeIndex() == nodeIndex)
                .toList();
        hottestOwnerFaults = HottestOwnerFault.computeSchedule(timetable.workload());
        host = new NodeHost(HostFault.formatNodeId(nodeIndex), spec);
        if (timetable.workload().zones() > 1) {
            host.getNode().setZone("zone-" + timetable.workload().getZone(nodeIndex));
        }
    }

    /** Starts the node and the schedule, and returns the node's address once it accepts requests. */
    public String startNode() {
        host.getNode().start();
        tasks.startTask("fault injection", this::followSchedule);
        return host.getNode().getAddress();
    }

    /** Ends the schedule, kills the node and returns the result, unless the start time is still unknown. */
    public Optional<HostResult> finishRun() {
        close();
        addSample();
        host.describeUnexpectedExits().forEach(exit -> violations.add(ViolationKind.UNEXPECTED_EXIT, "%s", exit));
        return knownWindow.map(
                window -> new HostResult(nodeIndex, window, List.copyOf(samples), violations.toSummary()));
    }

    @Override
    public void close() {
        tasks.close();
        host.close();
    }

    private void followSchedule() throws InterruptedException {
        listener.onPhase(BenchmarkListener.Phase.AWAIT_START);
        var _ = timetable.awaitWarmup();
        Interval window = timetable.awaitWindow();
        knownWindow = Optional.of(window);
        tasks.startTask("usage sampling", () -> sampleUsage(window));
        if (!hottestOwnerFaults.isEmpty()) {
            tasks.startTask("faults of the hottest owner", () -> injectHottestOwnerFaults(window));
        }
        for (HostFault fault : faults) {
            injectFault(fault, window);
        }
    }

    private void injectHottestOwnerFaults(Interval window) throws InterruptedException {
        String address = host.getNode().getAddress();
        var endpoint = new ClusterEndpoint(List.of(address), InsecureChannelCredentials.create());
        try (EpochstoreClient client = EpochstoreClient.connect(endpoint.createClientConfig())) {
            for (HottestOwnerFault fault : hottestOwnerFaults) {
                RunClock.sleepUntil(window.resolveTime(fault.startSeconds() - OWNER_QUERY_LEAD_SECONDS));
                if (isOwner(client.getAdmin().getNodeStatus(address), fault.containerId())) {
                    injectFault(fault.toHostFault(nodeIndex), window);
                }
            }
        }
    }

    /** A node that does not respond has another fault, and is no target. */
    private static boolean isOwner(Future<NodeReport> report, int containerId) throws InterruptedException {
        try {
            return report
                    .get(RunClock.toMicros(2 * OWNER_QUERY_LEAD_SECONDS), TimeUnit.MICROSECONDS)
                    .getContainersList()
                    .stream()
                    .anyMatch(container -> container.getContainerId() == containerId);
        } catch (ExecutionException | TimeoutException _) {
            return false;
        }
    }

    /** Waits until the node has no other fault. */
    private void injectFault(HostFault fault, Interval window) throws InterruptedException {
        RunClock.sleepUntil(window.resolveTime(fault.startSeconds()));
        long endMicros = window.resolveTime(fault.endSeconds());
        faultLock.lockInterruptibly();
        try {
            applyFault(fault, endMicros);
        } finally {
            faultLock.unlock();
        }
    }

    private void applyFault(HostFault fault, long endMicros) throws InterruptedException {
        LocalNode node = host.getNode();
        listener.onFault(fault.type() + " of " + node.getId() + " starts");
        switch (fault.type()) {
            case KILL -> {
                node.kill();
                RunClock.sleepUntil(endMicros);
                node.start();
            }
            case PAUSE -> {
                node.pause();
                RunClock.sleepUntil(endMicros);
                node.resume();
            }
            case ROLLING_RESTART -> {
                node.stop();
                node.start();
            }
            default -> throw new IllegalArgumentException("a host cannot inject " + fault.type());
        }
        listener.onFault(fault.type() + " of " + node.getId() + " ends");
    }

    private void sampleUsage(Interval window) throws InterruptedException {
        long endMicros = window.extendBy(MAX_SETTLE_SECONDS).endMicros();
        for (long micros = window.startMicros(); micros <= endMicros; micros += SAMPLE_INTERVAL_MICROS) {
            RunClock.sleepUntil(micros);
            addSample();
        }
    }

    private void addSample() {
        ResourceUsage usage = host.getNode().sampleUsage();
        samples.add(new UsageSample(RunClock.readMicros(), usage.cpuTime().toMillis(), usage.peakRssBytes()));
    }
}
