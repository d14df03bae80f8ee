package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandoffWarmUpTest {
    private static final int SEGMENT_COUNT = 1_000;
    private static final int ACTIVE_WRITERS_PER_SEGMENT = 2;

    /** A client that takes a new writer id for each connection leaves idle writers, whose rows lie between the active ones. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 2", "8, 0", "8, 2"})
    void firstAppendsAfterHandoffReadNoTable(int idleWritersPerSegment, int roundsInLiveLog) {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container owner = cluster.openContainer("a");
                    List<Long> segmentIds = IntStream.range(0, SEGMENT_COUNT)
                            .mapToObj(index -> owner.createSegment("truck/" + index, RetentionPolicy.KEEP_ALL, 0))
                            .toList()
                            .stream()
                            .map(segment -> cluster.await(segment).segmentId())
                            .toList();
                    cluster.appendToAll(
                            owner, openWriters(cluster, owner, segmentIds, 1 + idleWritersPerSegment), 1, "x");
                    List<Writer> writers = openWriters(cluster, owner, segmentIds, ACTIVE_WRITERS_PER_SEGMENT);
                    long sequence = 0;
                    for (int round = -6; round < roundsInLiveLog; round++) {
                        cluster.appendToAll(owner, writers, ++sequence, "x");
                        if (round < 0) {
                            cluster.await(owner.checkpointNow());
                        }
                    }
                    cluster.sleepMillis(1_000);

                    Container target = cluster.createContainer("b", TestCluster.CONTAINER_ID);
                    TakeoverHint position = owner.getStatus().hint();
                    cluster.await(target.prefetch(position));
                    HandoffOffer offer = cluster.await(target.createOffer(position.epoch()));
                    var release = new CompletableFuture<Void>();
                    cluster.injectFault(request -> request.key().contains("/table/"), new StoreFault.Hold(release));
                    cluster.await(target.acceptHandoff(
                            cluster.await(owner.handOffTo(offer)).orElseThrow()));

                    long nextSequence = sequence + 1;
                    CompletableFuture<Void> appends = cluster.environment
                            .scheduler()
                            .forkAction("append", () -> cluster.appendToAll(target, writers, nextSequence, "x"));
                    assertThat(cluster.environment.scheduler().awaitCompletion(appends, Duration.ofSeconds(1)))
                            .as("the appends commit while table requests hang")
                            .isTrue();
                    release.complete(null);
                    cluster.await(appends);
                });
    }

    private static List<Writer> openWriters(
            TestCluster cluster, Container container, List<Long> segmentIds, int countPerSegment) {
        List<Writer> writers = new ArrayList<>();
        for (int round = 0; round < countPerSegment; round++) {
            UUID writerId = new UUID(cluster.environment.random().nextLong(), round);
            List<WriterKey> keys = segmentIds.stream()
                    .map(segmentId -> new WriterKey(segmentId, writerId))
                    .toList();
            var opened = cluster.await(container.openWriters(keys));
            for (int index = 0; index < keys.size(); index++) {
                writers.add(new Writer(
                        segmentIds.get(index),
                        writerId,
                        opened.get(index).getOrThrow().generation()));
            }
        }
        return writers;
    }
}
