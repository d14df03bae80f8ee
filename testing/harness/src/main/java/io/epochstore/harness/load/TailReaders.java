package io.epochstore.harness.load;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.Subscription;
import io.epochstore.client.SubscriptionListener;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.TailTrace;
import io.epochstore.harness.trace.Violations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAccumulator;

/** Follows segments by subscription. Bytes are compared off the client's callback thread. Thread-safe. */
final class TailReaders implements AutoCloseable {
    private final Violations violations;
    private final TaskGroup tasks;
    private final DeliveryChecker checker;
    private final List<PrefixConsumer> prefixConsumers = new CopyOnWriteArrayList<>();
    private final Queue<TailTrace> tails = new ConcurrentLinkedQueue<>();
    private final LongAccumulator maxCatchUpMicros = new LongAccumulator(Math::max, 0);

    /** Completes when the subscriptions must close, with the time at which they resume. */
    private volatile CompletableFuture<Long> nextRestart = new CompletableFuture<>();

    TailReaders(Violations violations) {
        this.violations = violations;
        tasks = new TaskGroup(violations::addFailure);
        checker = new DeliveryChecker(tasks);
    }

    /** Takes ownership of {@code client}, and blocks until it follows {@code prefixes}. Must precede {@link #followSegment}. */
    void addPrefixConsumer(EpochstoreClient client, List<String> prefixes)
            throws InterruptedException, ExecutionException {
        var consumer = new PrefixConsumer(client, checker, tasks);
        prefixConsumers.add(consumer);
        for (String prefix : prefixes) {
            consumer.followPrefix(prefix, () -> nextRestart);
        }
    }

    /** Makes the prefix consumers expect {@code segment}, and gives it a subscription of its own if {@code tailed}. */
    void followSegment(LoadSegment segment, boolean tailed) {
        prefixConsumers.forEach(consumer -> consumer.addSegment(segment, addTail(segment)));
        if (tailed) {
            TailTrace tail = addTail(segment);
            tasks.startTask("subscription", () -> runSubscription(segment, tail));
        }
    }

    /** Closes all subscriptions until {@code resumeMicros}. Blocks until each has the bytes acknowledged before then. */
    void restartSubscriptions(long resumeMicros) throws InterruptedException {
        closeSubscriptions(resumeMicros);
        RunClock.sleepUntil(resumeMicros);
        Map<TailTrace, Long> targetOffsets = new HashMap<>();
        tails.forEach(tail -> targetOffsets.put(tail, tail.getSegmentTrace().getVerifiableLength()));
        Tasks.waitUntil(LoadGenerator.DRAIN_TIMEOUT, () -> {
            targetOffsets.entrySet().removeIf(target -> target.getKey().hasReached(target.getValue()));
            return targetOffsets.isEmpty();
        });
        maxCatchUpMicros.accumulate(RunClock.readMicros() - resumeMicros);
    }

    long getMaxCatchUpMicros() {
        return maxCatchUpMicros.get();
    }

    boolean isCaughtUp() {
        return tails.stream().allMatch(TailTrace::isCaughtUp);
    }

    List<TailTrace> getTraces() {
        return List.copyOf(tails);
    }

    @Override
    public void close() {
        tasks.close();
        prefixConsumers.forEach(PrefixConsumer::close);
    }

    private synchronized void closeSubscriptions(long resumeMicros) {
        CompletableFuture<Long> restart = nextRestart;
        nextRestart = new CompletableFuture<>();
        restart.complete(resumeMicros);
    }

    private TailTrace addTail(LoadSegment segment) {
        var tail = new TailTrace(segment.getTrace(), violations);
        tails.add(tail);
        return tail;
    }

    /** Subscribes until the segment ends, and again after a restart or a truncation that overtakes the subscription. */
    private void runSubscription(LoadSegment segment, TailTrace tail) throws InterruptedException, ExecutionException {
        long segmentId = segment.getTrace().getSegment().id();
        SubscriptionListener listener = (offset, data) -> checker.recordDelivery(tail, offset, data);
        while (true) {
            CompletableFuture<Long> restart = nextRestart;
            try (Subscription subscription = segment.getClient().subscribe(segmentId, tail.getNextOffset(), listener)) {
                CompletableFuture.anyOf(subscription.getCompletion(), restart).get();
                if (!restart.isDone()) {
                    tail.recordEndOfSegment();
                    return;
                }
            } catch (ExecutionException e) {
                if (!segment.getReader().checkReadFailure(tail.getNextOffset(), e)) {
                    return;
                }
                tail.recordTruncation(segment.getTrace().getProvenState().startOffset());
            }
            if (restart.isDone()) {
                RunClock.sleepUntil(restart.resultNow());
            }
        }
    }
}
