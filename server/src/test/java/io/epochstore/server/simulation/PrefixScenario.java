package io.epochstore.server.simulation;

import com.google.protobuf.ByteString;
import io.epochstore.client.DeliveryError;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.PrefixListener;
import io.epochstore.client.PrefixPosition;
import io.epochstore.client.PrefixSegment;
import io.epochstore.client.PrefixSubscription;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.simulation.History.Call;
import io.epochstore.server.simulation.History.Delivery;
import io.epochstore.server.simulation.History.Tail;
import io.epochstore.simulator.RandomChoices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Follows the workload's segments through a series of prefix subscriptions, each of which starts from the stored position of the
 * previous one. The series counts as one {@link Tail} of each segment.
 */
final class PrefixScenario implements PrefixListener {
    private final Map<Long, List<Delivery>> deliveries = new TreeMap<>();
    private final Map<Long, CompletableFuture<Long>> completions = new TreeMap<>();
    private final Set<Long> discoveredIds = new HashSet<>();
    private final EpochstoreClient client;
    private final Scheduler scheduler;
    private final RandomChoices choices;

    /** The exception with which the listener refuses an event, which the next subscription must repeat. */
    private static final class RefusedEventException extends RuntimeException {}

    PrefixScenario(History history, Endpoint endpoint, EpochstoreClient client, List<Long> segmentIds) {
        this.client = client;
        scheduler = endpoint.getScheduler();
        choices = new RandomChoices(endpoint.getEnvironment().random());
        for (long segmentId : segmentIds) {
            deliveries.put(segmentId, new ArrayList<>());
            completions.put(segmentId, new CompletableFuture<>());
            Call<Long> call = history.recordCall(
                    Call.Kind.SUBSCRIPTION, "prefix subscription to segment " + segmentId, completions.get(segmentId));
            history.addEvent(
                    new Tail(segmentId, 0, /* closed= */ false, Integer.MAX_VALUE, deliveries.get(segmentId), call));
        }
    }

    /** Blocks until every segment has been delivered up to its seal. */
    void runSubscriptions() {
        CompletableFuture<Void> allSealed =
                CompletableFuture.allOf(completions.values().toArray(CompletableFuture<?>[]::new));
        byte[] stored =
                PrefixPosition.atStart("segment-", client.getContainerCount()).toByteArray();
        while (!allSealed.isDone()) {
            PrefixSubscription subscription = client.subscribePrefix(PrefixPosition.fromByteArray(stored), this);
            CompletableFuture<PrefixPosition> completion = subscription.getCompletion();
            scheduler.awaitCompletion(
                    CompletableFuture.anyOf(allSealed, completion), choices.drawDuration(500, 60_000));
            subscription.close();
            scheduler.awaitCompletion(completion);
            if (completion.isCompletedExceptionally()
                    && !(completion.exceptionNow() instanceof RefusedEventException)) {
                completions.values().forEach(segment -> segment.completeExceptionally(completion.exceptionNow()));
            }
            stored = subscription.getPosition().toByteArray();
            scheduler.sleep(choices.drawOneIn(2) ? Duration.ZERO : choices.drawDuration(1, 3000));
        }
    }

    @Override
    public void onDiscovered(PrefixSegment segment, long offset) {
        refuseSometimes();
        if (!deliveries.containsKey(segment.segmentId()) || !discoveredIds.add(segment.segmentId())) {
            throw new IllegalStateException("unexpected discovery of " + segment);
        }
    }

    @Override
    public void onData(PrefixSegment segment, long offset, ByteString data) {
        refuseSometimes();
        if (!segment.name().startsWith("segment-")) {
            throw new IllegalStateException("data of " + segment);
        }
        deliveries.get(segment.segmentId()).add(new Delivery(offset, data));
    }

    @Override
    public void onSealed(PrefixSegment segment, long length) {
        refuseSometimes();
        completions.get(segment.segmentId()).complete(length);
    }

    @Override
    public void onError(DeliveryError error) {
        throw error.cause();
    }

    private void refuseSometimes() {
        if (choices.drawOneIn(300)) {
            throw new RefusedEventException();
        }
    }
}
