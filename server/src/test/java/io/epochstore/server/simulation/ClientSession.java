package io.epochstore.server.simulation;

import com.google.protobuf.ByteString;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.Subscription;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.simulation.History.Call;
import io.epochstore.server.simulation.History.Delivery;
import io.epochstore.server.simulation.History.Read;
import io.epochstore.server.simulation.History.Tail;
import io.epochstore.simulator.RandomChoices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The life of one client: concurrent writers, reads and subscriptions, and then a close that may race with them. */
final class ClientSession {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final Workload workload;
    private final History history;
    private final Endpoint endpoint;
    private final Scheduler scheduler;
    private final RandomChoices choices;
    private final EpochstoreClient client;
    private final List<CompletableFuture<?>> subscriptions = new ArrayList<>();
    private boolean closed;

    /** The checked exception that a listener throws. */
    static final class ListenerException extends Exception {}

    ClientSession(Workload workload, History history, Endpoint endpoint, EpochstoreClient client) {
        this.workload = workload;
        this.history = history;
        this.endpoint = endpoint;
        this.scheduler = endpoint.getScheduler();
        this.choices = new RandomChoices(endpoint.getEnvironment().random());
        this.client = client;
    }

    /** Blocks until the client is closed. A client that lasts to the end of the run first awaits its subscriptions. */
    void runSession() {
        boolean closesEarly = choices.drawOneIn(3);
        for (int count = choices.random().nextInt(2, 6); count > 0; count--) {
            repeatTask("writer", 10, 500, () -> new WriterScenario(workload, history, endpoint, client).runScenario());
        }
        repeatTask("reader", 100, 3000, () -> startRead(workload.drawSegmentId()));
        repeatTask("subscriber", 2000, 10_000, () -> startSubscription(closesEarly));
        repeatTask("segment lifecycle", 1000, 10_000, this::runSegmentLifecycle);
        if (closesEarly) {
            scheduler.sleep(choices.drawDuration(1000, 30_000));
        } else {
            if (choices.drawOneIn(2)) {
                var scenario = new PrefixScenario(history, endpoint, client, workload.getSegmentIds());
                subscriptions.add(scheduler.forkAction("prefix consumer", scenario::runSubscriptions));
            }
            while (!workload.isStopping()) {
                scheduler.sleep(POLL_INTERVAL);
            }
            subscriptions.forEach(scheduler::awaitCompletion);
        }
        client.close();
        closed = true;
    }

    void startReads(List<Long> segmentIds) {
        scheduler.start("reader", () -> segmentIds.forEach(this::startRead));
    }

    private void repeatTask(String name, int minPauseMillis, int maxPauseMillis, Runnable step) {
        workload.startLoadTask(endpoint, name, () -> {
            while (!closed && !workload.isStopping()) {
                step.run();
                scheduler.sleep(choices.drawDuration(minPauseMillis, maxPauseMillis));
            }
        });
    }

    /** Creates, seals and deletes a segment. No retry may be refused because its earlier attempt was applied. */
    private void runSegmentLifecycle() {
        String name = "temporary-" + choices.random().nextLong();
        SegmentInfo created = awaitRequest("creation of " + name, client.createSegment(name)).result;
        if (created != null) {
            awaitRequest("seal of " + name, client.sealSegment(created.segmentId()));
            awaitRequest("deletion of " + name, client.deleteSegment(created.segmentId()));
        }
    }

    private <T> Call<T> awaitRequest(String description, CompletableFuture<T> request) {
        Call<T> call = history.recordCall(Call.Kind.REQUEST, description, request);
        scheduler.awaitCompletion(request);
        return call;
    }

    private void startRead(long segmentId) {
        long minLength = workload.getAcknowledgedLength(segmentId);
        long offset = drawOffset(segmentId);
        int maxLength = choices.drawMagnitude(1, 100_000);
        CompletableFuture<ByteString> data = client.read(segmentId, offset, maxLength);
        if (choices.drawOneIn(10)) {
            data.cancel(true);
        } else {
            Call<ByteString> call = history.recordCall(Call.Kind.REQUEST, "read of segment " + segmentId, data);
            history.addEvent(new Read(segmentId, offset, maxLength, minLength, call));
        }
    }

    private void startSubscription(boolean clientClosesEarly) {
        long segmentId = workload.drawSegmentId();
        long offset = drawOffset(segmentId);
        int failingDeliveryCount = choices.drawOneIn(3) ? choices.drawMagnitude(1, 20) : Integer.MAX_VALUE;
        List<Delivery> deliveries = new ArrayList<>();
        Subscription subscription = client.subscribe(segmentId, offset, (dataOffset, data) -> {
            deliveries.add(new Delivery(dataOffset, data));
            if (deliveries.size() == failingDeliveryCount) {
                ClientSession.<RuntimeException>throwUnchecked(new ListenerException());
            }
        });
        boolean closes = choices.drawOneIn(2);
        if (closes) {
            scheduler.newSerialExecutor().schedule(choices.drawDuration(1, 20_000), subscription::close);
        }
        CompletableFuture<Long> completion = subscription.getCompletion();
        subscriptions.add(completion);
        Call<Long> call =
                history.recordCall(Call.Kind.SUBSCRIPTION, "subscription to segment " + segmentId, completion);
        history.addEvent(
                new Tail(segmentId, offset, closes || clientClosesEarly, failingDeliveryCount, deliveries, call));
    }

    private long drawOffset(long segmentId) {
        return Math.max(0, workload.getAcknowledgedLength(segmentId) + 1 - choices.drawMagnitude(1, 100_000));
    }

    /** Throws a checked exception that no signature declares, as Kotlin and Lombok code can. */
    @SuppressWarnings("unchecked")
    private static <E extends Throwable> void throwUnchecked(Throwable exception) throws E {
        throw (E) exception;
    }
}
