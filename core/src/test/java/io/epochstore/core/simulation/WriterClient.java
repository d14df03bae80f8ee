package io.epochstore.core.simulation;

import com.google.common.collect.Lists;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.layout.Checksums;
import io.epochstore.core.simulation.History.Absent;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.Payload;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** One writer of one segment. It pipelines and reorders batches, reopens at random, and retries until it knows each outcome. */
final class WriterClient {
    private static final int MAX_PENDING_APPENDS = 6;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Simulation simulation;
    private final Scheduler scheduler;
    private final RequestRouter router;
    private final History history;
    private final RandomChoices choices;
    private final WriterKey key;
    private final List<Payload> pending = new ArrayList<>();
    private OptionalLong generation = OptionalLong.empty();
    private long acknowledgedSequence;
    private long lastEndOffset;
    private boolean segmentWritable = true;

    WriterClient(
            Simulation simulation,
            Scheduler scheduler,
            RequestRouter router,
            History history,
            RandomChoices choices,
            long segmentId) {
        this.simulation = simulation;
        this.scheduler = scheduler;
        this.router = router;
        this.history = history;
        this.choices = choices;
        key = new WriterKey(
                segmentId,
                new UUID(choices.random().nextLong(), choices.random().nextLong()));
    }

    /** Appends while {@code shouldContinue} holds, then resolves the pending appends. */
    void runAppends(BooleanSupplier shouldContinue) {
        while (segmentWritable && (shouldContinue.getAsBoolean() || !pending.isEmpty())) {
            if (generation.isEmpty() || choices.drawOneIn(20)) {
                openWriter();
            } else {
                if (shouldContinue.getAsBoolean()) {
                    generatePayloads();
                }
                sendPendingAppends();
            }
            scheduler.sleep(choices.drawDuration(1, 500));
        }
    }

    private void openWriter() {
        generation = OptionalLong.empty();
        var response = router.sendRequest(
                "open-writer",
                context -> context.callContainer(container -> container.openWriters(List.of(key)))
                        .getFirst());
        RequestRouter.awaitResponse(scheduler, response, TIMEOUT).ifPresent(outcome -> {
            switch (outcome) {
                case Outcome.Success<OpenedWriter>(OpenedWriter opened) -> {
                    generation = OptionalLong.of(opened.generation());
                    // Later sequences get new content, so an append of a fenced generation would be detected.
                    pending.removeIf(payload -> payload.sequence() > opened.lastSequence());
                }
                case Outcome.Failure<OpenedWriter> failure -> handleRejection(failure);
            }
        });
    }

    private void generatePayloads() {
        for (int count = choices.drawMagnitude(1, 4); count > 0 && pending.size() < MAX_PENDING_APPENDS; count--) {
            int length =
                    choices.drawOneIn(300) ? choices.drawMagnitude(30_000, 150_000) : choices.drawMagnitude(1, 1000);
            pending.add(new Payload(
                    key,
                    acknowledgedSequence + pending.size() + 1,
                    length,
                    choices.random().nextLong(),
                    simulation.getTimeMillis()));
        }
    }

    private void sendPendingAppends() {
        List<List<Payload>> batches =
                Lists.partition(List.copyOf(pending), choices.random().nextInt(1, MAX_PENDING_APPENDS + 1));
        var responses = batches.stream().map(this::sendBatch).toList();
        for (CompletableFuture<Optional<List<Outcome<Long>>>> response : responses) {
            Optional<List<Outcome<Long>>> outcomes = RequestRouter.awaitResponse(scheduler, response, TIMEOUT);
            if (outcomes.isEmpty()) {
                return;
            }
            for (Outcome<Long> outcome : outcomes.get()) {
                if (outcome instanceof Outcome.Failure<Long> failure) {
                    handleRejection(failure);
                    return;
                }
                lastEndOffset = outcome.getOrThrow() + pending.removeFirst().length();
                acknowledgedSequence++;
            }
        }
    }

    private void handleRejection(Outcome.Failure<?> failure) {
        switch (failure.code()) {
            case SEGMENT_NOT_FOUND, SEGMENT_SEALED -> segmentWritable = false;
            case WRITER_FENCED -> generation = OptionalLong.empty();
            default -> router.recordIfUnexpected("writer", new ContainerException(failure.code(), failure.message()));
        }
    }

    private CompletableFuture<Optional<List<Outcome<Long>>>> sendBatch(List<Payload> payloads) {
        List<Append> appends = payloads.stream().map(this::buildAppend).toList();
        // Overwriting the payloads exposes any use after their release.
        Runnable releasePayloads = () -> appends.forEach(append ->
                append.payload().setZero(0, append.payload().capacity()).release());
        return router.sendRequest("append", context -> {
            List<Outcome<Long>> outcomes =
                    context.callContainer(container -> container.append(appends, releasePayloads));
            for (int index = 0; index < payloads.size(); index++) {
                switch (outcomes.get(index)) {
                    case Outcome.Success<Long>(Long offset) ->
                        history.addEvent(new Acknowledged(payloads.get(index), offset, context.finishSpan()));
                    case Outcome.Failure<Long> failure
                    when failure.code() == ErrorCode.SEGMENT_NOT_FOUND ->
                        history.addEvent(new Absent(key.segmentId(), context.finishSpan()));
                    case Outcome.Failure<Long> _ -> {}
                }
            }
            return outcomes;
        });
    }

    private Append buildAppend(Payload payload) {
        byte[] bytes = payload.generateBytes();
        return new Append(
                key.segmentId(),
                key.writerId(),
                generation.orElseThrow(),
                payload.sequence(),
                acknowledgedSequence,
                choices.drawOneIn(20) ? lastEndOffset : Append.ANY_OFFSET,
                Checksums.computeCrc32c(bytes, 0, bytes.length),
                Unpooled.wrappedBuffer(bytes));
    }
}
