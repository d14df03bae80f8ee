package io.epochstore.server.simulation;

import com.google.protobuf.ByteString;
import io.epochstore.client.AppendResult;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.EpochstoreException;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentWriter;
import io.epochstore.client.WriterDigest;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.simulation.History.Append;
import io.epochstore.server.simulation.History.Call;
import io.epochstore.server.simulation.History.Flush;
import io.epochstore.simulator.RandomChoices;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** One writer from its open to its close, with the application's resend after a failure. Every method blocks. */
final class WriterScenario {
    /** Several clients, and several concurrent calls of one client, open this writer id and fence each other. */
    private static final UUID CONTENDED_WRITER_ID = new UUID(1, 1);

    private final Workload workload;
    private final History history;
    private final Endpoint endpoint;
    private final Scheduler scheduler;
    private final RandomChoices choices;
    private final EpochstoreClient client;
    private final List<Payload> payloads = new ArrayList<>();
    private Call.Kind callKind = Call.Kind.REQUEST;
    private long acknowledgedSequence;

    WriterScenario(Workload workload, History history, Endpoint endpoint, EpochstoreClient client) {
        this.workload = workload;
        this.history = history;
        this.endpoint = endpoint;
        this.scheduler = endpoint.getScheduler();
        this.choices = new RandomChoices(endpoint.getEnvironment().random());
        this.client = client;
    }

    void runScenario() {
        long segmentId = workload.drawSegmentId();
        switch (choices.random().nextInt(3)) {
            case 0 -> awaitWriter(segmentId, client.openWriter(segmentId)).ifPresent(this::appendAndClose);
            case 1 -> runContendedWriters(segmentId);
            default -> runResumedWriter(segmentId);
        }
    }

    private void runContendedWriters(long segmentId) {
        CompletableFuture<SegmentWriter> first = client.openWriter(segmentId, CONTENDED_WRITER_ID);
        if (choices.drawOneIn(2)) {
            CompletableFuture<SegmentWriter> second = client.openWriter(segmentId, CONTENDED_WRITER_ID);
            var other = new WriterScenario(workload, history, endpoint, client);
            workload.startLoadTask(endpoint, "writer", () -> other.runContendedWriter(segmentId, second));
        }
        runContendedWriter(segmentId, first);
    }

    private void runContendedWriter(long segmentId, CompletableFuture<SegmentWriter> writer) {
        callKind = Call.Kind.CONTENDED_REQUEST;
        awaitWriter(segmentId, writer).ifPresent(this::appendAndClose);
    }

    private void runResumedWriter(long segmentId) {
        var writerId = new UUID(choices.random().nextLong(), choices.random().nextLong());
        awaitWriter(segmentId, client.openWriter(segmentId, writerId)).ifPresent(this::appendAndClose);
        List<Payload> unconfirmed = payloads.stream()
                .filter(payload -> payload.sequence() > acknowledgedSequence)
                .toList();
        if (!unconfirmed.isEmpty()) {
            awaitWriter(segmentId, client.resumeWriter(segmentId, writerId, acknowledgedSequence + 1))
                    .ifPresent(writer -> {
                        verifyReplay(writer, payloads.size() - unconfirmed.size());
                        unconfirmed.forEach(payload -> submitAppend(writer, payload, true));
                        awaitDurability(writer::close);
                    });
        }
    }

    private void verifyReplay(SegmentWriter writer, int confirmedCount) {
        Iterator<ByteString> replay = payloads.stream()
                .map(payload -> Payload.createBytes(payload.id(), payload.length()))
                .iterator();
        WriterDigest confirmed = WriterDigest.EMPTY;
        while (confirmed.sequence() < confirmedCount) {
            confirmed = confirmed.add(replay.next());
        }
        writer.verifyReplay(confirmed, replay);
    }

    private Optional<SegmentWriter> awaitWriter(long segmentId, CompletableFuture<SegmentWriter> writer) {
        Call<SegmentWriter> call = history.recordCall(callKind, "open of a writer of segment " + segmentId, writer);
        scheduler.awaitCompletion(writer);
        return Optional.ofNullable(call.result);
    }

    private void appendAndClose(SegmentWriter writer) {
        for (int burstCount = choices.drawMagnitude(1, 60); burstCount > 0; burstCount--) {
            scheduler.sleep(choices.drawDuration(5, 1000));
            for (int appendCount = choices.drawMagnitude(1, 5); appendCount > 0; appendCount--) {
                submitAppend(writer, createPayload(writer, workload.drawPayloadLength()), false);
            }
            if (workload.isStopping() || (choices.drawOneIn(10) && !awaitDurability(writer::flush))) {
                break;
            }
        }
        if (choices.drawOneIn(3)) {
            scheduler.sleep(choices.drawDuration(1, 100));
            writer.abort();
        } else {
            awaitDurability(writer::close);
        }
    }

    private Payload createPayload(SegmentWriter writer, int length) {
        payloads.add(new Payload(
                workload.allocatePayloadId(),
                length,
                writer.getSegmentId(),
                writer.getWriterId(),
                writer.getLastSequenceAtOpen() + payloads.size() + 1,
                payloads.isEmpty() ? Payload.NO_PREDECESSOR : payloads.getLast().id()));
        return payloads.getLast();
    }

    private void submitAppend(SegmentWriter writer, Payload payload, boolean resent) {
        CompletableFuture<AppendResult> result = writer.append(Payload.createBytes(payload.id(), payload.length()));
        if (choices.drawOneIn(20)) {
            if (choices.drawOneIn(2)) {
                result.cancel(true);
            } else {
                result.complete(new AppendResult(payload.sequence(), 0));
            }
            history.addEvent(new Append(payload, null, resent));
            return;
        }
        String description = "append " + payload.id() + " to segment " + payload.segmentId();
        history.addEvent(new Append(payload, history.recordCall(callKind, description, result), resent));
        Futures.addCallback(result, appended -> recordAcknowledgement(payload, appended.offset()), _ -> {});
    }

    private void recordAcknowledgement(Payload payload, long offset) {
        acknowledgedSequence = payload.sequence();
        if (offset != AppendResult.UNKNOWN_OFFSET) {
            workload.recordAcknowledgedLength(payload.segmentId(), offset + payload.length());
        }
    }

    /** Calls {@code flushOrClose}, and returns whether it returned normally. */
    private boolean awaitDurability(Runnable flushOrClose) {
        try {
            flushOrClose.run();
        } catch (EpochstoreException _) {
            return false;
        }
        long segmentId = payloads.getLast().segmentId();
        Call<SegmentInfo> info =
                history.recordCall(Call.Kind.REQUEST, "info of segment " + segmentId, client.getSegmentInfo(segmentId));
        history.addEvent(new Flush(payloads.getLast(), info));
        return true;
    }
}
