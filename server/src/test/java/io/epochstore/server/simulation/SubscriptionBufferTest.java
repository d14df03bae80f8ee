package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.server.rpc.read.SubscriptionSink;
import io.epochstore.server.rpc.read.SubscriptionStream;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How a node divides the buffers of a stream whose client is slow. */
final class SubscriptionBufferTest {
    private static final long BUFFER_BYTES = 4 << 20;

    /** A replay of this length counts as near the tail. */
    private static final int SHORT_REPLAY_BYTES = 200_000;

    private static final List<Long> SHORT_REPLAY_IDS =
            LongStream.range(1000, 1200).boxed().toList();

    @Test
    void resumedLiveSubscriptionsHaveOneBufferBeyondThoseOfShortReplays() {
        runScenario(
                /* seed= */ 0, client -> {
                    List<Long> liveIds = LongStream.range(0, 50).boxed().toList();
                    client.startSubscriptions(liveIds, 0, 1);
                    client.appendBytes(SHORT_REPLAY_BYTES);
                    client.drainStream();
                    client.startSubscriptions(SHORT_REPLAY_IDS, 0, Long.MAX_VALUE);
                    assertThat(client.countBytes(liveIds)).isEqualTo(liveIds.size());
                    assertThat(client.countBytes(SHORT_REPLAY_IDS))
                            .isBetween(2 * BUFFER_BYTES, 2 * (BUFFER_BYTES + SHORT_REPLAY_BYTES));

                    client.removeLimits(liveIds);

                    assertThat(client.countBytes(liveIds))
                            .isBetween(BUFFER_BYTES - SHORT_REPLAY_BYTES, BUFFER_BYTES + SHORT_REPLAY_BYTES);
                });
    }

    @Test
    void longReplayGetsHalfABufferAlthoughShortReplaysRefillTheStream() {
        List<Long> deliveredBytes = new ArrayList<>();
        for (long seed = 0; seed < 6; seed++) {
            runLongReplay(seed, deliveredBytes::add);
        }

        // The long replay gets more if its GET returns before the short ones have refilled the stream.
        assertThat(Collections.min(deliveredBytes)).isEqualTo(1 + BUFFER_BYTES / 2);
    }

    private static void runLongReplay(long seed, LongConsumer onDeliveredBytes) {
        runScenario(seed, client -> {
            List<Long> longReplayIds = List.of(0L);
            int appendCount = 20;
            for (int index = 0; index < appendCount; index++) {
                client.appendBytes(SHORT_REPLAY_BYTES);
            }
            client.startSubscriptions(longReplayIds, 0, 1);
            client.startSubscriptions(SHORT_REPLAY_IDS, (appendCount - 1L) * SHORT_REPLAY_BYTES, Long.MAX_VALUE);
            client.removeLimits(longReplayIds);
            assertThat(client.countBytes(longReplayIds)).isOne();

            client.drainStream();

            onDeliveredBytes.accept(client.countBytes(longReplayIds));
        });
    }

    private static void runScenario(long seed, Consumer<SlowClient> scenario) {
        ClusterSimulation.runScript(seed, 2, run -> {
            // A requested move pins the container, which balancing could otherwise move during the scenario.
            String owner = run.getFirstSegmentOwner();
            String target = run.getCluster().getNodeHosts().stream()
                    .filter(host -> !host.equals(owner))
                    .findFirst()
                    .orElseThrow();
            int containerId = Routing.getContainerOfSegment(run.getWorkload().getFirstSegmentId());
            run.getScheduler()
                    .await(run.getWorkload()
                            .startOperatorTask((client, scheduler) ->
                                    scheduler.await(client.getAdmin().moveContainer(containerId, target))));
            var sink = new RecordingSink();
            SubscriptionStream stream = run.getCluster().getNode(target).openSubscriptionStream(sink);
            scenario.accept(new SlowClient(run, stream, sink));
            stream.close();
            assertThat(sink.unexpectedEvents).isEmpty();
        });
    }

    /** Subscribes to the first segment. Its stream drains only in {@link #drainStream}. */
    private record SlowClient(ClusterSimulation run, SubscriptionStream stream, RecordingSink sink) {
        void appendBytes(int length) {
            Workload workload = run.getWorkload();
            run.getScheduler()
                    .await(workload.startOperatorTask((_, scheduler) ->
                            scheduler.await(workload.openFirstSegmentWriter().appendPayload(length))));
        }

        void startSubscriptions(List<Long> ids, long offset, long limitOffset) {
            long segmentId = run.getWorkload().getFirstSegmentId();
            ids.forEach(id -> stream.startSubscription(id, segmentId, offset, limitOffset));
            awaitDeliveries();
        }

        void removeLimits(List<Long> ids) {
            ids.forEach(id -> stream.raiseLimit(id, Long.MAX_VALUE));
            awaitDeliveries();
        }

        void drainStream() {
            sink.drained = true;
            sink.drainActions.remove().run();
            awaitDeliveries();
        }

        long countBytes(List<Long> ids) {
            return ids.stream()
                    .mapToLong(id -> sink.bytesById.getOrDefault(id, 0L))
                    .sum();
        }

        /** Advances the simulated time until the node has sent what it can. */
        private void awaitDeliveries() {
            run.getScheduler().sleep(Duration.ofSeconds(10));
        }
    }

    private static final class RecordingSink implements SubscriptionSink {
        final Map<Long, Long> bytesById = new HashMap<>();
        final List<Object> unexpectedEvents = new ArrayList<>();
        final Queue<Runnable> drainActions = new ArrayDeque<>();
        boolean drained = true;

        @Override
        public void addData(long subscriptionId, long offset, ByteBuf source, int index, int length) {
            drained = false;
            bytesById.merge(subscriptionId, (long) length, Long::sum);
        }

        @Override
        public void addEndOfSegment(long subscriptionId, long length) {
            unexpectedEvents.add("end of subscription " + subscriptionId);
        }

        @Override
        public void addError(long subscriptionId, ErrorDetail error) {
            unexpectedEvents.add(error);
        }

        @Override
        public void flush() {}

        @Override
        public boolean isDrained() {
            return drained;
        }

        @Override
        public void runWhenDrained(Runnable action) {
            drainActions.add(action);
        }

        @Override
        public void abort(RuntimeException defect) {
            unexpectedEvents.add(defect);
        }
    }
}
