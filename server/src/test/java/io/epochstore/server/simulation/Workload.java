package io.epochstore.server.simulation;

import com.google.common.collect.Lists;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentWriter;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.simulation.History.Call;
import io.epochstore.server.simulation.History.Drain;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** The client processes of one run, with their segments, and an operator who moves containers and drains nodes. */
final class Workload {
    /** Moves a writer to a bulk connection. */
    private static final int BULK_PAYLOAD_BYTES = 2 << 20;

    private final SimulatedCluster cluster;
    private final History history;
    private final RandomChoices choices;
    private final List<Endpoint> endpoints;
    private final List<Long> segmentIds = new ArrayList<>();
    private final Set<Long> excludedSegmentIds = new HashSet<>();
    private final Map<Long, Long> acknowledgedLengths = new HashMap<>();
    private final List<CompletableFuture<Void>> loadTasks = new ArrayList<>();
    private final Map<String, ClientSession> sessionsByHost = new TreeMap<>();
    private final Endpoint operatorEndpoint;
    private final CompletableFuture<EpochstoreClient> operator;
    private int remainingBulkPayloadCount;
    private int nextPayloadId;
    private boolean stopping;

    Workload(Simulation simulation, SimulatedCluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
        this.choices = new RandomChoices(simulation.newRandom());
        this.endpoints = IntStream.range(0, choices.random().nextInt(1, 4))
                .mapToObj(index -> "client-" + index)
                .map(host -> new Endpoint(host, simulation.startProcess(host)))
                .toList();
        this.operatorEndpoint = new Endpoint("operator", simulation.startProcess("operator"));
        this.operator = connectClient(operatorEndpoint);
    }

    List<Endpoint> getClientEndpoints() {
        return endpoints;
    }

    Endpoint getOperatorEndpoint() {
        return operatorEndpoint;
    }

    List<String> getClientHosts() {
        return endpoints.stream().map(Endpoint::host).toList();
    }

    CompletableFuture<Void> createSegments() {
        int segmentCount = choices.drawMagnitude(1, 2 * cluster.getRecord().containerCount());
        return startTask(operatorEndpoint, "creation of the segments", () -> {
            Scheduler scheduler = operatorEndpoint.getScheduler();
            EpochstoreClient client = scheduler.await(operator);
            for (int index = 0; index < segmentCount; index++) {
                segmentIds.add(scheduler
                        .await(client.createSegment("segment-" + index))
                        .segmentId());
            }
        });
    }

    /** Runs one {@link ClientSession} after another in each client process, until {@link #stopClients}. */
    void startClients(Duration requestTimeout) {
        history.setRequestTimeout(requestTimeout);
        for (Endpoint endpoint : endpoints) {
            var _ = startTask(endpoint, "client process", () -> {
                while (!stopping) {
                    ClientConfig config = createConfig()
                            .setRequestTimeout(requestTimeout)
                            .setAppendBufferBytes(choices.drawMagnitude(20_000, 100 << 20))
                            .setSubscriptionWindowBytes(choices.drawMagnitude(4000, 8 << 20))
                            .setLinger(choices.drawDuration(1, 10));
                    CompletableFuture<EpochstoreClient> client = connectClient(endpoint, config);
                    history.recordCall(Call.Kind.CONNECT, "connection", client);
                    endpoint.getScheduler().awaitCompletion(client);
                    if (!client.isCompletedExceptionally()) {
                        var session = new ClientSession(this, history, endpoint, client.resultNow());
                        sessionsByHost.put(endpoint.host(), session);
                        session.runSession();
                    }
                }
            });
        }
        if (choices.drawOneIn(2)) {
            var _ = startTask(operatorEndpoint, "mover", this::moveContainers);
        }
    }

    void stopClients() {
        stopping = true;
    }

    boolean isStopping() {
        return stopping;
    }

    /** Seals every segment, which ends its subscriptions, and records its content. */
    CompletableFuture<Void> sealAndReadSegments() {
        return startTask(operatorEndpoint, "final read", () -> {
            Scheduler scheduler = operatorEndpoint.getScheduler();
            EpochstoreClient client = operator.resultNow();
            for (long segmentId : segmentIds) {
                scheduler.await(client.sealSegment(segmentId));
                if (!excludedSegmentIds.contains(segmentId)) {
                    history.setFinalContent(segmentId, scheduler.await(client.read(segmentId, 0, Integer.MAX_VALUE)));
                }
            }
        });
    }

    /** Looks up the first segment, for which its container needs a serving owner. */
    CompletableFuture<Void> lookUpFirstSegment() {
        return startTask(
                operatorEndpoint,
                "lookup",
                () -> operatorEndpoint.getScheduler().await(operator.resultNow().getSegmentInfo(getFirstSegmentId())));
    }

    /** Runs {@code task} in the operator's process, with its client. */
    CompletableFuture<Void> startOperatorTask(BiConsumer<EpochstoreClient, Scheduler> task) {
        return startTask(
                operatorEndpoint, "script", () -> task.accept(operator.resultNow(), operatorEndpoint.getScheduler()));
    }

    /** Opens a writer of the first segment for a task of {@link #startOperatorTask}. Blocks. */
    RecordingWriter openFirstSegmentWriter() {
        SegmentWriter writer =
                operatorEndpoint.getScheduler().await(operator.resultNow().openWriter(getFirstSegmentId()));
        return new RecordingWriter(this, history, writer);
    }

    /** Omits a segment from the final read, because its script lets bytes expire and checks that itself. */
    void excludeFromFinalRead(long segmentId) {
        excludedSegmentIds.add(segmentId);
    }

    List<Long> getSegmentIds() {
        return List.copyOf(segmentIds);
    }

    long getFirstSegmentId() {
        return segmentIds.getFirst();
    }

    void readAllSegments() {
        sessionsByHost.values().forEach(session -> session.startReads(segmentIds));
    }

    void moveContainer(int containerId, String nodeId) {
        history.recordCall(
                Call.Kind.ADMINISTRATIVE,
                "move of container " + containerId + " to " + nodeId,
                operator.resultNow().getAdmin().moveContainer(containerId, nodeId));
    }

    void drainNode(String nodeId) {
        CompletableFuture<Void> drain = operator.resultNow().getAdmin().drainNode(nodeId);
        history.recordCall(Call.Kind.ADMINISTRATIVE, "drain of " + nodeId, drain);
        Futures.addCallback(
                drain,
                _ -> history.addEvent(new Drain(nodeId, cluster.getAssignments().countContainers(nodeId))),
                _ -> {});
    }

    /** Starts a task that must end before the segments are sealed. */
    void startLoadTask(Endpoint endpoint, String name, Runnable task) {
        loadTasks.add(startTask(endpoint, name, task));
    }

    boolean haveLoadTasksEnded() {
        return loadTasks.stream().allMatch(CompletableFuture::isDone);
    }

    private CompletableFuture<Void> startTask(Endpoint endpoint, String name, Runnable task) {
        CompletableFuture<Void> completion = endpoint.getScheduler().forkAction(name, task);
        history.recordCall(Call.Kind.TASK, name, completion);
        return completion;
    }

    long drawSegmentId() {
        return choices.drawElement(segmentIds);
    }

    int allocatePayloadId() {
        return nextPayloadId++;
    }

    /** Makes some of the next payloads so large that their writers move to bulk connections. */
    void requestBulkPayloads() {
        remainingBulkPayloadCount = 2;
    }

    int drawPayloadLength() {
        if (remainingBulkPayloadCount > 0 && choices.drawOneIn(2)) {
            remainingBulkPayloadCount--;
            return BULK_PAYLOAD_BYTES;
        }
        return choices.drawMagnitude(Payload.HEADER_BYTES, 2000);
    }

    void recordAcknowledgedLength(long segmentId, long length) {
        acknowledgedLengths.merge(segmentId, length, Math::max);
    }

    /** Returns the end of the last append to a segment that any client has seen acknowledged. */
    long getAcknowledgedLength(long segmentId) {
        return acknowledgedLengths.getOrDefault(segmentId, 0L);
    }

    private void moveContainers() {
        while (!stopping) {
            String target = choices.drawElement(cluster.getNodeHosts());
            moveContainer(choices.random().nextInt(cluster.getRecord().containerCount()), target);
            operatorEndpoint.getScheduler().sleep(choices.drawDuration(500, 10_000));
        }
    }

    private ClientConfig createConfig() {
        return new ClientConfig(Lists.transform(cluster.getNodeHosts(), SimulatedCluster::getAddress));
    }

    CompletableFuture<EpochstoreClient> connectClient(Endpoint endpoint) {
        return connectClient(endpoint, createConfig());
    }

    private CompletableFuture<EpochstoreClient> connectClient(Endpoint endpoint, ClientConfig config) {
        return EpochstoreClient.connectAsync(config, new SimulatedTransport(cluster, endpoint));
    }
}
