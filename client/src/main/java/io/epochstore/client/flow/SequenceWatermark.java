package io.epochstore.client.flow;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The last sequence of a writer that has reached some stage. Thread-safe. */
public final class SequenceWatermark {
    @GuardedBy("this")
    private long lastSequence;

    @GuardedBy("this")
    private @Nullable Queue<Waiter> waiters;

    public SequenceWatermark(long lastSequence) {
        this.lastSequence = lastSequence;
    }

    public synchronized void advanceTo(long sequence) {
        lastSequence = sequence;
        while (waiters != null && !waiters.isEmpty() && waiters.element().sequence() <= sequence) {
            waiters.remove().reached().complete(null);
        }
    }

    public synchronized boolean hasReached(long sequence) {
        return lastSequence >= sequence;
    }

    public synchronized CompletableFuture<Void> whenReached(long sequence) {
        if (hasReached(sequence)) {
            return CompletableFuture.allOf();
        }
        if (waiters == null) {
            waiters = new PriorityQueue<>(1, Comparator.comparingLong(Waiter::sequence));
        }
        var waiter = new Waiter(sequence, new CompletableFuture<>());
        waiters.add(waiter);
        return waiter.reached();
    }

    private record Waiter(long sequence, CompletableFuture<Void> reached) {}
}
