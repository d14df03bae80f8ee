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
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** The append patterns of raw gRPC clients. Each method uses a new writer for a bounded time. Thread-safe. */
final class RawWriters {
    private static final int ROUND_COUNT = 20;
    private static final Duration RESEND_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_APPEND_DELAY = Duration.ofMinutes(1);

    private final List<RawClient> nodes;
    private final HistoryFile history;
    private final PayloadGenerator payloads;
    private final TaskGroup tasks;
    private final BooleanSupplier running;

    /** The only generation of a writer, and the node that opened it. */
    private record Session(RawClient node, long segmentId, UUID writerId, long generation, long openedMicros) {
        Request.Append createAppend(long sequence, Payload payload) {
            return new Request.Append(writerId, openedMicros, sequence, payload, Request.Append.ANY_OFFSET);
        }

        /** Returns whether {@code target} acknowledged the last of {@code appends}. */
        boolean sendAppends(RawClient target, List<Request.Append> appends) {
            return target.sendAppends(segmentId, generation, appends).getLast() instanceof Result.Offset;
        }
    }

    RawWriters(
            List<RawClient> nodes,
            HistoryFile history,
            PayloadGenerator payloads,
            TaskGroup tasks,
            BooleanSupplier running) {
        this.nodes = nodes;
        this.history = history;
        this.payloads = payloads;
        this.tasks = tasks;
        this.running = running;
    }

    /** Sends each append to every node, and continues when one acknowledges it. A stale owner gets valid sequences. */
    void appendToAllNodes(long segmentId, RandomGenerator random) throws InterruptedException {
        Session session = openWriter(segmentId).orElse(null);
        if (session == null) {
            return;
        }
        Request.Append append = session.createAppend(1, payloads.createPayload(random));
        for (int round = 0; round < ROUND_COUNT && running.getAsBoolean(); round++) {
            if (sendToAllNodes(session, append)) {
                append = session.createAppend(append.sequence() + 1, payloads.createPayload(random));
            }
        }
    }

    /** Fills a writer's window, and then resends its oldest append and others, across checkpoints and takeovers. */
    void resendFullWindow(long segmentId, RandomGenerator random) throws InterruptedException {
        Session session = openWriter(segmentId).orElse(null);
        if (session == null) {
            return;
        }
        List<Request.Append> window = LongStream.rangeClosed(1, ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS)
                .mapToObj(sequence -> session.createAppend(sequence, payloads.createMinimalPayload()))
                .toList();
        if (!session.sendAppends(session.node(), window)) {
            return;
        }
        for (int round = 0; round < ROUND_COUNT && running.getAsBoolean(); round++) {
            sendToAllNodes(session, window.get(round % 2 == 0 ? 0 : random.nextInt(window.size())));
            Thread.sleep(RESEND_INTERVAL);
        }
    }

    /** Opens a writer whose only append is sent later, so that new appends keep arriving at a node that answers nothing. */
    void scheduleDelayedAppend(long segmentId, RandomGenerator random) throws InterruptedException {
        Duration delay = Duration.ofMillis(random.nextLong(MAX_APPEND_DELAY.toMillis()));
        Payload payload = payloads.createPayload(random);
        openWriter(segmentId)
                .ifPresent(session -> tasks.startTask("delayed append", () -> {
                    Tasks.waitUntil(delay, () -> !running.getAsBoolean());
                    sendToAllNodes(session, session.createAppend(1, payload));
                }));
    }

    private Optional<Session> openWriter(long segmentId) throws InterruptedException {
        UUID writerId = UUID.randomUUID();
        var session = new CompletableFuture<Session>();
        nodes.forEach(node -> tasks.startTask(
                "raw open",
                () -> node.openWriter(segmentId, writerId)
                        .ifPresent(generation -> session.complete(
                                new Session(node, segmentId, writerId, generation, history.getTimeMicros())))));
        return Tasks.waitUntil(RESEND_INTERVAL.multipliedBy(2), session::isDone)
                ? Optional.of(session.join())
                : Optional.empty();
    }

    /** Returns whether a node acknowledged {@code append} within {@link #RESEND_INTERVAL}. */
    private boolean sendToAllNodes(Session session, Request.Append append) throws InterruptedException {
        var acknowledged = new AtomicBoolean();
        nodes.forEach(node -> tasks.startTask("raw append", () -> {
            if (session.sendAppends(node, List.of(append))) {
                acknowledged.set(true);
            }
        }));
        return Tasks.waitUntil(RESEND_INTERVAL, acknowledged::get);
    }
}
