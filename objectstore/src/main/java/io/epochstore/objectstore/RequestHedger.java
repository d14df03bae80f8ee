package io.epochstore.objectstore;

import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Hedges one kind of request to one bucket. Thread-safe.
 *
 * <p>Copies are paid from a token bucket that only answered requests fill. A store that is slow or silent for every
 * request therefore receives one bounded burst of copies, and then at most a twentieth more load.
 */
final class RequestHedger {
    private static final int BUDGET_DIVISOR = 20;
    private static final long MAX_BALANCE_BYTES = 4 << 20;

    /** The cost of a request besides its content, so that the budget also bounds the number of small copies. */
    private static final long REQUEST_COST_BYTES = 128 << 10;

    /** The size at which a request is expected to take twice as long as an empty one. */
    private static final double DOUBLE_LATENCY_BYTES = 4 << 20;

    private static final int SMOOTHING_SAMPLES = 16;

    private final Environment environment;
    private final HedgePolicy policy;

    // Guarded by this.
    private final Set<Request<?>> beforeDeadline = new LinkedHashSet<>();
    private long balanceBytes = MAX_BALANCE_BYTES;
    private double emptyLatencyNanos;
    private boolean watcherRunning;

    RequestHedger(Environment environment, HedgePolicy policy) {
        this.environment = environment;
        this.policy = policy;
    }

    /**
     * Returns the first answer to at most two attempts, or the last failure. Does not block.
     *
     * @param startOriginal must not block
     * @param startCopy must not block
     * @param discardAnswer receives the answer of the slower attempt
     * @param onFinished runs once no attempt is in flight or will start
     */
    <T> CompletableFuture<T> sendRequest(
            long sizeBytes,
            Supplier<CompletableFuture<T>> startOriginal,
            Supplier<CompletableFuture<T>> startCopy,
            Consumer<T> discardAnswer,
            Runnable onFinished) {
        var request = new Request<>(sizeBytes, startCopy, discardAnswer, onFinished);
        if (addRequest(request)) {
            environment.scheduler().start("hedge-watcher", this::watchDeadlines);
        }
        request.sendAttempt(startOriginal);
        return request.result;
    }

    /** Returns whether the caller must start the watcher. */
    private synchronized boolean addRequest(Request<?> request) {
        long outlierNanos = (long) (policy.latencyMultiple() * emptyLatencyNanos * request.getLatencyFactor());
        request.delayNanos = Math.max(policy.minDelay().toNanos(), outlierNanos);
        beforeDeadline.add(request);
        boolean startsWatcher = !watcherRunning;
        watcherRunning = true;
        return startsWatcher;
    }

    /** Wakes about once per minimum delay, which costs much less than a timer for each request. */
    private void watchDeadlines() {
        do {
            environment.scheduler().sleep(getTimeToNextDeadline());
            takeOverdueRequests().forEach(Request::sendCopy);
        } while (!tryStopWatcher());
    }

    private synchronized Duration getTimeToNextDeadline() {
        long delayNanos = policy.minDelay().toNanos();
        for (Request<?> request : beforeDeadline) {
            delayNanos = Math.clamp(request.delayNanos - request.getAgeNanos(), 0, delayNanos);
        }
        return Duration.ofNanos(delayNanos);
    }

    /** Removes all overdue requests, and returns those whose copy the budget has paid for. */
    private synchronized List<Request<?>> takeOverdueRequests() {
        List<Request<?>> paid = new ArrayList<>();
        for (Request<?> request : List.copyOf(beforeDeadline)) {
            if (request.getAgeNanos() >= request.delayNanos) {
                beforeDeadline.remove(request);
                // The balance may become negative, so that a request of any size can be hedged.
                if (balanceBytes > 0) {
                    balanceBytes -= request.getCostBytes();
                    request.unfinishedAttemptCount.incrementAndGet();
                    paid.add(request);
                }
            }
        }
        return paid;
    }

    private synchronized boolean tryStopWatcher() {
        watcherRunning = !beforeDeadline.isEmpty();
        return !watcherRunning;
    }

    private synchronized void recordAttempt(Request<?> request, boolean firstAnswer) {
        beforeDeadline.remove(request);
        if (firstAnswer) {
            balanceBytes = Math.min(MAX_BALANCE_BYTES, balanceBytes + request.getCostBytes() / BUDGET_DIVISOR);
            double sampleNanos = request.getAgeNanos() / request.getLatencyFactor();
            emptyLatencyNanos += (sampleNanos - emptyLatencyNanos) / SMOOTHING_SAMPLES;
        }
    }

    private final class Request<T> {
        private final long sizeBytes;
        private final Supplier<CompletableFuture<T>> startCopy;
        private final Consumer<T> discardAnswer;
        private final Runnable onFinished;
        private final long startNanos = environment.clock().nanoTime();
        private final CompletableFuture<T> result = new CompletableFuture<>();
        private final AtomicInteger unfinishedAttemptCount = new AtomicInteger(1);
        private long delayNanos;

        Request(
                long sizeBytes,
                Supplier<CompletableFuture<T>> startCopy,
                Consumer<T> discardAnswer,
                Runnable onFinished) {
            this.sizeBytes = sizeBytes;
            this.startCopy = startCopy;
            this.discardAnswer = discardAnswer;
            this.onFinished = onFinished;
        }

        long getAgeNanos() {
            return environment.clock().nanoTime() - startNanos;
        }

        long getCostBytes() {
            return REQUEST_COST_BYTES + sizeBytes;
        }

        double getLatencyFactor() {
            return 1 + sizeBytes / DOUBLE_LATENCY_BYTES;
        }

        void sendCopy() {
            sendAttempt(startCopy);
        }

        void sendAttempt(Supplier<CompletableFuture<T>> startAttempt) {
            try {
                Futures.addCallback(startAttempt.get(), this::onAnswer, this::onFailure);
            } catch (RuntimeException failure) {
                onFailure(failure);
            }
        }

        private void onAnswer(T answer) {
            finishAttempt(!result.isDone());
            if (!result.complete(answer)) {
                discardAnswer.accept(answer);
            }
        }

        private void onFailure(Throwable failure) {
            if (finishAttempt(false)) {
                result.completeExceptionally(failure);
            }
        }

        /** Returns whether this was the last attempt. */
        private boolean finishAttempt(boolean firstAnswer) {
            recordAttempt(this, firstAnswer);
            boolean last = unfinishedAttemptCount.decrementAndGet() == 0;
            if (last) {
                onFinished.run();
            }
            return last;
        }
    }
}
