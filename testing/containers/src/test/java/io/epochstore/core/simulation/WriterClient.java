package io.epochstore.core.simulation;

import com.google.common.collect.Lists;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterOpening;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.simulation.History.Absent;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.AlteredResendAcknowledged;
import io.epochstore.core.simulation.History.Payload;
import io.epochstore.core.simulation.History.WriterStateLost;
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

/**
 * One writer of one segment. It pipelines and reorders batches, idles, reopens and resends altered content at random, and
 * retries until it knows each outcome.
 */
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

    /** Whether opens carry a token and an expected generation, so that a delayed attempt cannot fence this writer. */
    private final boolean conditional;

    private final List<Payload> pending = new ArrayList<>();
    private OptionalLong generation = OptionalLong.empty();
    private long lastGeneration;
    private long openToken;
    private long acknowledgedSequence;
    private AppendDigest acknowledgedDigest = AppendDigest.EMPTY;
    private long lastEndOffset;
    private boolean writable = true;
    private boolean removalRequested;

    WriterClient(RunContext run, RequestRouter router, long segmentId) {
        this.router = router;
        simulation = run.simulation();
        scheduler = run.scheduler();
        history = run.history();
        choices = run.choices();
        containerId = SimulatedCluster.getContainerId(segmentId);
        conditional = choices.drawOneIn(2);
        key = new WriterKey(
                segmentId,
                new UUID(choices.random().nextLong(), choices.random().nextLong()));
    }

    /** Appends while {@code shouldContinue} holds, then resolves the pending appends. */
    void runAppends(BooleanSupplier shouldContinue) {
        while (writable && (shouldContinue.getAsBoolean() || !pending.isEmpty())) {
            if (generation.isEmpty() || choices.drawOneIn(20)) {
                openWriter();
            } else if (acknowledgedSequence > 0 && choices.drawOneIn(20)) {
                resendAlteredPayload();
            } else {
                if (shouldContinue.getAsBoolean()) {
                    generatePayloads();
                }
                sendPendingAppends();
            }
            scheduler.sleep(choices.drawOneIn(100) ? choices.drawDuration(3000, 20_000) : choices.drawDuration(1, 500));
        }
        if (writable && generation.isPresent() && choices.drawOneIn(2)) {
            removeWriter(generation.getAsLong());
        }
    }

    /** Delayed copies of this writer's requests may follow, and must apply nothing. */
    private void removeWriter(long currentGeneration) {
        removalRequested = true;
        var response = router.sendRequest(containerId, "remove-writer", context -> {
            try {
                return context.callContainer(container -> container.removeWriter(key, currentGeneration));
            } catch (ContainerException failure) {
                if (failure.getCode() == ErrorCode.WRITER_FENCED || failure.getCode() == ErrorCode.SEGMENT_NOT_FOUND) {
                    return false;
                }
                throw failure;
            }
        });
        if (RequestRouter.awaitResponse(scheduler, response, TIMEOUT).orElse(false)) {
            history.getRarePaths().add(RarePath.WRITER_REMOVED);
        }
    }

    private void resendAlteredPayload() {
        // No original has this length.
        var altered = new Payload(key, acknowledgedSequence, 2000, 0, simulation.getTimeMillis());
        Append append = buildAppend(altered);
        var response = router.sendRequest(containerId, "append", context -> {
            switch (context.callContainer(container -> container.append(List.of(append), () -> {}))
                    .getFirst()) {
                case Outcome.Success<Long> _ -> history.addEvent(new AlteredResendAcknowledged(altered));
                case Outcome.Failure<Long> failure
                when failure.code() == ErrorCode.RESEND_MISMATCH ->
                    history.getRarePaths().add(RarePath.ALTERED_RESEND_REFUSED);
                case Outcome.Failure<Long> _ -> {}
            }
            return altered;
        });
        RequestRouter.awaitResponse(scheduler, response, TIMEOUT);
    }

    private void openWriter() {
        generation = OptionalLong.empty();
        long minSequence = acknowledgedSequence;
        var opening = new WriterOpening(key, conditional ? OptionalLong.of(lastGeneration) : OptionalLong.empty());
        long sentToken = conditional ? lastGeneration + 1 : 0;
        openToken = sentToken;
        var response = router.sendRequest(containerId, "open-writer", context -> {
            Outcome<OpenedWriter> outcome = context.callContainer(
                            container -> container.openWritersConditionally(List.of(opening), sentToken))
                    .getFirst();
            boolean stateLost = switch (outcome) {
                case Outcome.Success<OpenedWriter>(OpenedWriter opened) -> opened.lastSequence() < minSequence;
                case Outcome.Failure<OpenedWriter> failure ->
                    failure.code() == ErrorCode.VERSION_MISMATCH && sentToken == openToken;
            };
            if (stateLost) {
                recordLostState(outcome);
            }
            return outcome;
        });
        RequestRouter.awaitResponse(scheduler, response, TIMEOUT).ifPresent(outcome -> {
            switch (outcome) {
                case Outcome.Success<OpenedWriter>(OpenedWriter opened) -> {
                    lastGeneration = opened.generation();
                    generation = OptionalLong.of(lastGeneration);
                    // Later sequences get new content, so an append of a fenced generation would be detected.
                    pending.removeIf(payload -> payload.sequence() > opened.lastSequence());
                    if (!opened.digest()
                            .equals(pending.stream()
                                    .map(WriterClient::computeDigest)
                                    .reduce(acknowledgedDigest, AppendDigest::plus))) {
                        recordLostState(outcome);
                    }
                }
                case Outcome.Failure<OpenedWriter> failure -> handleRejection(failure);
            }
        });
    }

    private boolean showsLostState(Outcome.Failure<Long> failure, Payload payload, long sentToken) {
        return switch (failure.code()) {
            case WRITER_NOT_FOUND -> true;
            // Only a conditional writer's own later open can fence it.
            case WRITER_FENCED -> conditional && sentToken == openToken;
            // A delayed duplicate may ask for an offset that this writer has since released.
            case SEQUENCE_TOO_OLD -> payload.sequence() > acknowledgedSequence;
            default -> false;
        };
    }

    private void recordLostState(Outcome<?> outcome) {
        if (!removalRequested) {
            history.addEvent(new WriterStateLost(key, outcome));
            writable = false;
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
                acknowledgedDigest = acknowledgedDigest.plus(computeDigest(pending.getFirst()));
                lastEndOffset = outcome.getOrThrow() + pending.removeFirst().length();
                acknowledgedSequence++;
            }
        }
    }

    private void handleRejection(Outcome.Failure<?> failure) {
        switch (failure.code()) {
            case SEGMENT_NOT_FOUND, SEGMENT_SEALED -> writable = false;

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
                Payload payload = payloads.get(index);
                switch (outcomes.get(index)) {
                    case Outcome.Success<Long>(Long offset) ->
                        history.addEvent(new Acknowledged(payload, offset, context.finishSpan()));
                    case Outcome.Failure<Long> failure
                    when failure.code() == ErrorCode.SEGMENT_NOT_FOUND ->
                        history.addEvent(new Absent(key.segmentId(), context.finishSpan()));
                    case Outcome.Failure<Long> failure
                    when showsLostState(failure, payload, sentToken) -> recordLostState(failure);
                    case Outcome.Failure<Long> _ -> {}
                }
            }

            return outcomes;
        });
    }

    private static AppendDigest computeDigest(Payload payload) {
        byte[] bytes = payload.generateBytes();
        return new AppendDigest(
                1,
                AppendDigest.computeTerm(
                        payload.sequence(), bytes.length, Checksums.computeCrc32c(bytes, 0, bytes.length)));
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
