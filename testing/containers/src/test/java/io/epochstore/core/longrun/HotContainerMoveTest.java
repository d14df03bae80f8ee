package io.epochstore.core.longrun;

import static io.epochstore.core.longrun.LongRunFixture.CONTAINER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.container.MemorySettings;
import io.epochstore.core.format.layout.Checksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A handoff at the rate, the store latency and the stall target of {@code workloads/hot-container.json}, with default limits. */
class HotContainerMoveTest {
    /** Their chunks of 64 MB upload slowly, which keeps about 500 MB of log live. */
    private static final int SEGMENT_COUNT = 2;

    private static final int APPEND_BYTES = 2_000_000;
    private static final int TICK_MILLIS = 10;
    private static final int MAX_STALL_MILLIS = 750;
    private static final ByteBuf PAYLOAD = Unpooled.wrappedBuffer(new byte[APPEND_BYTES]);
    private static final int CHECKSUM = Checksums.computeCrc32c(new byte[APPEND_BYTES], 0, APPEND_BYTES);

    @Test
    void inheritedLogStallsNoAppend() {
        assertThat(measureStallMillis()).isLessThanOrEqualTo(MAX_STALL_MILLIS);
    }

    /** Returns the latency of the slowest append from 2 s before a handoff until 4 s after it. */
    private static long measureStallMillis() {
        var stallMillis = new AtomicLong();
        LongRunFixture.runScenario(
                fixture -> {
                    // The payloads are zeros.
                    fixture.config = fixture.config.withSegmentChunks(
                            fixture.config.segmentChunks().withCompressionLevel(0));
                    ContainerRuntime ownerNode = fixture.createNode(1);
                    Container owner = ownerNode.createContainer(CONTAINER_ID);
                    fixture.await(owner.open(TakeoverHint.NONE));
                    ContainerRuntime targetNode = fixture.createNode(1);
                    Container target = targetNode.createContainer(CONTAINER_ID);
                    var load = new Load(fixture, owner);
                    load.sendAppends(owner, ownerNode.getAppendBudget(), 2000);

                    fixture.await(target.prefetch(owner.getStatus().hint()));
                    HandoffOffer offer =
                            fixture.await(target.createOffer(owner.getStatus().epoch()));
                    load.sendAppends(owner, ownerNode.getAppendBudget(), /* durationMillis= */ 0);
                    fixture.await(target.acceptHandoff(
                            fixture.await(owner.handOffTo(offer)).orElseThrow()));
                    assertThat(target.getStatus().backlog().liveLogBytes())
                            .as("inherited log")
                            .isGreaterThan(MemorySettings.DEFAULT.recoveryBytes());
                    load.rewindToFirstFailure();
                    load.sendAppends(target, targetNode.getAppendBudget(), 4000);
                    stallMillis.set(load.awaitMaxLatencyMillis());
                    target.close();
                    fixture.sleepMillis(10_000);
                },
                "containers=1");
        return stallMillis.get();
    }

    /** One append to each segment in each tick, which is 400 MB/s, in an open loop. */
    private static final class Load {
        private record Writer(WriterKey key, long generation) {}

        private final LongRunFixture fixture;
        private final List<Writer> writers = new ArrayList<>();

        /** For each tick, the time from its scheduled start to its acknowledgement. */
        private final List<CompletableFuture<Long>> latenciesMillis = new ArrayList<>();

        private final long startMillis;

        Load(LongRunFixture fixture, Container container) {
            this.fixture = fixture;
            for (int index = 0; index < SEGMENT_COUNT; index++) {
                var key = new WriterKey(
                        fixture.await(container.createSegment("truck-" + index, RetentionPolicy.KEEP_ALL, 0))
                                .segmentId(),
                        new UUID(0, 1));
                writers.add(new Writer(
                        key,
                        fixture.await(container.openWriters(List.of(key)))
                                .getFirst()
                                .getOrThrow()
                                .generation()));
            }
            startMillis = fixture.getTimeMillis();
        }

        /** Sends the ticks that are due within {@code durationMillis}. Waits for {@code appendBudget} as a listener does. */
        void sendAppends(Container container, MemoryBudget appendBudget, long durationMillis) {
            long tickCount = (fixture.getTimeMillis() + durationMillis - startMillis) / TICK_MILLIS;
            while (latenciesMillis.size() < tickCount) {
                long sequence = latenciesMillis.size() + 1L;
                long scheduledMillis = startMillis + sequence * TICK_MILLIS;
                fixture.sleepMillis(Math.max(0, scheduledMillis - fixture.getTimeMillis()));
                fixture.await(appendBudget.whenAvailable());
                List<Append> appends = writers.stream()
                        .map(writer -> createAppend(writer, sequence))
                        .toList();
                latenciesMillis.add(container.append(appends, () -> {}).thenApply(outcomes -> {
                    outcomes.forEach(Outcome::getOrThrow);
                    return fixture.getTimeMillis() - scheduledMillis;
                }));
            }
        }

        /** Makes the next call of {@link #sendAppends} resend all ticks from the first unacknowledged one. */
        void rewindToFirstFailure() {
            long acknowledgedCount = latenciesMillis.stream()
                    .takeWhile(latency -> latency.state() == Future.State.SUCCESS)
                    .count();
            latenciesMillis
                    .subList((int) acknowledgedCount, latenciesMillis.size())
                    .clear();
        }

        long awaitMaxLatencyMillis() {
            return latenciesMillis.stream().mapToLong(fixture::await).max().orElseThrow();
        }

        private Append createAppend(Writer writer, long sequence) {
            return new Append(
                    writer.key(),
                    writer.generation(),
                    sequence,
                    /* acknowledgedSequence= */ 0,
                    Append.ANY_OFFSET,
                    CHECKSUM,
                    PAYLOAD,
                    0,
                    APPEND_BYTES);
        }
    }
}
