package io.epochstore.harness.load;

import io.epochstore.client.Subscription;
import io.epochstore.client.SubscriptionListener;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.TailTrace;
import io.epochstore.harness.trace.Violations;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;

/** Follows segments by subscription. Bytes are compared off the client's callback thread. Thread-safe. */
final class TailReaders implements AutoCloseable {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    private final Violations violations;
    private final TaskGroup tasks;
    private final Queue<TailTrace> tails = new ConcurrentLinkedQueue<>();

    TailReaders(Violations violations) {
        this.violations = violations;
        tasks = new TaskGroup(violations::addFailure);
        tasks.startTask("tail comparison", this::checkDeliveries);
    }

    void followSegment(LoadSegment segment) {
        TailTrace tail = new TailTrace(segment.getTrace(), violations);
        tails.add(tail);
        tasks.startTask("subscription", () -> runSubscription(segment, tail));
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
    }

    private void checkDeliveries() throws InterruptedException {
        while (true) {
            Thread.sleep(CHECK_INTERVAL);
            tails.forEach(TailTrace::checkDeliveries);
        }
    }

    /** Subscribes until the segment ends, and again whenever a truncation overtakes the subscription. */
    private static void runSubscription(LoadSegment segment, TailTrace tail)
            throws InterruptedException, ExecutionException {
        long segmentId = segment.getTrace().getSegment().id();
        SubscriptionListener listener =
                (offset, data) -> tail.recordDelivery(offset, data.asReadOnlyByteBuffer(), RunClock.readMicros());
        while (true) {
            try (Subscription subscription = segment.getClient().subscribe(segmentId, tail.getNextOffset(), listener)) {
                subscription.getCompletion().get();
                tail.recordEndOfSegment();
                return;
            } catch (ExecutionException e) {
                if (!segment.getReader().checkReadFailure(tail.getNextOffset(), e)) {
                    return;
                }
                tail.recordTruncation(segment.getTrace().getProvenState().startOffset());
            }
        }
    }
}
