package io.epochstore.verifier.recorder;

import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.task.Tasks;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The append patterns. Each method writes to one segment for a bounded number of rounds. Thread-safe. */
final class Writers {
    private static final int ROUND_COUNT = 20;
    private static final int MAX_PIPELINE_DEPTH = 8;
    private static final int MAX_WORD_COUNT = 8192;
    private static final int LARGE_WORD_COUNT = 150_000;

    /** This many payloads average 3.3 MB, and a writer changes its connection at 2 MiB of unacknowledged appends. */
    private static final int BULK_PIPELINE_DEPTH = 512;

    /** Exceeds a writer's window, so that a resend needs the oldest offset that a node keeps. */
    private static final int FULL_PIPELINE_DEPTH = ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS + 100;

    private static final Duration RESEND_INTERVAL = Duration.ofMillis(500);

    private final HistoryFile history;
    private final TaskGroup tasks;
    private final BooleanSupplier running;
    private final AtomicInteger lastPayloadId = new AtomicInteger();

    Writers(HistoryFile history, TaskGroup tasks, BooleanSupplier running) {
        this.history = history;
        this.tasks = tasks;
        this.running = running;
    }

    /** Pipelines batches. After a failure or a deliberate abort, it reopens the writer and resends the whole batch. */
    void appendWithResends(RecordingClient client, long segmentId, RandomGenerator random) throws InterruptedException {
        UUID writerId = UUID.randomUUID();
        long firstSequence = 1;
        List<Payload> batch = createBatch(random);
        Optional<RecordingClient.Session> session = Optional.empty();
        for (int round = 0; round < ROUND_COUNT && running.getAsBoolean(); round++) {
            if (session.isEmpty()) {
                session = client.openWriter(segmentId, writerId, OptionalLong.of(firstSequence));
                continue;
            }
            List<CompletableFuture<Boolean>> results = startBatch(client, session.get(), batch);
            boolean aborted = random.nextInt(8) == 0;
            if (aborted) {
                Thread.sleep(random.nextInt(200));
                session.get().writer().abort();
            }
            if (awaitBatch(results) && !aborted) {
                firstSequence += batch.size();
                batch = createBatch(random);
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
                acknowledged = awaitBatch(startBatch(client, session, createBatch(random)));
            }
        });
    }

    void appendConditionally(RecordingClient client, Result.Description segment, RandomGenerator random) {
        client.openWriter(segment.segmentId(), UUID.randomUUID(), OptionalLong.empty())
                .ifPresent(session -> client.startAppend(session, createPayload(random), segment.length())
                        .join());
    }

    /** Sends each append to every node, and continues when one acknowledges it. A stale owner gets valid sequences. */
    void appendToAllNodes(List<RawClient> nodes, long segmentId, RandomGenerator random) throws InterruptedException {
        UUID writerId = UUID.randomUUID();
        var generation = new CompletableFuture<Long>();
        nodes.forEach(node -> tasks.startTask(
                "raw open", () -> node.openWriter(segmentId, writerId).ifPresent(generation::complete)));
        if (!Tasks.waitUntil(RESEND_INTERVAL.multipliedBy(2), generation::isDone)) {
            return;
        }
        long openedMicros = history.getTimeMicros();
        long sequence = 1;
        Payload payload = createPayload(random);
        for (int round = 0; round < ROUND_COUNT && running.getAsBoolean(); round++) {
            var append = new Request.Append(writerId, openedMicros, sequence, payload, Request.Append.ANY_OFFSET);
            var acknowledged = new AtomicBoolean();
            nodes.forEach(node -> tasks.startTask("raw append", () -> {
                if (node.sendAppend(segmentId, generation.join(), append) instanceof Result.Offset) {
                    acknowledged.set(true);
                }
            }));
            if (Tasks.waitUntil(RESEND_INTERVAL, acknowledged::get)) {
                sequence++;
                payload = createPayload(random);
            }
        }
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

    private List<Payload> createBatch(RandomGenerator random) {
        if (random.nextInt(500) == 0) {
            return Stream.generate(() -> new Payload(lastPayloadId.incrementAndGet(), Payload.WORD_BYTES))
                    .limit(FULL_PIPELINE_DEPTH)
                    .toList();
        }
        return Stream.generate(() -> createPayload(random))
                .limit(random.nextInt(50) == 0 ? BULK_PIPELINE_DEPTH : 1 + random.nextLong(MAX_PIPELINE_DEPTH))
                .toList();
    }

    private Payload createPayload(RandomGenerator random) {
        int wordCount =
                random.nextInt(1000) == 0 ? LARGE_WORD_COUNT : (int) Math.pow(MAX_WORD_COUNT, random.nextDouble());
        return new Payload(lastPayloadId.incrementAndGet(), wordCount * Payload.WORD_BYTES);
    }
}
