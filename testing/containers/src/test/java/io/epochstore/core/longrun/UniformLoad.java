package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.Checksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** An open loop of one writer, which appends zeros in each tick. Like a client, it resends the appends that a renewal refuses. */
final class UniformLoad {
    private static final int TICK_MILLIS = 50;

    /** {@code acknowledgementMillis} belongs to the latest attempt. */
    private record PendingAppend(long sequence, long offerMillis, CompletableFuture<Long> acknowledgementMillis) {}

    private final LongRunFixture fixture;
    private final WriterKey writer;
    private final long generation;
    private final ByteBuf payload;
    private final int checksum;
    private long lastSequence;

    /** Creates a segment in the open container, and opens its writer. */
    UniformLoad(LongRunFixture fixture, int bytesPerSecond) {
        this.fixture = fixture;
        var bytes = new byte[bytesPerSecond / (1000 / TICK_MILLIS)];
        payload = Unpooled.wrappedBuffer(bytes);
        checksum = Checksums.computeCrc32c(bytes, 0, bytes.length);
        writer = new WriterKey(
                fixture.createSegments(1, FleetContainerLoad::formatName, RetentionPolicy.KEEP_ALL)
                        .getFirst(),
                new UUID(0, 1));
        generation = fixture.await(fixture.getContainer().openWriters(List.of(writer)))
                .getFirst()
                .getOrThrow()
                .generation();
    }

    /** Appends for {@code durationMillis}, waits for all acknowledgements, and returns the highest latency in milliseconds. */
    long runLoad(long durationMillis) {
        long maxLatencyMillis = 0;
        long endMillis = fixture.getTimeMillis() + durationMillis;
        Queue<PendingAppend> pending = new ArrayDeque<>();
        while (fixture.getTimeMillis() < endMillis || !pending.isEmpty()) {
            assertThat(fixture.getTimeMillis() - endMillis)
                    .as("milliseconds for which the last appends are pending")
                    .isLessThan(LongRunFixture.MINUTE_MILLIS);
            if (fixture.getTimeMillis() < endMillis) {
                pending.add(sendAppend(++lastSequence, fixture.getTimeMillis()));
            }
            fixture.sleepMillis(TICK_MILLIS);
            while (!pending.isEmpty()
                    && pending.element().acknowledgementMillis().state() == Future.State.SUCCESS) {
                PendingAppend append = pending.remove();
                maxLatencyMillis = Math.max(
                        maxLatencyMillis, append.acknowledgementMillis().resultNow() - append.offerMillis());
            }
            if (!pending.isEmpty() && pending.element().acknowledgementMillis().state() == Future.State.FAILED) {
                resendAppends(pending);
            }
        }
        return maxLatencyMillis;
    }

    private void resendAppends(Queue<PendingAppend> pending) {
        assertThat(pending.element().acknowledgementMillis().exceptionNow())
                .isInstanceOfSatisfying(
                        ContainerException.class,
                        refusal -> assertThat(refusal.getCode()).isIn(ErrorCode.NOT_OWNER, ErrorCode.OUTCOME_UNKNOWN));
        for (int count = pending.size(); count > 0; count--) {
            PendingAppend append = pending.remove();
            pending.add(sendAppend(append.sequence(), append.offerMillis()));
        }
    }

    private PendingAppend sendAppend(long sequence, long offerMillis) {
        var append = new Append(
                writer,
                generation,
                sequence,
                /* acknowledgedSequence= */ 0,
                Append.ANY_OFFSET,
                checksum,
                payload,
                0,
                payload.readableBytes());
        return new PendingAppend(
                sequence,
                offerMillis,
                fixture.getContainer().append(List.of(append), () -> {}).thenApply(outcomes -> {
                    var _ = outcomes.getFirst().getOrThrow();
                    return fixture.getTimeMillis();
                }));
    }
}
