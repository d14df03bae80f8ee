package io.epochstore.core.simulation;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.Payload;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Appends a few bytes to many segments of one container in one request, so that one pack holds them all. */
record WideBatchClient(RunContext run, RequestRouter router) {
    private static final UUID WRITER_ID = new UUID(0, 1);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Blocks until the append {@code sequence} to each of {@code segmentIds} is acknowledged or finally refused. */
    void appendToAll(List<Long> segmentIds, long sequence) {
        List<Payload> payloads = segmentIds.stream()
                .map(segmentId -> new Payload(
                        new WriterKey(segmentId, WRITER_ID),
                        sequence,
                        run.choices().drawMagnitude(1, 30),
                        run.choices().random().nextLong(),
                        run.simulation().getTimeMillis()))
                .toList();
        int containerId = SimulatedCluster.getContainerId(segmentIds.getFirst());
        boolean decided = false;
        while (!decided) {
            run.scheduler().sleep(run.choices().drawDuration(100, 2000));
            var response = router.sendRequest(containerId, "append", context -> tryAppend(context, payloads));
            decided = RequestRouter.awaitResponse(run.scheduler(), response, TIMEOUT)
                    .orElse(false);
        }
    }

    /** Returns whether the outcome of all {@code payloads} is final. */
    private boolean tryAppend(RequestContext context, List<Payload> payloads) {
        List<Outcome<OpenedWriter>> writers = context.callContainer(container ->
                container.openWriters(payloads.stream().map(Payload::writer).toList()));
        List<Append> appends = new ArrayList<>();
        for (int index = 0; index < payloads.size(); index++) {
            Payload payload = payloads.get(index);
            byte[] bytes = payload.generateBytes();
            appends.add(new Append(
                    payload.writer().segmentId(),
                    WRITER_ID,
                    writers.get(index) instanceof Outcome.Success<OpenedWriter>(OpenedWriter opened)
                            ? opened.generation()
                            : 0,
                    payload.sequence(),
                    0,
                    Append.ANY_OFFSET,
                    Checksums.computeCrc32c(bytes, 0, bytes.length),
                    Unpooled.wrappedBuffer(bytes)));
        }
        List<Outcome<Long>> outcomes = context.callContainer(container -> container.append(appends, () -> {}));
        boolean decided = true;
        for (int index = 0; index < payloads.size(); index++) {
            switch (outcomes.get(index)) {
                case Outcome.Success<Long>(Long offset) ->
                    run.history().addEvent(new Acknowledged(payloads.get(index), offset, context.finishSpan()));
                case Outcome.Failure<Long> failure ->
                    decided &= switch (failure.code()) {
                        // A gap follows an append that a seal has refused.
                        case SEGMENT_NOT_FOUND, SEGMENT_SEALED, SEQUENCE_GAP -> true;
                        default -> false;
                    };
            }
        }
        return decided;
    }
}
