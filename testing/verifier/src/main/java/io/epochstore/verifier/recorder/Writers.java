package io.epochstore.verifier.recorder;

import com.google.common.collect.Iterators;
import io.epochstore.client.WriterDigest;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The append patterns of Java clients. Each method writes to one segment for a bounded number of rounds. Thread-safe. */
final class Writers {
    private static final int ROUND_COUNT = 20;

    private final PayloadGenerator payloads;
    private final BooleanSupplier running;

    Writers(PayloadGenerator payloads, BooleanSupplier running) {
        this.payloads = payloads;
        this.running = running;
    }

    /** Pipelines batches. After a failure or a deliberate abort, it reopens the writer, and verifies and resends the whole batch. */
    void appendWithResends(RecordingClient client, long segmentId, RandomGenerator random) throws InterruptedException {
        UUID writerId = UUID.randomUUID();
        WriterDigest confirmed = WriterDigest.EMPTY;
        List<Payload> batch = payloads.createBatch(random);
        Optional<RecordingClient.Session> session = Optional.empty();
        for (int round = 0; round < ROUND_COUNT && running.getAsBoolean(); round++) {
            if (session.isEmpty()) {
                session = client.openWriter(segmentId, writerId, OptionalLong.of(confirmed.sequence() + 1));
                if (session.isPresent()) {
                    session.get()
                            .writer()
                            .verifyReplay(confirmed, Iterators.transform(batch.iterator(), Payload::encodeBytes));
                }
                continue;
            }
            List<CompletableFuture<Boolean>> results = startBatch(client, session.get(), batch);
            boolean aborted = random.nextInt(8) == 0;
            if (aborted) {
                Thread.sleep(random.nextInt(200));
                session.get().writer().abort();
            }
            if (awaitBatch(results) && !aborted) {
                for (Payload payload : batch) {
                    confirmed = confirmed.add(payload.encodeBytes());
                }
                batch = payloads.createBatch(random);
            } else {
                session = Optional.empty();
            }
        }
    }

    /** Uses a writer id that another client also opens, until that client fences this one. */
    void appendWithSharedId(RecordingClient client, long segmentId, RandomGenerator random) {
        client.openWriter(segmentId, new UUID(0, 1), OptionalLong.empty()).ifPresent(session -> {
            boolean acknowledged = true;
            for (int round = 0; acknowledged && round < ROUND_COUNT && running.getAsBoolean(); round++) {
                acknowledged = awaitBatch(startBatch(client, session, payloads.createBatch(random)));
            }
        });
    }

    void appendConditionally(RecordingClient client, Result.Description segment, RandomGenerator random) {
        client.openWriter(segment.segmentId(), UUID.randomUUID(), OptionalLong.empty())
                .ifPresent(session -> client.startAppend(session, payloads.createPayload(random), segment.length())
                        .join());
    }

    private static List<CompletableFuture<Boolean>> startBatch(
            RecordingClient client, RecordingClient.Session session, List<Payload> batch) {
        return batch.stream()
                .map(payload -> client.startAppend(session, payload, Request.Append.ANY_OFFSET))
                .toList();
    }

    /** Waits for every result, and returns whether all are acknowledgements. */
    private static boolean awaitBatch(List<CompletableFuture<Boolean>> results) {
        return results.stream().map(CompletableFuture::join).reduce(true, Boolean::logicalAnd);
    }
}
