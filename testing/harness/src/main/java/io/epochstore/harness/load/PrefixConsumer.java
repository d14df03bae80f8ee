package io.epochstore.harness.load;

import com.google.protobuf.ByteString;
import io.epochstore.client.DeliveryError;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.PrefixListener;
import io.epochstore.client.PrefixPosition;
import io.epochstore.client.PrefixSegment;
import io.epochstore.client.PrefixSubscription;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.TailTrace;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Follows all segments of a shard through prefix subscriptions, with a client of its own. Thread-safe. */
final class PrefixConsumer implements PrefixListener, AutoCloseable {
    private record Follower(LoadSegment segment, TailTrace tail) {}

    private final EpochstoreClient client;
    private final DeliveryChecker checker;
    private final TaskGroup tasks;
    private final Map<Long, Follower> followersById = new ConcurrentHashMap<>();

    PrefixConsumer(EpochstoreClient client, DeliveryChecker checker, TaskGroup tasks) {
        this.client = client;
        this.checker = checker;
        this.tasks = tasks;
    }

    /**
     * Subscribes after the preloaded bytes, and blocks until later appends are certain to be delivered.
     *
     * @param nextRestart returns a future that completes when the subscription must close, with the time at which it resumes
     */
    void followPrefix(String prefix, Supplier<CompletableFuture<Long>> nextRestart)
            throws InterruptedException, ExecutionException {
        PrefixSubscription first =
                client.subscribePrefix(PrefixPosition.atEnd(prefix, client.getContainerCount()), this);
        first.whenStarted().get();
        tasks.startTask("prefix subscription", () -> {
            for (PrefixSubscription current = first; ; ) {
                CompletableFuture<Long> restart = nextRestart.get();
                try (PrefixSubscription closing = current) {
                    CompletableFuture.anyOf(closing.getCompletion(), restart).get();
                }
                byte[] stored = current.getCompletion().get().toByteArray();
                RunClock.sleepUntil(restart.get());
                current = client.subscribePrefix(PrefixPosition.fromByteArray(stored), this);
            }
        });
    }

    /** Must precede the first append to {@code segment}. */
    void addSegment(LoadSegment segment, TailTrace tail) {
        followersById.put(segment.getTrace().getSegment().id(), new Follower(segment, tail));
    }

    @Override
    public void onData(PrefixSegment segment, long offset, ByteString data) {
        checker.recordDelivery(getFollower(segment).tail(), offset, data);
    }

    @Override
    public void onSealed(PrefixSegment segment, long length) {
        getFollower(segment).tail().recordEndOfSegment();
    }

    @Override
    public void onError(DeliveryError error) {
        Follower follower = getFollower(error.segment());
        error.endOffset().ifPresent(follower.tail()::recordTruncation);
        // Only a removal of the last skipped byte explains the whole range.
        long lastOffset = error.endOffset().orElse(error.offset() + 1) - 1;
        tasks.startTask("prefix subscription", () -> {
            var _ = follower.segment().getReader().checkReadFailure(lastOffset, error.cause());
        });
    }

    @Override
    public void close() {
        client.abort();
    }

    private Follower getFollower(PrefixSegment segment) {
        Follower follower = followersById.get(segment.segmentId());
        if (follower == null) {
            throw new IllegalStateException(
                    "received an event of " + segment + ", to which this shard does not append");
        }
        return follower;
    }
}
