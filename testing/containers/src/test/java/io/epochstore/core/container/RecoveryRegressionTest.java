package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static io.epochstore.core.container.TestConfigs.WITHOUT_CACHES;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures in commits and recovery, most of them from other stores. See {@code docs/regression-tests.md}. */
class RecoveryRegressionTest {

    private record CrashImage(String lastRequest, Map<String, byte[]> objects, Writer writer, int acknowledgedCount) {}

    @Test
    void crashAfterEveryStoreWriteRecoversOneConsistentCommit() {
        String content = "abcdefghijkl";
        List<CrashImage> images = new ArrayList<>();
        runScenario(WITHOUT_CACHES, 1, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            var acknowledgedCount = new AtomicInteger();
            cluster.store.addObserver(request -> {
                if (request.operation() == Operation.CREATE || request.operation() == Operation.DELETE) {
                    images.add(new CrashImage(
                            request.toString(), new TreeMap<>(cluster.getObjects()), writer, acknowledgedCount.get()));
                }
            });
            for (int index = 0; index < content.length(); index++) {
                cluster.append(container, writer.newAppend(index + 1, content.substring(index, index + 1)));
                acknowledgedCount.incrementAndGet();
                cluster.await(index % 2 == 0 ? container.compactNow() : container.collectNow());
            }
        });
        assertThat(images).anyMatch(image -> image.lastRequest().contains("journal/O48"));

        for (CrashImage image : images) {
            runScenario(WITHOUT_CACHES, 1, cluster -> {
                cluster.getObjects().putAll(image.objects());
                assertThat(cluster.runFsck().problems()).as(image.lastRequest()).isEmpty();
                Container container = cluster.openContainer("b");
                String recovered = cluster.readAll(container, image.writer());
                assertThat(content).as(image.lastRequest()).startsWith(recovered);
                assertThat(recovered).as(image.lastRequest()).hasSizeGreaterThanOrEqualTo(image.acknowledgedCount());
                // The writer row must be of the same commit as the segment row.
                assertThat(cluster.append(container, image.writer().newAppend(recovered.length() + 1, "+")))
                        .isEqualTo(recovered.length());
                assertThat(cluster.readAll(container, image.writer())).isEqualTo(recovered + "+");
            });
        }
    }

    @Test
    void transientErrorsSkipNoSlotShortenNoUploadAndDoNotEndRecovery() {
        runScenario(cluster -> {
            Map<StoreRequest, Integer> attemptCounts = new HashMap<>();
            cluster.injectFault(
                    request -> attemptCounts.merge(request, 1, Integer::sum) <= 3, TestCluster.TRANSIENT_FAILURE);
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "chunk"));
            cluster.await(first.compactNow());
            cluster.append(first, writer.newAppend(2, "-pack"));
            cluster.await(first.checkpointNow());
            cluster.append(first, writer.newAppend(3, "-log"));
            first.close();

            assertThat(cluster.readAll(cluster.openContainer("b"), writer)).isEqualTo("chunk-pack-log");
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void changeWhoseCommitFailedIsNeitherVisibleNorPersisted() {
        runScenario(WITHOUT_CACHES, cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "data"));
            cluster.injectFault(request -> request.key().contains("/log/"), TestCluster.TRANSIENT_FAILURE);
            CompletableFuture<SegmentInfo> seal = first.sealSegment(writer.segmentId());
            cluster.sleepMillis(1000);
            cluster.await(first.checkpointNow());
            assertThat(cluster.await(first.getSegmentInfo("truck")).sealed()).isFalse();

            cluster.injectFault(request -> request.key().contains("/log/"), TestCluster.REJECTION);
            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, seal);
            cluster.assertFailedWith(first, ObjectStoreException.class);
            cluster.clearFaults();

            assertThat(cluster.append(cluster.openContainer("a"), writer.newAppend(2, "more")))
                    .isEqualTo(4);
        });
    }

    @Test
    void cancelledAppendKeepsItsOffsetAlthoughNoRowIsCached() {
        runScenario(WITHOUT_CACHES, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            Writer other = cluster.openWriter(container, writer.segmentId(), new UUID(0, 2));
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            container
                    .append(List.of(writer.newAppend(1, "cancelled")), () -> {})
                    .cancel(true);
            cluster.sleepMillis(600_000);
            CompletableFuture<Long> next = cluster.startAppend(container, other.newAppend(1, "-next"));
            cluster.sleepMillis(2000);

            release.complete(null);

            assertThat(cluster.await(next)).isEqualTo(9);
            assertThat(cluster.readAll(container, writer)).isEqualTo("cancelled-next");
        });
    }

    @Test
    void newNodeWithoutAHintReusesNoEpochIdOrGeneration() {
        runScenario(cluster -> {
            var previous = new Writer(0, new UUID(0, 0), 0);
            for (int epoch = 1; epoch <= 4; epoch++) {
                Container container = cluster.openContainer("node-" + epoch);
                Writer writer = cluster.createSegment(container, "truck");
                cluster.append(container, writer.newAppend(1, "epoch " + epoch));

                assertThat(container.getStatus().epoch()).isEqualTo(epoch);
                assertThat(writer.segmentId()).isGreaterThan(previous.segmentId());
                assertThat(writer.generation()).isGreaterThan(previous.generation());
                assertThat(cluster.readAll(container, writer)).isEqualTo("epoch " + epoch);

                // No segment or writer row remains from which the successor could derive its counters.
                cluster.await(container.deleteSegment(writer.segmentId()));
                cluster.await(container.collectNow());
                container.close();
                previous = writer;
            }
        });
    }

    @ParameterizedTest
    @CsvSource({
        "1, 1, 0",
        "1, 2, 3",
        "1, 4000, 500",
        "9, 1, 1",
        "-1, -1, -1",
        "1, 9223372036854775807, 9223372036854775807"
    })
    void appendsResumeAtTheCommittedEndWithAWrongHint(long epoch, long journalOffset, long logOffset) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "one"));
            cluster.await(first.collectNow());
            cluster.append(first, writer.newAppend(2, "-two"));
            first.close();

            Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            cluster.await(second.open(new TakeoverHint(epoch, journalOffset, logOffset)));

            assertThat(cluster.append(second, writer.newAppend(3, "-three"))).isEqualTo(7);
            cluster.await(second.compactNow());
            assertThat(cluster.readAll(second, writer)).isEqualTo("one-two-three");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 10_000, 100_000})
    void takeoverCostIsBoundedAfterManySmallCommits(int commitCount) {
        // Neither the size nor the age of the log can start a checkpoint here, only its chunk count.
        var checkpoints = new CheckpointSettings(64_000_000, 128, Duration.ofDays(1), 8_000_000, 8);
        runScenario(ContainerConfig.DEFAULT.withCheckpoint(checkpoints), 1, cluster -> {
            cluster.store.setLatencyModel(_ -> Duration.ofMillis(10));
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            for (int sequence = 1; sequence <= commitCount; sequence++) {
                cluster.append(first, writer.newAppend(sequence, "x"));
                assertThat(first.getStatus().backlog().liveLogChunks()).isLessThan(256);
            }
            first.close();

            Container second = cluster.openContainer("b");

            ContainerStatus.TakeoverCost cost = second.getStatus().takeover();
            assertThat(cost.duration()).isLessThanOrEqualTo(Duration.ofMillis(29 * 10));
            assertThat(cost.requestCount()).isLessThan(600);
            assertThat(cost.listRequestCount()).isZero();
            assertThat(cluster.readAll(second, writer)).hasSize(commitCount);
        });
    }

    @Test
    void tablesOfManySegmentsAreMergedAndCollectedWithoutAnyCache() {
        runScenario(WITHOUT_CACHES, 1, cluster -> {
            Container container = cluster.openContainer("a");
            for (int batch = 0; batch < 10; batch++) {
                IntStream.range(100 * batch, 100 * (batch + 1))
                        .mapToObj(index -> container.createSegment("truck-" + index, RetentionPolicy.KEEP_ALL, 0))
                        .toList()
                        .forEach(cluster::await);
                cluster.await(container.collectNow());
            }
            cluster.sleepMillis(120_000);

            assertThat(cluster.getObjects()).doesNotContainKey("c3/E1/table/O0");
            assertThat(cluster.await(cluster.openContainer("b").listSegments("", "", 2000)))
                    .hasSize(1000);
        });
    }

    @Test
    void prefetchSucceedsAlthoughTheOwnerCollectsItsTables() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            Writer writer = cluster.createSegment(owner, "truck");
            cluster.await(owner.checkpointNow());
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.clientName().equals("b") && request.key().contains("/table/"),
                    new StoreFault.Hold(release));
            Container target = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            CompletableFuture<Void> prefetch = target.prefetch(TakeoverHint.NONE);
            for (int sequence = 1; sequence <= 8; sequence++) {
                cluster.append(owner, writer.newAppend(sequence, "x"));
                cluster.await(owner.collectNow());
            }

            release.complete(null);
            cluster.await(prefetch);

            cluster.await(target.open(cluster.await(owner.handOff())));
            assertThat(cluster.readAll(target, writer)).isEqualTo("xxxxxxxx");
        });
    }
}
