package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TailListener;
import io.epochstore.core.api.TailSession;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.simulator.StoreFault;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TailTest {
    private record EndOfSegment(long key, long length) {}

    /** Records subscriptions that start at offset 0, and checks that their bytes are contiguous. */
    private static final class RecordingListener implements TailListener<Long> {
        final Map<Long, String> textById = new TreeMap<>();
        final List<Object> finalEvents = new ArrayList<>();
        BooleanSupplier readiness = () -> true;
        BooleanSupplier hasRoomForResumedLive = () -> false;
        boolean refusesData;
        boolean hasRoomForTail;
        int reservedReplayBytes;
        int batchCount;
        int eventCount;

        @Override
        public boolean isReady() {
            return readiness.getAsBoolean();
        }

        @Override
        public int getReservedReplayBytes() {
            return reservedReplayBytes;
        }

        @Override
        public boolean isReadyForTail() {
            return hasRoomForTail || isReady();
        }

        @Override
        public boolean isReadyForResumedLive() {
            return hasRoomForResumedLive.getAsBoolean() || isReadyForTail();
        }

        @Override
        public boolean offerData(Long key, long offset, ByteBuf source, int index, int length) {
            assertThat(offset).isEqualTo(textById.getOrDefault(key, "").length());
            if (refusesData) {
                return false;
            }
            eventCount++;
            textById.merge(key, source.toString(index, length, StandardCharsets.UTF_8), String::concat);
            return true;
        }

        @Override
        public void onEndOfSegment(Long key, long length) {
            finalEvents.add(new EndOfSegment(key, length));
        }

        @Override
        public void onFailure(Long key, ContainerException failure) {
            finalEvents.add(failure);
        }

        @Override
        public void flush() {
            batchCount++;
        }
    }

    @Test
    void oneCommitIsPushedAsOneBatchAndSealOrDeleteEndsSubscription() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer first = cluster.createSegment(container, "first");
            Writer second = cluster.createSegment(container, "second");
            var listener = new RecordingListener();
            TailSession<Long> session = container.openTailSession(listener);
            session.subscribe(1L, first.segmentId(), 0);
            session.subscribe(2L, second.segmentId(), 0);
            session.subscribe(3L, second.segmentId(), 0);
            cluster.sleepMillis(1000);
            session.unsubscribe(3L);

            cluster.await(container.append(List.of(first.newAppend(1, "one"), second.newAppend(1, "two")), () -> {}));
            assertThat(listener.textById).isEqualTo(Map.of(1L, "one", 2L, "two"));
            assertThat(listener.batchCount).isOne();

            cluster.await(container.sealSegment(first.segmentId()));
            cluster.await(container.deleteSegment(second.segmentId()));
            assertThat(listener.finalEvents).hasSize(2).first().isEqualTo(new EndOfSegment(1, 3));
            assertThat(listener.finalEvents.getLast()).extracting("code").isEqualTo(ErrorCode.SEGMENT_NOT_FOUND);
            assertThat(listener.finalEvents.getLast())
                    .extracting("message")
                    .asString()
                    .matches("segment '.+' was deleted");
        });
    }

    @Test
    void intermittentlyReadyListenerReceivesEveryByteOnce() {
        runScenario(
                ContainerConfig.DEFAULT.withCheckpoint(
                        new CheckpointSettings(1 << 20, 3, Duration.ofSeconds(1), 1 << 20, 2)),
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    var listener = new RecordingListener();
                    TailSession<Long> session = container.openTailSession(listener);
                    session.subscribe(1L, writer.segmentId(), 0);
                    var random = cluster.simulation.newRandom();
                    var expected = new StringBuilder();
                    for (int sequence = 1; sequence <= 200; sequence++) {
                        if (random.nextInt(4) == 0) {
                            boolean ready = random.nextBoolean();
                            listener.readiness = () -> ready;
                            session.resume();
                        }
                        expected.append(sequence);
                        cluster.append(container, writer.newAppend(sequence, Integer.toString(sequence)));
                    }
                    listener.readiness = () -> false;
                    cluster.append(container, writer.newAppend(201, "last"));
                    cluster.await(container.sealSegment(writer.segmentId()));
                    assertThat(listener.textById.get(1L)).doesNotContain("last");

                    listener.readiness = () -> true;
                    session.resume();
                    cluster.sleepMillis(10_000);
                    assertThat(listener.textById).containsEntry(1L, expected + "last");
                    assertThat(listener.finalEvents).containsExactly(new EndOfSegment(1, expected.length() + 4L));
                });
    }

    @ParameterizedTest
    @CsvSource({"500, false", "60000, true"})
    void subscriptionAtItsLimitKeepsItsReadAheadOnlyDuringAShortPause(long pauseMillis, boolean expectsNewRead) {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            for (int sequence = 1; sequence <= 2; sequence++) {
                cluster.append(container, writer.newAppend(sequence, "part" + sequence));
                cluster.await(container.checkpointNow());
            }
            var listener = new RecordingListener();
            TailSession<Long> session = container.openTailSession(listener);
            session.subscribe(1L, writer.segmentId(), 0);
            session.setLimit(1L, 5);
            cluster.sleepMillis(pauseMillis);
            assertThat(listener.textById).containsEntry(1L, "part1");

            var packRead = new AtomicBoolean();
            cluster.store.setFaultInjector(request -> {
                packRead.compareAndSet(false, request.key().contains("/pack/"));
                return new StoreFault.None();
            });
            session.setLimit(1L, 10);
            cluster.sleepMillis(1000);

            assertThat(listener.textById).containsEntry(1L, "part1part2");
            assertThat(packRead.get()).isEqualTo(expectsNewRead);
        });
    }

    @Test
    void subscriptionNearTheTailPassesAReplayOnAFullStream() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer replayed = cluster.createSegment(container, "replayed");
            Writer live = cluster.createSegment(container, "live");
            cluster.append(container, replayed.newAppend(1, "x".repeat(1 << 20)));
            cluster.append(container, live.newAppend(1, "one"));
            var listener = new RecordingListener();
            listener.readiness = () -> false;
            listener.hasRoomForTail = true;
            TailSession<Long> session = container.openTailSession(listener);
            session.subscribe(1L, replayed.segmentId(), 0);
            session.subscribe(2L, live.segmentId(), 0);
            cluster.sleepMillis(1000);

            cluster.append(container, live.newAppend(2, "two"));

            assertThat(listener.textById).isEqualTo(Map.of(2L, "onetwo"));
        });
    }

    @Test
    void resumptionsWithoutADeliveryDoNotKeepTheReadAhead() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.await(container.checkpointNow());
            var listener = new RecordingListener();
            listener.refusesData = true;
            TailSession<Long> session = container.openTailSession(listener);
            session.subscribe(1L, writer.segmentId(), 0);
            cluster.sleepMillis(1000);
            var packRead = new AtomicBoolean();
            cluster.store.setFaultInjector(request -> {
                packRead.compareAndSet(false, request.key().contains("/pack/"));
                return new StoreFault.None();
            });

            for (int round = 0; round < 8; round++) {
                session.resume();
                cluster.sleepMillis(500);
            }

            assertThat(packRead).as("a new catch-up has read the bytes again").isTrue();
            listener.refusesData = false;
            session.resume();
            cluster.sleepMillis(1000);
            assertThat(listener.textById).containsEntry(1L, "one");
        });
    }

    @Test
    void smallWindowsOfManySubscriptionsCostNoRequestEach() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    int subscriptionCount = 600;
                    int length = 20;
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    cluster.append(container, writer.newAppend(1, "x".repeat(length)));
                    cluster.await(container.compactNow());
                    var requestCount = new AtomicInteger();
                    cluster.store.addObserver(
                            request -> requestCount.addAndGet(request.key().contains("/segment/") ? 1 : 0));
                    var listener = new RecordingListener();
                    TailSession<Long> session = container.openTailSession(listener);
                    for (long id = 0; id < subscriptionCount; id++) {
                        session.subscribe(id, writer.segmentId(), 0);
                        session.setLimit(id, 1);
                    }

                    for (int round = 0; round < 10 * length; round++) {
                        cluster.sleepMillis(200);
                        listener.textById.forEach((id, text) -> session.setLimit(id, text.length() + 1));
                    }

                    assertThat(listener.textById.values())
                            .hasSize(subscriptionCount)
                            .containsOnly("x".repeat(length));
                    assertThat(requestCount).hasValueLessThan(2 * subscriptionCount);
                });
    }

    @ParameterizedTest
    @CsvSource({"300, 4194304", "3000, 4194304", "5000, 1000"})
    void subscriptionsBehindHundredsOfSlowCatchUpsStartWithin30Seconds(int subscriptionCount, int length) {
        assertThat(countSubscriptionsServedIn30Seconds(subscriptionCount, length))
                .isEqualTo(subscriptionCount);
    }

    @Test
    void subscriptionsBehindManyThousandsOfSlowCatchUpsStartWithin30Seconds() {
        int subscriptionCount = 16_000;
        int servedCount = countSubscriptionsServedIn30Seconds(subscriptionCount, /* length= */ 1000);

        assertThat(servedCount).isPositive();
        assertThat(servedCount).isEqualTo(subscriptionCount);
    }

    /** Each subscription of a segment of {@code length} bytes raises its limit by one byte each second. */
    private static int countSubscriptionsServedIn30Seconds(int subscriptionCount, int length) {
        var servedCount = new AtomicInteger();
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "x".repeat(length)));
            var listener = new RecordingListener();
            TailSession<Long> session = container.openTailSession(listener);
            for (long id = 0; id < subscriptionCount; id++) {
                session.subscribe(id, writer.segmentId(), 0);
                session.setLimit(id, 1);
            }
            for (int second = 0; second < 30; second++) {
                cluster.sleepMillis(1000);
                listener.textById.forEach((id, text) -> session.setLimit(id, text.length() + 1));
            }

            servedCount.set(listener.textById.size());
        });
        return servedCount.get();
    }

    /** The catch-ups of a short segment exhaust the permits, and those of a long one the read budget. */
    @ParameterizedTest
    @CsvSource({"600, 1000", "100, 4194304"})
    void slowCatchUpsDoNotExcludeLaterOnes(int subscriptionCount, int length) {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    String content = "0123456".repeat(length).substring(0, length);
                    cluster.append(container, writer.newAppend(1, content));
                    var listener = new RecordingListener();
                    TailSession<Long> session = container.openTailSession(listener);
                    for (long id = 0; id < subscriptionCount; id++) {
                        session.subscribe(id, writer.segmentId(), 0);
                        session.setLimit(id, 1);
                    }

                    for (int second = 0; second < 60; second++) {
                        cluster.sleepMillis(1000);
                        listener.textById.forEach((id, text) -> session.setLimit(id, text.length() + 1));
                    }

                    assertThat(listener.textById).hasSize(subscriptionCount);
                    session.setLimit(0L, length);
                    cluster.sleepMillis(30_000);
                    assertThat(content.equals(listener.textById.get(0L)))
                            .as("all bytes in order")
                            .isTrue();
                });
    }

    @Test
    void replayOfShortSegmentsDoesNotStarveALiveSubscription() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    int liveCount = 4;
                    Container container = cluster.openContainer("a");
                    Writer replayed = cluster.createSegment(container, "replayed");
                    Writer live = cluster.createSegment(container, "live");
                    cluster.append(container, replayed.newAppend(1, "old"));
                    var listener = new RecordingListener();
                    TailSession<Long> session = container.openTailSession(listener);
                    for (long id = 0; id < liveCount; id++) {
                        session.subscribe(id, live.segmentId(), 0);
                    }
                    cluster.sleepMillis(1000);
                    listener.readiness = () -> listener.eventCount == 0;
                    for (long id = liveCount; id < 1000; id++) {
                        session.subscribe(id, replayed.segmentId(), 0);
                    }
                    cluster.sleepMillis(1000);
                    cluster.append(container, live.newAppend(1, "new"));

                    // The stream accepts five events a second, and a sixth from a resumed live subscription.
                    for (int second = 0; second < 10; second++) {
                        int maxEventCount = listener.eventCount + 5;
                        listener.readiness = () -> listener.eventCount < maxEventCount;
                        listener.hasRoomForResumedLive = () -> listener.eventCount < maxEventCount + 1;
                        session.resume();
                        cluster.sleepMillis(1000);
                        assertThat(listener.eventCount).isLessThanOrEqualTo(maxEventCount + 1);
                    }

                    assertThat(listener.eventCount).isGreaterThan(50);
                    assertThat(listener.textById.values())
                            .filteredOn("new"::equals)
                            .hasSize(liveCount);
                });
    }

    @Test
    void replaysProgressInRotationAlthoughAnotherContainerRefillsTheStream() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "replayed");
            cluster.append(container, writer.newAppend(1, "0123456789".repeat(30_000)));
            var listener = new RecordingListener();
            listener.readiness = () -> false;
            listener.reservedReplayBytes = 4;
            TailSession<Long> session = container.openTailSession(listener);
            for (long id = 0; id < 3; id++) {
                session.subscribe(id, writer.segmentId(), 0);
            }

            for (int drainCount = 0; drainCount < 7; drainCount++) {
                cluster.sleepMillis(1000);
                session.resume();
            }
            cluster.sleepMillis(1000);

            assertThat(listener.textById.values()).containsExactly("012345678901", "01234567", "01234567");
        });
    }

    @Test
    void subscriptionStartsOfOneTenantDoNotDelayAnother() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    long segmentId = cluster.createSegment(container, "truck").segmentId();
                    TailSession<Long> heavy = container.withTenant("heavy").openTailSession(new RecordingListener());
                    TailSession<Long> light = container.withTenant("light").openTailSession(new RecordingListener());
                    for (long id = 0; id < 10_000; id++) {
                        heavy.subscribe(id, segmentId, 0);
                        heavy.unsubscribe(id);
                    }
                    var heavyProcessed = heavy.whenProcessed();

                    light.subscribe(0L, segmentId, 0);
                    boolean waitedForAll = cluster.await(light.whenProcessed().thenApply(_ -> heavyProcessed.isDone()));

                    assertThat(waitedForAll).isFalse();
                });
    }

    @Test
    void noEventPassesTheLimit() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "stored"));
            var listener = new RecordingListener();
            TailSession<Long> session = container.openTailSession(listener);
            session.subscribe(1L, writer.segmentId(), 0);
            session.setLimit(1L, 2);
            cluster.sleepMillis(1000);
            assertThat(listener.textById).containsEntry(1L, "st");

            session.setLimit(1L, 8);
            cluster.sleepMillis(1000);
            cluster.append(container, writer.newAppend(2, "live"));
            assertThat(listener.textById).containsEntry(1L, "storedli");

            session.setLimit(1L, 100);
            cluster.sleepMillis(1000);
            assertThat(listener.textById).containsEntry(1L, "storedlive");
        });
    }

    @Test
    void refusedBytesAreOfferedAgainWithoutAnotherRead() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.await(container.checkpointNow());
            var listener = new RecordingListener();
            listener.refusesData = true;
            TailSession<Long> session = container.openTailSession(listener);
            session.subscribe(1L, writer.segmentId(), 0);
            cluster.sleepMillis(1000);
            assertThat(listener.textById).isEmpty();

            cluster.injectFault(request -> request.key().contains("/pack/"), TestCluster.TRANSIENT_FAILURE);
            listener.refusesData = false;
            session.resume();
            cluster.sleepMillis(1000);

            assertThat(listener.textById).containsEntry(1L, "one");
        });
    }

    @Test
    void fullRequestQueueDropsNoUpdateOfASubscription() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "one"));
            Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            var listener = new RecordingListener();
            TailSession<Long> session = second.openTailSession(listener);
            session.subscribe(1L, writer.segmentId(), 0);
            session.setLimit(1L, 0);
            session.subscribe(2L, writer.segmentId(), 0);
            List<CompletableFuture<Long>> appends = Stream.generate(
                            () -> cluster.startAppend(second, writer.newAppend(9, "gap")))
                    .limit(65_536)
                    .toList();
            assertThat(cluster.assertFailure(ErrorCode.OVERLOADED, appends.getLast()))
                    .hasMessageContaining("already wait");

            session.setLimit(1L, 100);
            session.unsubscribe(2L);
            cluster.await(second.open(TakeoverHint.NONE));
            cluster.sleepMillis(1000);

            assertThat(listener.textById).isEqualTo(Map.of(1L, "one"));
        });
    }

    @Test
    void invalidSubscriptionsAndHandoffAreReported() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.await(container.truncateSegment(writer.segmentId(), 1));
            var listener = new RecordingListener();
            TailSession<Long> session = container.openTailSession(listener);
            for (long offset : List.of(-1L, 0L, 4L, 3L)) {
                session.subscribe(offset, writer.segmentId(), offset);
                cluster.sleepMillis(1000);
            }
            cluster.await(container.handOff());
            session.subscribe(9L, writer.segmentId(), 3);
            cluster.sleepMillis(1);

            assertThat(listener.finalEvents)
                    .extracting("code")
                    .containsExactly(
                            ErrorCode.INVALID_ARGUMENT,
                            ErrorCode.OFFSET_TRUNCATED,
                            ErrorCode.OFFSET_OUT_OF_RANGE,
                            ErrorCode.NOT_OWNER,
                            ErrorCode.NOT_OWNER);
        });
    }

    @Test
    void unexpectedExceptionOnExecutorStopsContainer() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            var listener = new RecordingListener();
            listener.readiness = () -> {
                throw new UnsupportedOperationException("injected defect");
            };
            container.openTailSession(listener).subscribe(1L, writer.segmentId(), 0);
            cluster.sleepMillis(1000);
            cluster.append(container, writer.newAppend(1, "one"));

            cluster.assertFailedWith(container, UnsupportedOperationException.class);
            assertThat(listener.finalEvents).extracting("code").containsExactly(ErrorCode.NOT_OWNER);
        });
    }
}
