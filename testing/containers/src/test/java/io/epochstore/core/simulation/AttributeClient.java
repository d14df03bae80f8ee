package io.epochstore.core.simulation;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.Payload;
import io.epochstore.core.state.segment.AttributeModel;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A writer whose pipelined appends update a namespace of its own, and which compares that with a model between batches. */
final class AttributeClient {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private record Step(Payload payload, AttributeUpdate update) {}

    private final RunContext run;
    private final RequestRouter router;
    private final WriterKey key;
    private final int containerId;
    private final AttributeModel model;
    private final Deque<Step> pending = new ArrayDeque<>();
    private long generation;
    private long acknowledgedSequence;
    private boolean writable = true;

    AttributeClient(RunContext run, RequestRouter router, long segmentId) {
        this.run = run;
        this.router = router;
        RandomGenerator random = run.choices().random();
        key = new WriterKey(segmentId, new UUID(random.nextLong(), random.nextLong()));
        containerId = SimulatedCluster.getContainerId(segmentId);
        model = new AttributeModel(random.nextLong(Long.MAX_VALUE), random);
    }

    /** Appends while {@code shouldContinue} holds, then resolves the pending appends. */
    void runAppends(BooleanSupplier shouldContinue) {
        while (writable && (shouldContinue.getAsBoolean() || !pending.isEmpty())) {
            if (generation == 0) {
                openWriter();
            } else if (!pending.isEmpty()) {
                sendPendingSteps();
            } else if (run.choices().drawOneIn(2)) {
                compareScan();
            } else {
                IntStream.range(0, run.choices().drawMagnitude(1, 5)).forEach(_ -> drawStep());
            }
            run.scheduler().sleep(run.choices().drawDuration(1, 500));
        }
    }

    private void openWriter() {
        var response = router.sendRequest(
                containerId,
                "open-writer",
                context -> context.callContainer(container -> container.openWriters(List.of(key), 1))
                        .getFirst());
        RequestRouter.awaitResponse(run.scheduler(), response, TIMEOUT).ifPresent(outcome -> {
            switch (outcome) {
                case Outcome.Success<OpenedWriter>(OpenedWriter opened) -> generation = opened.generation();
                case Outcome.Failure<OpenedWriter> failure -> handleRejection(failure);
            }
        });
    }

    private void drawStep() {
        var payload = new Payload(
                key,
                acknowledgedSequence + pending.size() + 1,
                run.choices().drawMagnitude(8, 200),
                run.choices().random().nextLong(),
                run.simulation().getTimeMillis());
        pending.add(new Step(payload, model.drawAndApplyUpdate(/* hasAppend= */ true)));
    }

    private void sendPendingSteps() {
        for (var response : pending.stream().map(this::sendStep).toList()) {
            Optional<Outcome<Long>> outcome = RequestRouter.awaitResponse(run.scheduler(), response, TIMEOUT);
            if (!(outcome.orElse(null) instanceof Outcome.Success<Long>(Long offset))) {
                outcome.ifPresent(failure -> handleRejection((Outcome.Failure<Long>) failure));
                return;
            }
            Step step = pending.removeFirst();
            model.recordAppendEnd(step.update(), offset + step.payload().length());
            acknowledgedSequence++;
        }
    }

    private CompletableFuture<Optional<Outcome<Long>>> sendStep(Step step) {
        byte[] bytes = step.payload().generateBytes();
        var appends = AppendColumns.copyOf(List.of(new Append(
                key.segmentId(),
                key.writerId(),
                generation,
                step.payload().sequence(),
                acknowledgedSequence,
                Append.ANY_OFFSET,
                Checksums.computeCrc32c(bytes, 0, bytes.length),
                Unpooled.wrappedBuffer(bytes))));
        appends.setMetadata(0, new AppendMetadata(step.update()));
        return router.sendRequest(containerId, "append", context -> {
            Outcome<Long> outcome = context.callContainer(
                            container -> container.append(appends).thenApply(AppendResults::toOutcomes))
                    .getFirst();
            if (outcome instanceof Outcome.Success<Long>(Long offset)) {
                run.history().addEvent(new Acknowledged(step.payload(), offset, context.finishSpan()));
            }
            return outcome;
        });
    }

    private void handleRejection(Outcome.Failure<?> failure) {
        switch (failure.code()) {
            case SEGMENT_NOT_FOUND, SEGMENT_SEALED -> writable = false;
            case ATTRIBUTE_MISMATCH -> {
                run.history().addEvent(new History.AttributesDiffered(key.segmentId(), failure.message()));
                writable = false;
            }
            default -> router.recordIfUnexpected("writer", new ContainerException(failure.code(), failure.message()));
        }
    }

    private void compareScan() {
        AttributeRange range = model.drawRange();
        int limit = run.choices().drawMagnitude(1, 20);
        var response = router.sendRequest(
                containerId,
                "scan-attributes",
                context -> context.callSegment(
                        key.segmentId(), container -> container.scanAttributes(key.segmentId(), range, limit)));
        RequestRouter.awaitResponse(run.scheduler(), response, TIMEOUT).ifPresent(scan -> {
            List<Attribute> expected =
                    model.scanDescending(range, limit, scan.segment().startOffset());
            if (!scan.attributes().equals(expected)) {
                run.history()
                        .addEvent(new History.AttributesDiffered(
                                key.segmentId(),
                                "%s has %s, expected %s".formatted(range, scan.attributes(), expected)));
            }
        });
    }
}
