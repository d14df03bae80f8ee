package io.epochstore.server.controller;

import com.google.common.collect.EvictingQueue;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.PeerHealth;
import io.epochstore.server.host.CommitMeter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The controller with a fluid model of its members: each container has a queue of bytes, and a member serves its queues in
 * proportion to their sizes, up to its capacity. The cluster simulation has no bandwidth.
 */
final class FluidCluster {
    static final int MEMBER_COUNT = 15;
    static final double MEAN_LOAD = 68e6;
    static final double FULL_CAPACITY = 2.2 * MEAN_LOAD;

    private static final int CONTAINER_COUNT = 256;
    private static final double STEP_SECONDS = (double) ClusterAgent.TICK_INTERVAL.toMillis() / 1000;
    private static final double COMMIT_SECONDS = 0.12;
    private static final int TAKEOVER_STEPS = 7;

    /** For this long after a move, a container takes {@link #moveCostFactor} times its demand from its member's capacity, besides its load. */
    private static final int CATCH_UP_STEPS = 75;

    /** After this delay of its queue, the owner is fenced instead. */
    private static final double HANDOFF_TIMEOUT_SECONDS = 2;

    /** The period of each container's checkpoints. */
    private static final int CHECKPOINT_STEPS = 75;

    /** The most that uploads take from the capacity for commits. The store scheduler lets the log go first. */
    private static final double MAX_UPLOAD_SHARE = 0.6;

    /** What an upload that fills the link adds to each commit of a member of {@link #FULL_CAPACITY}. */
    private static final double UPLOAD_DELAY_SECONDS = 0.1;

    private final Shape shape;
    private final Random random;
    private final Map<Long, Node> nodes = new TreeMap<>();
    private final List<Container> containers = new ArrayList<>();
    private final Map<Long, Member> registrations = new HashMap<>();
    private final TreeMap<Long, Double> bytesByDelayMillis = new TreeMap<>();
    private Controller controller = new Controller(1);
    private Assignment assignment = ClusterView.createEmpty(CONTAINER_COUNT).assignment();
    private double demandFactor;
    private double moveCostFactor = 1;
    private long nowNanos;
    private int failoverCount;
    private int handoffCount;

    /**
     * The size and the irregularity of a cluster.
     *
     * @param zipfExponent of 40,000 segments that are hashed to the containers; 0 for demands within 40% of their mean
     * @param uploadShare the part of a container's demand that is uploaded at its checkpoints, after the commit
     * @param capacityDeviation the standard deviation of the logarithm of a capacity, which changes within seconds
     */
    record Shape(int memberCount, double zipfExponent, double uploadShare, double capacityDeviation) {
        static final Shape REGULAR = new Shape(MEMBER_COUNT, 0, 0, 0);

        /** About four containers for each member, of which the largest has a member's mean load. */
        static final Shape FLEET = new Shape(60, 0.7, 0.55, 0.2);
    }

    private static final class Node {
        final CommitMeter meter = new CommitMeter(0);

        /** A slow transfer probe takes four samples of 2 s. */
        final Queue<Long> probeMillis = EvictingQueue.create(40);

        double capacity = FULL_CAPACITY;
        Duration schedulingDelay = Duration.ZERO;
        double capacityNoise;
        double pendingUploadBytes;
        double addedSecondsAtMeanLoad;
        PeerHealth health = PeerHealth.Missing.UNKNOWN;
    }

    private static final class Container {
        double demand;
        double queuedBytes;
        double liveLogBytes;
        double load;
        long servingMember;
        long openingMember;
        long epoch;
        int remainingSteps;
    }

    FluidCluster(long seed) {
        this(seed, Shape.REGULAR);
    }

    FluidCluster(long seed, Shape shape) {
        this.shape = shape;
        random = new Random(seed);
        for (long member = 1; member <= shape.memberCount(); member++) {
            nodes.put(member, new Node());
            registrations.put(
                    member,
                    Member.newBuilder()
                            .setIncarnation(member)
                            .setNodeId("node-" + member)
                            .build());
        }
        for (int index = 0; index < CONTAINER_COUNT; index++) {
            containers.add(new Container());
        }
        distributeDemand(MEAN_LOAD * shape.memberCount());
        runForSeconds(10);
        demandFactor = 1;
        runForSeconds(60);
        clearStatistics();
    }

    private void distributeDemand(double totalDemand) {
        if (shape.zipfExponent() == 0) {
            containers.forEach(
                    container -> container.demand = totalDemand / CONTAINER_COUNT * random.nextDouble(0.6, 1.4));
            return;
        }
        double[] shares = IntStream.rangeClosed(1, 40_000)
                .mapToDouble(rank -> Math.pow(rank, -shape.zipfExponent()))
                .toArray();
        double totalShare = Arrays.stream(shares).sum();
        for (double share : shares) {
            containers.get(random.nextInt(CONTAINER_COUNT)).demand += totalDemand * share / totalShare;
        }
    }

    void setCapacity(long member, double bytesPerSecond) {
        nodes.get(member).capacity = bytesPerSecond;
    }

    /** Delays the commits of {@code member} in proportion to its load, as a shortage of CPU time does. */
    void setAddedDelay(long member, double secondsAtMeanLoad) {
        nodes.get(member).addedSecondsAtMeanLoad = secondsAtMeanLoad;
    }

    /** Delays the timers of {@code member} at any load, as CPU steal does. */
    void setSchedulingDelay(long member, Duration delay) {
        nodes.get(member).schedulingDelay = delay;
    }

    int getHandoffCount() {
        return handoffCount;
    }

    void setMoveCostFactor(double factor) {
        moveCostFactor = factor;
    }

    void setDemandFactor(double factor) {
        demandFactor = factor;
    }

    void silenceMember(long member) {
        nodes.get(member).capacity = 0;
        nodes.get(member).health = PeerHealth.Missing.SILENT;
    }

    void replaceController(long member) {
        controller = new Controller(member);
    }

    void clearStatistics() {
        bytesByDelayMillis.clear();
        failoverCount = 0;
        handoffCount = 0;
    }

    int getFailoverCount() {
        return failoverCount;
    }

    Assignment getAssignment() {
        return assignment;
    }

    /** Returns the demand of the containers of {@code member}, as a multiple of the mean. */
    double getRelativeLoad(long member) {
        return containers.stream()
                        .filter(container -> container.servingMember == member)
                        .mapToDouble(container -> container.demand)
                        .sum()
                / MEAN_LOAD;
    }

    /** Returns the {@code quantile} of the delays of the served bytes. */
    long getDelayMillis(double quantile) {
        double remainingBytes = (1 - quantile)
                * bytesByDelayMillis.values().stream()
                        .mapToDouble(bytes -> bytes)
                        .sum();
        for (Map.Entry<Long, Double> entry : bytesByDelayMillis.descendingMap().entrySet()) {
            remainingBytes -= entry.getValue();
            if (remainingBytes <= 0) {
                return entry.getKey();
            }
        }
        return 0;
    }

    void runForSeconds(int seconds) {
        for (long step = Math.round(seconds / STEP_SECONDS); step > 0; step--) {
            nowNanos += ClusterAgent.TICK_INTERVAL.toNanos();
            for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
                followAssignment(containers.get(containerId), assignment.getContainers(containerId));
            }
            nodes.forEach(this::serveQueues);
            var cluster = new Observation(
                    controller.getSelf(),
                    new ClusterView(assignment, 0, registrations),
                    member -> nodes.containsKey(member) ? nodes.get(member).health : PeerHealth.Missing.UNKNOWN,
                    nowNanos);
            controller.observeCluster(cluster, nodes.keySet());
            assignment = controller.planAssignment(cluster).orElse(assignment);
        }
    }

    private void followAssignment(Container container, ContainerEntry entry) {
        container.queuedBytes += demandFactor * container.demand * STEP_SECONDS;
        long member = entry.getTarget() == 0 ? entry.getOwner() : entry.getTarget();
        if (member != container.servingMember && member != container.openingMember) {
            double delaySeconds = computeQueueSeconds(container);
            failoverCount += entry.getTarget() == 0 ? 1 : 0;
            handoffCount += entry.getTarget() == 0 ? 0 : 1;
            container.remainingSteps = entry.getTarget() == 0
                    ? TAKEOVER_STEPS
                    : (int) (Math.min(delaySeconds, HANDOFF_TIMEOUT_SECONDS) / STEP_SECONDS)
                            + (delaySeconds > HANDOFF_TIMEOUT_SECONDS ? TAKEOVER_STEPS : 1);
            if (nodes.containsKey(container.servingMember)) {
                // The owner abandons its uploads, and the next one repeats them.
                Node owner = nodes.get(container.servingMember);
                double abandonedBytes = owner.pendingUploadBytes
                        * container.demand
                        / MEAN_LOAD
                        / getRelativeLoad(container.servingMember);
                owner.pendingUploadBytes -= abandonedBytes;
                container.liveLogBytes += abandonedBytes;
            }
            container.servingMember = 0;
            container.openingMember = member;
        } else if (--container.remainingSteps <= 0 && container.openingMember != 0) {
            container.servingMember = container.openingMember;
            container.openingMember = 0;
            container.epoch = Math.max(container.epoch, entry.getEpoch()) + 1;
        }
    }

    private double computeQueueSeconds(Container container) {
        return Math.max(0, container.queuedBytes / Math.max(1, demandFactor * container.demand) - STEP_SECONDS);
    }

    private void serveQueues(long member, Node node) {
        if (node.health.isSilent()) {
            return;
        }
        double queuedBytes = containers.stream()
                .filter(container -> container.servingMember == member)
                .mapToDouble(container -> container.queuedBytes)
                .sum();
        double moveCost = containers.stream()
                .filter(container -> container.servingMember == member && container.remainingSteps > -CATCH_UP_STEPS)
                .mapToDouble(container -> moveCostFactor * demandFactor * container.demand)
                .sum();
        node.capacityNoise = 0.95 * node.capacityNoise + 0.31 * shape.capacityDeviation() * random.nextGaussian();
        double currentCapacity = node.capacity * Math.exp(node.capacityNoise);
        double capacity = Math.max(currentCapacity / 4, currentCapacity - moveCost);
        double commitShare = 1 - shape.uploadShare();
        double uploadedBytes = Math.min(
                node.pendingUploadBytes,
                Math.max(
                        MAX_UPLOAD_SHARE * capacity * STEP_SECONDS,
                        capacity * STEP_SECONDS - commitShare * queuedBytes));
        node.pendingUploadBytes -= uploadedBytes;
        double uploadDelaySeconds = uploadedBytes > 0 ? UPLOAD_DELAY_SECONDS * FULL_CAPACITY / currentCapacity : 0;
        capacity = (capacity - uploadedBytes / STEP_SECONDS) / commitShare;
        double servedFraction = Math.min(1, capacity * STEP_SECONDS / Math.max(1, queuedBytes));
        double demand = containers.stream()
                .filter(container -> container.servingMember == member)
                .mapToDouble(container -> demandFactor * container.demand)
                .sum();
        double queueSeconds = (1 - servedFraction) * queuedBytes / Math.max(demand, capacity);
        double commitSeconds = COMMIT_SECONDS + uploadDelaySeconds + node.addedSecondsAtMeanLoad * demand / MEAN_LOAD;
        long nodeDelayMillis = Math.round(1000 * (commitSeconds + queueSeconds));
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder();
        List<CommitMeter.Sample> samples = new ArrayList<>();
        for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
            Container container = containers.get(containerId);
            if (container.servingMember != member) {
                continue;
            }
            double servedBytes = servedFraction * container.queuedBytes;
            long delayMillis = Math.round(1000 * (commitSeconds + computeQueueSeconds(container)));
            bytesByDelayMillis.merge(delayMillis / 20 * 20, servedBytes, Double::sum);
            container.queuedBytes -= servedBytes;
            container.liveLogBytes += shape.uploadShare() * servedBytes;
            if (container.remainingSteps == 0
                    || (nowNanos / ClusterAgent.TICK_INTERVAL.toNanos() + 37L * containerId) % CHECKPOINT_STEPS == 0) {
                node.pendingUploadBytes += container.liveLogBytes;
                container.liveLogBytes = 0;
            }
            container.load += (servedBytes / STEP_SECONDS - container.load) * STEP_SECONDS / 10;
            if (servedBytes > 0) {
                samples.add(
                        new CommitMeter.Sample(nodeDelayMillis, (long) servedBytes, true, -container.remainingSteps));
                heartbeat.setMaxAppendLatencyMillis(Math.max(heartbeat.getMaxAppendLatencyMillis(), delayMillis));
            }
            heartbeat
                    .addContainersBuilder()
                    .setContainerId(containerId)
                    .setState(HostedContainer.State.SERVING)
                    .setLoadBytesPerSecond((long) container.load)
                    .getPositionBuilder()
                    .setEpoch(container.epoch);
        }
        node.meter.recordTick(samples, node.schedulingDelay, nowNanos);
        node.probeMillis.add(nodeDelayMillis);
        heartbeat
                .addProbesBuilder()
                .setKind(ProbeResult.Kind.CHUNK_STORE)
                .setSustainedMillis(Collections.min(node.probeMillis))
                .setPeakMillis(nodeDelayMillis);
        heartbeat.setCommits(node.meter.summarizeTicks());
        node.health = new PeerHealth.Alive(heartbeat.build());
    }
}
