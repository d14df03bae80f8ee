package io.epochstore.kafka.api;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCatalog;
import io.epochstore.kafka.wire.ProtocolViolationException;
import io.epochstore.kafka.wire.Request;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.RequestException;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Lists all topics for {@code Metadata}. Concurrent requests share one read of the catalog, and each response is admitted with its whole
 * size, so no request waits while it holds a part of one. Thread-safe.
 *
 * <p>The response has no error code for a listing, and an incomplete one would look like deletions, so a failure ends the connection.
 */
public final class TopicListings {
    static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** A larger response than the budget runs alone, up to this multiple of it. */
    private static final int MAX_RESPONSE_MULTIPLE = 4;

    private final TopicCatalog catalog;
    private final Scheduler scheduler;
    private final MemoryBudget responseBudget;
    private volatile List<Topic> latestTopics = List.of();

    // Guarded by this.
    private CompletableFuture<Void> lastRead = CompletableFuture.allOf();
    private @Nullable CompletableFuture<Void> queuedRead;

    /** {@code capacityBytes} is for the responses that are being built. */
    public TopicListings(TopicCatalog catalog, Scheduler scheduler, long capacityBytes) {
        this.catalog = catalog;
        this.scheduler = scheduler;
        this.responseBudget = MemoryBudget.createStandalone(capacityBytes);
    }

    /** Blocks until {@link #getTopics} has the result of a read that began after this call. */
    void refreshTopics(Request request, Deadline deadline) {
        CompletableFuture<Void> read = requestRead();
        awaitStep(request, read, deadline);
        try {
            Futures.getCompleted(read);
        } catch (RequestException | TimeoutException refusal) {
            throw new ProtocolViolationException("cannot list the topics: " + refusal.getMessage());
        }
    }

    /** A caller must not hold the result while it waits, since each read has its own. */
    List<Topic> getTopics() {
        return latestTopics;
    }

    /** Blocks until {@code heapBytes} are charged, which they stay until the response is encoded. */
    void admitResponse(Request request, long heapBytes, Deadline deadline) {
        long maxBytes = MAX_RESPONSE_MULTIPLE * responseBudget.getCapacityBytes();
        if (heapBytes > maxBytes) {
            throw new ProtocolViolationException(
                    "the listing of the topics needs %d bytes of heap; the limit is %d".formatted(heapBytes, maxBytes));
        }
        String tenant = request.getSession().getTenant();
        CompletableFuture<Void> grant = responseBudget.acquire(tenant, heapBytes);
        Futures.addListener(
                request.getWorkEnd(), () -> responseBudget.release(tenant, grant.cancel(false) ? 0 : heapBytes));
        awaitStep(request, grant, deadline);
    }

    private void awaitStep(Request request, CompletableFuture<Void> step, Deadline deadline) {
        scheduler.awaitCompletion(
                CompletableFuture.anyOf(step, request.getDisconnection()),
                Duration.ofNanos(deadline.timeRemaining(TimeUnit.NANOSECONDS)));
        if (!step.isDone()) {
            throw new ProtocolViolationException("cannot list the topics within " + TIMEOUT.toSeconds() + " s");
        }
    }

    private synchronized CompletableFuture<Void> requestRead() {
        if (queuedRead == null) {
            CompletableFuture<Void> previous = lastRead;
            lastRead = scheduler.forkAction("kafka-topic-listing", () -> readTopicsAfter(previous));
            queuedRead = lastRead;
        }
        return queuedRead;
    }

    private void readTopicsAfter(CompletableFuture<Void> previous) {
        scheduler.awaitCompletion(previous);
        synchronized (this) {
            queuedRead = null;
        }
        List<Topic> topics = new ArrayList<>();
        catalog.forEachTopic(BrokerContext.createDeadline(TIMEOUT), topics::add);
        latestTopics = topics;
    }
}
