package io.epochstore.core.simulation;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.simulation.History.Absent;
import io.epochstore.core.simulation.History.Created;
import io.epochstore.core.simulation.History.DeleteRequested;
import io.epochstore.core.simulation.History.RetentionRequested;
import io.epochstore.core.simulation.History.RetentionSet;
import io.epochstore.core.simulation.History.TruncateRequested;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Concurrent clients that use every operation of the container on a few segments whose names are reused. */
final class Workload {
    private static final List<String> SEGMENT_NAMES = List.of("a", "b", "b/1", "b/2", "c");
    private static final int WRITER_COUNT = 5;
    private static final int OTHER_CLIENT_COUNT = 3;
    private static final int RUNS_PER_PAUSE_CLIENT = 4;
    private static final int RUNS_PER_WIDE_BATCH = 5;
    private static final int CONTAINERS_PER_PREFIX_CLIENT = 2;
    private static final int RUNS_PER_ATTRIBUTE_CLIENT = 3;

    private final RunContext run;
    private final Simulation simulation;
    private final Scheduler scheduler;
    private final RequestRouter router;
    private final History history;
    private final RandomChoices choices;
    private final ReadRequests reads;
    private final ProtectionClient protection;
    private final Map<String, Long> segmentIdsByName = new TreeMap<>();
    private final List<CompletableFuture<Void>> clients = new ArrayList<>();
    private final List<PrefixClient> prefixClients = new ArrayList<>();
    private boolean stopped;

    Workload(RunContext run, RequestRouter router) {
        this.run = run;
        this.router = router;
        simulation = run.simulation();
        scheduler = run.scheduler();
        history = run.history();
        choices = run.choices();
        reads = new ReadRequests(history, choices);
        protection = new ProtectionClient(run, router);
    }

    void startClients() {
        IntStream.range(0, WRITER_COUNT).forEach(_ -> clients.add(scheduler.forkAction("writer", this::runWriters)));
        IntStream.range(0, OTHER_CLIENT_COUNT)
                .forEach(_ -> clients.add(scheduler.forkAction("client", this::runOtherRequests)));
        if (choices.drawOneIn(RUNS_PER_PAUSE_CLIENT)) {
            clients.add(scheduler.forkAction("pause", this::runPauses));
        }
        if (protection.isEnabled()) {
            clients.add(scheduler.forkAction("holds", this::runHolds));
        }
        if (choices.drawOneIn(RUNS_PER_ATTRIBUTE_CLIENT)) {
            clients.add(scheduler.forkAction("attributes", this::runAttributeClients));
        }
        if (choices.drawOneIn(RUNS_PER_WIDE_BATCH)) {
            clients.add(scheduler.forkAction("wide-batch", this::runWideBatches));
        }
        for (int containerId : run.cluster().getContainerIds()) {
            if (choices.drawOneIn(CONTAINERS_PER_PREFIX_CLIENT)) {
                var client = new PrefixClient(run, containerId);
                prefixClients.add(client);
                clients.add(scheduler.forkAction("prefix", () -> client.runSessions(router, () -> !stopped)));
            }
        }
    }

    /** Lets the prefix consumer of the container of {@code context}, if any, receive the rest of {@code segments}. */
    void drainPrefix(RequestContext context, List<SegmentInfo> segments) {
        prefixClients.stream()
                .filter(client -> client.getContainerId()
                        == context.getContainer().getStatus().containerId())
                .forEach(client -> client.drainSegments(context, segments));
    }

    /** Returns a future that completes when every writer knows the outcome of all its appends. */
    CompletableFuture<Void> stopClients() {
        stopped = true;
        return CompletableFuture.allOf(clients.toArray(CompletableFuture<?>[]::new));
    }

    private void runWriters() {
        while (!stopped) {
            long endMillis = simulation.getTimeMillis() + choices.drawMagnitude(1000, 30_000);
            drawSegmentId()
                    .ifPresent(segmentId -> new WriterClient(run, router, segmentId)
                            .runAppends(() -> !stopped && simulation.getTimeMillis() < endMillis));
            scheduler.sleep(choices.drawDuration(50, 500));
        }
    }

    private void runAttributeClients() {
        while (!stopped) {
            drawSegmentId()
                    .ifPresent(segmentId -> new AttributeClient(run, router, segmentId).runAppends(() -> !stopped));
            scheduler.sleep(choices.drawDuration(50, 500));
        }
    }

    /** Appends to so many segments at once that their packs have several pages, and then uses those segments. */
    private void runWideBatches() {
        List<String> names = IntStream.range(0, choices.drawMagnitude(20, 50))
                .mapToObj(index -> "wide/" + index)
                .toList();
        while (!segmentIdsByName.keySet().containsAll(names)) {
            if (stopped) {
                return;
            }
            for (String name : names) {
                if (!segmentIdsByName.containsKey(name)) {
                    var _ = router.sendAction(0, "create", context -> createSegment(context, name, 1));
                }
            }
            scheduler.sleep(choices.drawDuration(1000, 4000));
        }
        List<Long> segmentIds = names.stream().map(segmentIdsByName::get).toList();
        for (long sequence = 1; sequence <= 3 && !stopped; sequence++) {
            new WideBatchClient(run, router).appendToAll(segmentIds, sequence);
            for (int count = 0; count < 20 && !stopped; count++) {
                sendSegmentRequest(choices.drawElement(segmentIds));
            }
        }
    }

    private void runHolds() {
        while (!stopped) {
            scheduler.sleep(choices.drawDuration(500, 10_000));
            protection.runHold();
        }
    }

    /** Later reads the bytes from {@code offset} on, which were retained at {@code retainedMillis} and are now removed. */
    private void startRecovery(long segmentId, long offset, long retainedMillis) {
        if (protection.isEnabled() && !stopped) {
            clients.add(
                    scheduler.forkAction("recover", () -> protection.recoverBytes(segmentId, offset, retainedMillis)));
        }
    }

    private void runPauses() {
        while (!stopped) {
            new PauseClient(run, router).runPause();
            scheduler.sleep(choices.drawDuration(500, 4000));
        }
    }

    private void runOtherRequests() {
        while (!stopped) {
            Optional<Long> segmentId = drawSegmentId().filter(_ -> !choices.drawOneIn(4));
            if (segmentId.isPresent()) {
                sendSegmentRequest(segmentId.get());
            } else {
                sendContainerRequest(choices.drawElement(SEGMENT_NAMES));
            }
            scheduler.sleep(choices.drawDuration(20, 1000));
        }
    }

    private Optional<Long> drawSegmentId() {
        return Optional.ofNullable(segmentIdsByName.get(choices.drawElement(SEGMENT_NAMES)));
    }

    private void startAudits(int containerId) {
        if (!stopped) {
            clients.add(scheduler.forkAction("audit", () -> new AuditClient(run, router).runAudits(containerId)));
        }
    }

    private void sendContainerRequest(String name) {
        int containerId =
                SEGMENT_NAMES.indexOf(name) % run.cluster().getContainerIds().size();
        switch (choices.random().nextInt(20)) {
            case 0 ->
                sendRequest(containerId, "checkpoint", context -> context.callContainer(Container::checkpointNow));
            case 1 -> sendRequest(containerId, "compact", context -> context.callContainer(Container::compactNow));
            case 2 -> sendRequest(containerId, "collect", context -> context.callContainer(Container::collectNow));
            case 3 -> startAudits(containerId);
            case 4, 5 ->
                sendRequest(
                        containerId,
                        "list",
                        context -> context.callContainer(container -> container.listSegments(name, "", 2))
                                .forEach(info -> registerSegment(context, info)));
            case 6, 7, 8 ->
                sendRequest(
                        containerId,
                        "resolve",
                        context -> registerSegment(
                                context, context.callContainer(container -> container.getSegmentInfo(name))));
            default ->
                sendRequest(
                        containerId,
                        "create",
                        context -> createSegment(context, name, choices.drawElement(List.of(0L, 1L, 2L))));
        }
    }

    private void createSegment(RequestContext context, String name, long creationToken) {
        SegmentInfo info = context.callContainer(
                container -> container.createSegment(name, RetentionPolicy.KEEP_ALL, creationToken));
        history.addEvent(new Created(info, creationToken, context.finishSpan()));
        if (creationToken == 0) {
            registerSegment(context, info);
        } else {

            segmentIdsByName.put(name, info.segmentId());
        }
    }

    private void registerSegment(RequestContext context, SegmentInfo info) {
        segmentIdsByName.put(info.name(), context.recordInfo(info).segmentId());
    }

    private void sendSegmentRequest(long segmentId) {
        int containerId = SimulatedCluster.getContainerId(segmentId);
        int percentile = choices.random().nextInt(100);
        if (percentile < 50) {
            sendRequest(containerId, "read", context -> reads.readRandomRange(context, segmentId));
        } else if (percentile < 70) {
            sendRequest(containerId, "tail", context -> reads.followTail(context, segmentId));
        } else if (percentile < 85) {
            long timeMillis = simulation.getTimeMillis() - choices.drawMagnitude(100, 60_000);
            sendRequest(containerId, "find-offset", context -> reads.findOffset(context, segmentId, timeMillis));
        } else if (percentile < 92) {
            sendRequest(containerId, "truncate", context -> truncateSegment(context, segmentId));
        } else if (percentile < 96) {
            sendRequest(containerId, "set-retention", context -> setRetention(context, segmentId));
        } else if (percentile < 97) {
            sendRequest(
                    containerId,
                    "seal",
                    context -> context.recordInfo(
                            context.callSegment(segmentId, container -> container.sealSegment(segmentId))));
        } else {
            sendRequest(containerId, "delete", context -> {
                history.addEvent(new DeleteRequested(segmentId, history.advanceTick()));
                SegmentInfo last = context.recordInfo(
                        context.callSegment(segmentId, container -> container.deleteSegment(segmentId)));
                History.Span span = context.finishSpan();
                history.addEvent(new Absent(segmentId, span));
                if (last.startOffset() < last.length()) {
                    startRecovery(segmentId, last.startOffset(), span.startMillis());
                }
            });
        }
    }

    private void truncateSegment(RequestContext context, long segmentId) {
        long startMillis = simulation.getTimeMillis();
        SegmentInfo previous = context.readSegmentInfo(segmentId);
        long offset = reads.drawRetainedOffset(previous);
        history.addEvent(new TruncateRequested(segmentId, offset, history.advanceTick()));
        SegmentInfo next = context.recordInfo(
                context.callSegment(segmentId, container -> container.truncateSegment(segmentId, offset)));
        // A policy may have removed the bytes first, without a grace period.
        if (offset > previous.startOffset()
                && history.getEvents(RetentionRequested.class).stream()
                        .noneMatch(request -> request.segmentId() == next.segmentId())) {
            startRecovery(segmentId, previous.startOffset(), startMillis);
        }
    }

    private void setRetention(RequestContext context, long segmentId) {
        var policy = new RetentionPolicy(
                choices.drawOneIn(2) ? 0 : choices.drawMagnitude(1000, 60_000),
                choices.drawOneIn(2) ? 0 : choices.drawMagnitude(100, 10_000));
        var request = new RetentionRequested(segmentId, policy, history.advanceTick());
        history.addEvent(request);
        SegmentInfo info = context.recordInfo(
                context.callSegment(segmentId, container -> container.setRetention(segmentId, policy)));
        history.addEvent(new RetentionSet(request, info.startOffset(), context.finishSpan()));
    }

    /** Waits only briefly, so that long requests overlap with later ones. */
    private void sendRequest(int containerId, String name, Consumer<RequestContext> handler) {
        scheduler.awaitCompletion(router.sendAction(containerId, name, handler), Duration.ofMillis(500));
    }
}
