package io.epochstore.cli.client;

import static java.util.Objects.requireNonNull;

import io.epochstore.cli.output.FailureTally;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.client.RequestRefusedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Sends one request for each of many segments. A refusal is reported and affects only its segment. After any other failure no further
 * request starts, since each would wait for the same timeout. One thread uses it.
 */
final class BulkRun {
    /** A mutation waits for a commit of about 200 ms, so the rate is five times this. */
    private static final int MAX_CONCURRENT_REQUESTS = 4096;

    private final CommandSpec command;
    private final FailureTally failures;

    private record Request<R>(String name, CompletableFuture<R> result) {}

    BulkRun(CommandSpec command, FailureTally failures) {
        this.command = command;
        this.failures = failures;
    }

    /** Returns the results of the successful requests, in the order of {@code inputs}. */
    <T, R> List<R> collectResults(
            String activity, List<T> inputs, Function<T, String> getName, Function<T, CompletableFuture<R>> send) {
        List<R> results = new ArrayList<>();
        sendRequests(activity, inputs, getName, send, results::add);
        return results;
    }

    /** Passes each successful result to {@code onResult} on this thread, in the order of {@code inputs}. */
    <T, R> void sendRequests(
            String activity,
            List<T> inputs,
            Function<T, String> getName,
            Function<T, CompletableFuture<R>> send,
            Consumer<R> onResult) {
        var finishedCount = new AtomicLong();
        Queue<Request<R>> requests = new ArrayDeque<>();
        Iterator<T> remaining = inputs.iterator();
        boolean stopped = false;
        try (var _ = new ProgressReporter(
                command, () -> "%s: %s of %s segments".formatted(activity, finishedCount, inputs.size()))) {
            while (!requests.isEmpty() || (!stopped && remaining.hasNext())) {
                while (!stopped && remaining.hasNext() && requests.size() < MAX_CONCURRENT_REQUESTS) {
                    T input = remaining.next();
                    requests.add(new Request<>(getName.apply(input), send.apply(input)));
                }
                stopped |= !finishRequest(requests.remove(), onResult);
                finishedCount.incrementAndGet();
            }
        }
        if (stopped) {
            throw failures.createAbortion(inputs.size() - finishedCount.get());
        }
    }

    void recordRefusal(String name, RuntimeException refusal) {
        failures.recordFailure(name, refusal);
    }

    /** Returns whether further requests may start. */
    private <R> boolean finishRequest(Request<R> request, Consumer<R> onResult) {
        R result;
        try {
            result = request.result().join();
        } catch (CompletionException wrapper) {
            Throwable failure = requireNonNull(wrapper.getCause());
            failures.recordFailure(request.name(), failure);
            return failure instanceof RequestRefusedException;
        }
        onResult.accept(result);
        return true;
    }
}
