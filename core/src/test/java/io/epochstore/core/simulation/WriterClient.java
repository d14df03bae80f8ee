package io.epochstore.core.simulation;

import com.google.common.collect.Lists;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterOpening;
import io.epochstore.core.layout.Checksums;
import io.epochstore.core.simulation.History.Abandoned;
import io.epochstore.core.simulation.History.Absent;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.OffsetLost;
import io.epochstore.core.simulation.History.OpenTokenLost;
import io.epochstore.core.simulation.History.Payload;
import io.epochstore.core.simulation.History.WriterExpired;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.RandomChoices;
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

/** One writer of one segment. It pipelines and reorders batches, idles and reopens at random, and retries until it knows each outcome or has expired. */
final class WriterClient {
    private static final int MAX_PENDING_APPENDS = 6;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Simulation simulation;
    private final Scheduler scheduler;
    private final RequestRouter router;
    private final History history;
    private final RandomChoices choices;
    private final WriterKey key;
    private final int containerId;
    private final long openMillis;
    private final Duration idleTimeout;

    /** Whether opens carry a token and an expected generation, so that a delayed attempt cannot fence this writer. */
    private final boolean conditional;

    private final List<Payload> pending = new ArrayList<>();
    private OptionalLong generation = OptionalLong.empty();
    private long lastGeneration;
    private long openToken;
    private long openTokenMillis;
    private long acknowledgedSequence;
    private long lastEndOffset;
    private boolean writable = true;

    WriterClient(RunContext run, RequestRouter router, long segmentId) {
        this.router = router;
        simulation = run.simulation();
        scheduler = run.scheduler();
        history = run.history();
        choices = run.choices();
        containerId = SimulatedCluster.getContainerId(segmentId);
        openMillis = simulation.getTimeMillis();
        conditional = choices.drawOneIn(2);
        idleTimeout = run.cluster().getConfig().gc().writerIdleTimeout();
        key = new WriterKey(
                segmentId,
                new UUID(choices.random().nextLong(), choices.random().nextLong()));
    }

    /** Appends while {@code shouldContinue} holds, then resolves the pending appends. */
    void runAppends(BooleanSupplier shouldContinue) {
        while (writable && (shouldContinue.getAsBoolean() || !pending.isEmpty())) {
            if (generation.isEmpty() || choices.drawOneIn(20)) {
                openWriter();
            } else {
                if (shouldContinue.getAsBoolean()) {
                    generatePayloads();
                }
                sendPendingAppends();
            }
            scheduler.sleep(choices.drawOneIn(100) ? choices.drawDuration(3000, 20_000) : choices.drawDuration(1, 500));
        }
    }

    private void openWriter() {
        generation = OptionalLong.empty();
        long minSequence = acknowledgedSequence;
        var opening = new WriterOpening(key, conditional ? OptionalLong.of(lastGeneration) : OptionalLong.empty());
        long sentToken = conditional ? lastGeneration + 1 : 0;
        if (sentToken != openToken) {
            openToken = sentToken;
            openTokenMillis = simulation.getTimeMillis();
        }
        var response = router.sendRequest(containerId, "open-writer", context -> {
            Outcome<OpenedWriter> outcome = context.callContainer(
                            container -> container.openWritersConditionally(List.of(opening), sentToken))
                    .getFirst();
            if (showsExpiry(outcome, sentToken)
                    || (outcome instanceof Outcome.Success<OpenedWriter>(OpenedWriter opened)
                            && opened.lastSequence() < minSequence)) {
                recordExpiry(context);
            } else if (sentToken == openToken
                    && outcome instanceof Outcome.Failure<OpenedWriter> failure
                    && failure.code() == ErrorCode.VERSION_MISMATCH) {
                history.addEvent(
                        new OpenTokenLost(key, openTokenMillis, simulation.getTimeMillis() - idleTimeout.toMillis()));
            }
            return outcome;
        });
        RequestRouter.awaitResponse(scheduler, response, TIMEOUT).ifPresent(outcome -> {
            switch (outcome) {
                case Outcome.Success<OpenedWriter>(OpenedWriter opened) -> {
                    if (opened.lastSequence() == 0 && acknowledgedSequence + pending.size() > 0) {
                        // Either no append was applied, or the row has expired.
                        abandonWriter();
                    }
                    lastGeneration = opened.generation();
                    generation = OptionalLong.of(lastGeneration);
                    // Later sequences get new content, so an append of a fenced generation would be detected.
                    pending.removeIf(payload -> payload.sequence() > opened.lastSequence());
                }
                case Outcome.Failure<OpenedWriter> failure -> handleRejection(failure);
            }
        });
    }

    /** Only an expiry can fence a conditional writer, unless it has begun another open since {@code sentToken}. */
    private boolean showsExpiry(Outcome<?> outcome, long sentToken) {
        return outcome instanceof Outcome.Failure<?> failure
                && switch (failure.code()) {
                    case WRITER_NOT_FOUND -> true;
                    case WRITER_FENCED -> conditional && sentToken == openToken;
                    // A duplicate of an answered open may be refused; the current generation shows that the row exists.
                    case VERSION_MISMATCH -> sentToken == openToken && failure.offset() != lastGeneration;
                    default -> false;
                };
    }

    private void abandonWriter() {
        writable = false;
        pending.forEach(payload -> history.addEvent(new Abandoned(key.segmentId(), payload.length())));
    }

    private void recordExpiry(RequestContext context) {
        history.getRarePaths().add(RarePath.WRITER_EXPIRED);
        long cutoffMillis = simulation.getTimeMillis() - idleTimeout.toMillis();
        history.addEvent(new WriterExpired(
                key,
                openMillis,
                cutoffMillis,
                context.readSegmentInfo(key.segmentId()).startOffset()));
    }

    private void recordLostOffset(RequestContext context, Payload payload) {
        // A delayed duplicate may ask for an offset that this writer has since released.
        if (payload.sequence() > acknowledgedSequence) {
            long cutoffMillis = simulation.getTimeMillis() - idleTimeout.toMillis();
            long minEndOffset = lastEndOffset + payload.length();
            history.addEvent(new OffsetLost(
                    payload,
                    cutoffMillis,
                    minEndOffset,
                    context.readSegmentInfo(key.segmentId()).startOffset()));
        }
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
        if (showsExpiry(failure, openToken)) {
            abandonWriter();
            return;
        }
        switch (failure.code()) {
            case SEGMENT_NOT_FOUND, SEGMENT_SEALED -> writable = false;

            case SEQUENCE_TOO_OLD -> {
                history.addEvent(
                        new Abandoned(key.segmentId(), pending.removeFirst().length()));
                acknowledgedSequence++;
            }
            case WRITER_FENCED -> {
                history.getRarePaths().add(RarePath.WRITER_FENCED);
                generation = OptionalLong.empty();
            }
            default -> router.recordIfUnexpected("writer", new ContainerException(failure.code(), failure.message()));
        }
    }

    private CompletableFuture<Optional<List<Outcome<Long>>>> sendBatch(List<Payload> payloads) {
        List<Append> appends = payloads.stream().map(this::buildAppend).toList();
        long sentToken = openToken;
        // Overwriting the payloads exposes any use after their release.
        Runnable releasePayloads = () -> appends.forEach(
                append -> append.buffer().setZero(0, append.buffer().capacity()).release());
        return router.sendRequest(containerId, "append", context -> {
            List<Outcome<Long>> outcomes =
                    context.callContainer(container -> container.append(appends, releasePayloads));
            for (int index = 0; index < payloads.size(); index++) {
                switch (outcomes.get(index)) {
                    case Outcome.Success<Long>(Long offset) ->
                        history.addEvent(new Acknowledged(payloads.get(index), offset, context.finishSpan()));
                    case Outcome.Failure<Long> failure
                    when failure.code() == ErrorCode.SEGMENT_NOT_FOUND ->
                        history.addEvent(new Absent(key.segmentId(), context.finishSpan()));
                    case Outcome.Failure<Long> failure
                    when failure.code() == ErrorCode.SEQUENCE_TOO_OLD -> recordLostOffset(context, payloads.get(index));
                    case Outcome.Failure<Long> _ -> {}
                }
            }
            if (showsExpiry(outcomes.getFirst(), sentToken)) {
                recordExpiry(context);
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
