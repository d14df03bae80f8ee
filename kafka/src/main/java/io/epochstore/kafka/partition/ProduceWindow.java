package io.epochstore.kafka.partition;

import io.epochstore.core.api.Container;
import io.epochstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The unanswered produce requests of one connection. When they fill the client's window, it {@linkplain Container#expediteCommit expedites}
 * their commits, since the client can add nothing to a log chunk that waits for its tick. Thread-safe.
 */
public final class ProduceWindow {
    /** The default of the Java client, and the maximum of every idempotent producer. */
    private static final int DEFAULT_WINDOW_SIZE = 5;

    /** {@code partitions} is emptied when their commits have been expedited. */
    private record PendingProduce(CompletableFuture<?> completion, List<Partition> partitions) {}

    private final Deque<PendingProduce> requests = new ArrayDeque<>();
    private List<Partition> openPartitions = new ArrayList<>();

    /** A client that has exceeded the default is not limited by it. */
    private int windowSize = DEFAULT_WINDOW_SIZE;

    /** Adds a batch to the request that the next {@link #addRequest} ends. */
    public synchronized void addBatch(Partition partition) {
        openPartitions.add(partition);
    }

    /** Call it after the request's batches are queued. Its response is not sent before {@code completion} is done. */
    public void addRequest(CompletableFuture<?> completion) {
        List<Partition> blocking = takeBlockingPartitions(completion);
        Futures.addListener(completion, this::removeAnsweredRequests);
        if (!blocking.isEmpty()) {
            // The partitions of one container must all reach it first, or they would be split over two log chunks.
            Futures.addListener(
                    CompletableFuture.allOf(blocking.stream()
                            .map(partition -> partition.getWriter().prepareExpeditedCommit())
                            .toArray(CompletableFuture<?>[]::new)),
                    () -> blocking.stream()
                            .map(Partition::getContainer)
                            .distinct()
                            .forEach(Container::expediteCommit));
        }
    }

    private synchronized List<Partition> takeBlockingPartitions(CompletableFuture<?> completion) {
        requests.addLast(new PendingProduce(completion, openPartitions));
        openPartitions = new ArrayList<>();
        removeAnsweredRequests();
        if (requests.size() < windowSize) {
            return List.of();
        }
        windowSize = requests.size();
        List<Partition> blocking = requests.stream()
                .filter(request -> !request.completion().isDone())
                .flatMap(request -> request.partitions().stream())
                .distinct()
                .toList();
        requests.forEach(request -> request.partitions().clear());
        return blocking;
    }

    /** Responses are sent in order, so a completed request still occupies the window behind an incomplete one. */
    private synchronized void removeAnsweredRequests() {
        while (!requests.isEmpty() && requests.getFirst().completion().isDone()) {
            requests.removeFirst();
        }
    }
}
