package io.epochstore.core.bucket;

import static io.epochstore.core.bucket.BucketFixture.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Comparators;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.log.FenceLease;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.http.UploadPacing;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonitoredBucketsTest {
    private static final Duration SLOW_LATENCY = Duration.ofMillis(600);
    private static final Duration FAST_LATENCY = Duration.ofMillis(30);
    private static final int MANY_BUCKETS = 40;
    private static final int PACK_SIZE_BYTES = 24_000_000;

    @Test
    void slowBucketGetsNoChunksUntilItRecovers() {
        runScenario(4, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            assertThat(sampleChoices(buckets)).containsExactly(0, 1, 2, 3);

            fixture.getStore("format2").setLatencyModel(_ -> SLOW_LATENCY);
            fixture.runTicks(buckets, 3, () -> startCreate(fixture, buckets, "key.b2"));
            assertThat(sampleChoices(buckets)).containsExactly(0, 1, 3);
            assertThat(buckets.isReachable(2)).isTrue();
            fixture.runTicks(
                    buckets,
                    30,
                    () -> assertThat(buckets.hasBetterAlternative(2)).isTrue());

            fixture.getStore("format2").setLatencyModel(_ -> Duration.ofMillis(30));
            fixture.runTicks(buckets, 15);
            assertThat(sampleChoices(buckets)).containsExactly(0, 1, 2, 3);
        });
    }

    @Test
    void busyBucketStaysHealthyWhenIdleOnesAreJustAsSlow() {
        runScenario(4, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.cluster.bucketNames().forEach(name -> fixture.getStore(name).setLatencyModel(_ -> SLOW_LATENCY));
            fixture.runTicks(buckets, 30, () -> {
                startCreate(fixture, buckets, "key.b2");
                assertThat(buckets.isHealthy(2)).isTrue();
            });
        });
    }

    /** At 1 MB/s, the bucket also answers nothing for longer than it takes to become unreachable. */
    @ParameterizedTest
    @ValueSource(ints = {1_000_000, 6_000_000})
    void ownPackMakesNoBucketWorseThanItsEqualPeers(int bytesPerSecond) {
        runScenario(4, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.runTicks(buckets, 3);
            Duration packDuration = Duration.ofSeconds(PACK_SIZE_BYTES / bytesPerSecond);

            for (int bucket : List.of(1, 2, 3, 1)) {
                Duration endTime = fixture.getElapsedTime().plus(packDuration);
                fixture.getStore("format" + bucket)
                        .setLatencyModel(request -> request.key().startsWith("pack")
                                ? packDuration
                                : Comparators.max(
                                        FAST_LATENCY,
                                        Comparators.min(
                                                packDuration.dividedBy(4), endTime.minus(fixture.getElapsedTime()))));
                startPack(fixture, buckets, bucket);
                fixture.runTicks(buckets, (int) packDuration.toSeconds() + 1, () -> {
                    startCreate(fixture, buckets, "key.b" + bucket);
                    assertThat(buckets.getStatus(bucket).slow()).isFalse();
                    assertThat(buckets.hasBetterAlternative(bucket)).isFalse();
                });
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 60_000})
    void bucketThatReceivesAPackIsLeftIfItsPeersAcceptPacksFaster(int latencyMillis) {
        runScenario(4, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.cluster
                    .bucketNames()
                    .forEach(name -> fixture.getStore(name)
                            .setLatencyModel(request ->
                                    request.key().startsWith("pack") ? Duration.ofMillis(200) : FAST_LATENCY));
            startPack(fixture, buckets, 1);
            fixture.runTicks(buckets, 3);

            fixture.getStore("format2")
                    .setLatencyModel(request -> request.key().startsWith("pack")
                            ? Duration.ofMinutes(1)
                            : Duration.ofMillis(latencyMillis));
            startPack(fixture, buckets, 2);
            fixture.runTicks(buckets, 4, () -> startCreate(fixture, buckets, "key.b2"));

            assertThat(buckets.hasBetterAlternative(2)).isTrue();
        });
    }

    /** The peers accept 50 MB/s. The slow bucket holds a full pack and over a second of log chunks. */
    @Test
    void uploadsThatAccumulateInASlowBucketDoNotHideIt() {
        runScenario(4, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.getStore("format1")
                    .setLatencyModel(
                            request -> request.key().startsWith("pack") ? Duration.ofMillis(480) : FAST_LATENCY);
            startPack(fixture, buckets, 1);
            fixture.runTicks(buckets, 3);

            fixture.getStore("format2").setLatencyModel(request -> switch (request.key()) {
                case "pack.b2" -> Duration.ofSeconds(10);
                case "log.b2" -> Duration.ofMillis(1500);
                default -> SLOW_LATENCY;
            });
            startPack(fixture, buckets, 2);
            startPack(fixture, buckets, 2);
            ByteBuf logChunk = Unpooled.wrappedBuffer(new byte[1_900_000]);
            fixture.runTicks(buckets, 4, () -> {
                var _ = buckets.getStore().createAsync("log.b2", logChunk, fixture.scheduler);
            });

            assertThat(buckets.hasBetterAlternative(2)).isTrue();
        });
    }

    /** Each bucket accepts 6 MB/s, and the log sends 8 MB/s to one of them. */
    @Test
    void pacedUploadsOfThePeersExplainTheQueueOfALog() {
        runScenario(4, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.getStore("format1")
                    .setLatencyModel(
                            request -> request.key().startsWith("pack") ? Duration.ofSeconds(4) : FAST_LATENCY);
            var _ = new UploadPacing(Duration.ofSeconds(4), 1, _ -> 0).applyTo(() -> {
                startPack(fixture, buckets, 1);
                return 0;
            });
            fixture.runTicks(buckets, 5);

            Duration startTime = fixture.getElapsedTime();
            fixture.getStore("format2")
                    .setLatencyModel(_ -> FAST_LATENCY.plus(
                            fixture.getElapsedTime().minus(startTime).dividedBy(3)));
            ByteBuf logChunk = Unpooled.wrappedBuffer(new byte[1_600_000]);
            fixture.runTicks(buckets, 10, () -> {
                var _ = buckets.getStore().createAsync("log.b2", logChunk, fixture.scheduler);
                assertThat(buckets.isHealthy(2)).isTrue();
            });
        });
    }

    @Test
    void shortDelayOfTheNodeMakesNoSeldomUsedBucketSlow() {
        runScenario(MANY_BUCKETS, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.runTicks(buckets, 3);

            setLatencies(fixture, SLOW_LATENCY);
            IntStream.range(0, 8).forEach(_ -> startCreate(fixture, buckets, "key.b7"));
            fixture.scheduler.sleep(SLOW_LATENCY);
            setLatencies(fixture, FAST_LATENCY);

            fixture.runTicks(buckets, 5, () -> assertThat(buckets.isHealthy(7)).isTrue());
        });
    }

    @Test
    void busyBucketsOfASlowNodeStayHealthyAmongManyIdleOnes() {
        runScenario(MANY_BUCKETS, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.runTicks(buckets, 3);

            setLatencies(fixture, SLOW_LATENCY);
            fixture.runTicks(
                    buckets,
                    30,
                    () -> IntStream.range(10, 18).forEach(bucket -> {
                        startCreate(fixture, buckets, "key.b" + bucket);
                        assertThat(buckets.isHealthy(bucket)).isTrue();
                    }));
        });
    }

    @Test
    void verdictOnOneOfManyBucketsProbesFewOthers() {
        runScenario(MANY_BUCKETS, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.runTicks(buckets, 3);

            fixture.getStore("format7").setLatencyModel(_ -> SLOW_LATENCY);
            fixture.runTicks(buckets, 3, () -> startCreate(fixture, buckets, "key.b7"));

            assertThat(buckets.hasBetterAlternative(7)).isTrue();
            assertThat(fixture.cluster.bucketNames())
                    .filteredOn(name -> fixture.getObjects(name).containsKey(ProbeObjects.HEALTH_KEY))
                    .hasSizeLessThan(MANY_BUCKETS / 4);
        });
    }

    @Test
    void workStaysInASlowBucketWhoseLatencyIsNormalAgain() {
        runScenario(4, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.getStore("format2").setLatencyModel(_ -> SLOW_LATENCY);
            fixture.runTicks(buckets, 3, () -> startCreate(fixture, buckets, "key.b2"));
            assertThat(buckets.hasBetterAlternative(2)).isTrue();

            setLatencies(fixture, FAST_LATENCY);
            fixture.runTicks(buckets, 2, () -> startCreate(fixture, buckets, "key.b2"));

            assertThat(buckets.isHealthy(2)).isFalse();
            assertThat(buckets.hasBetterAlternative(2)).isFalse();
        });
    }

    @Test
    void pacedUploadIsNoStallUntilItsPacingHasEnded() {
        runScenario(4, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.getStore("format2").setLatencyModel(_ -> Duration.ofMinutes(1));
            var _ = new UploadPacing(Duration.ofSeconds(4), 1, _ -> 0)
                    .applyTo(() -> buckets.getStore()
                            .createAsync("pack.b2", Unpooled.wrappedBuffer(new byte[1]), fixture.scheduler));

            fixture.runTicks(
                    buckets,
                    4,
                    () -> assertThat(buckets.getStatus(2).stalledTicks()).isZero());
            fixture.runTicks(buckets, 3);
            assertThat(buckets.isReachable(2)).isFalse();
        });
    }

    @Test
    void outageOfAllBucketsOffersNoAlternative() {
        runScenario(4, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.cluster
                    .bucketNames()
                    .forEach(name -> fixture.getStore(name).setLatencyModel(_ -> Duration.ofSeconds(20)));
            fixture.runTicks(buckets, 10, () -> {
                startCreate(fixture, buckets, "key.b2");
                assertThat(buckets.hasBetterAlternative(2)).isFalse();
            });
            assertThat(buckets.isReachable(2)).isFalse();
        });
    }

    @Test
    void unresponsiveBucketTellsTheTimeOnlyIfNoOtherDoes() {
        runScenario(3, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.runTicks(buckets, 10);
            fixture.setFailing("format2", true);
            fixture.runTicks(buckets, 15);
            assertThat(buckets.estimateTimesMillis().getCount()).isEqualTo(2);

            fixture.cluster.bucketNames().forEach(name -> fixture.setFailing(name, true));
            fixture.runTicks(buckets, 15);
            assertThat(buckets.estimateTimesMillis().getCount()).isEqualTo(3);

            fixture.setFailing("format2", false);
            assertThat(buckets.getStore().exists("key.b2")).isFalse();
            assertThat(buckets.isReachable(2)).isFalse();
            assertThat(buckets.isUnresponsive(2)).isFalse();
            assertThat(buckets.estimateTimesMillis().getCount()).isEqualTo(1);
        });
    }

    @Test
    void runningNodeUsesAnAddedBucketOnlyAfterItHasVerifiedIt() {
        runScenario(1, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.editor.changeBuckets(Role.CHUNK, List.of("added"), List.of());
            fixture.setFailing("added", true);
            fixture.runTicks(
                    buckets, 10, () -> assertThat(sampleChoices(buckets)).containsExactly(BucketLayout.HASHED));

            fixture.setFailing("added", false);
            fixture.runTicks(buckets, 15);
            assertThat(sampleChoices(buckets)).containsExactly(BucketLayout.HASHED, 1);
        });
    }

    @Test
    void keyInAnUnknownBucketMakesTheNodeReadTheNextRecord() {
        runScenario(1, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            assertThatThrownBy(() -> buckets.getStore().exists("key.b1")).hasMessageContaining("no bucket record");
            fixture.editor.changeBuckets(Role.CHUNK, List.of("added"), List.of());
            fixture.getObjects("added").put("key.b1", new byte[1]);

            assertThat(buckets.getStore().exists("key.b1")).isTrue();
        });
    }

    @Test
    void bucketThatReturnsEmptyReportsNoAbsenceAndAcceptsNothing() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("a", "b", "c"), List.of());
            MonitoredBuckets buckets = fixture.startNode();
            assertThat(buckets.findUnusableBuckets(Duration.ofSeconds(5))).isEmpty();
            fixture.setFailing("b", true);
            fixture.runTicks(buckets, 5, () -> startCreate(fixture, buckets, "key.b2"));
            fixture.getObjects("b").clear();
            fixture.setFailing("b", false);
            fixture.runTicks(buckets, 5, () -> startCreate(fixture, buckets, "key.b2"));

            assertThat(fixture.getObjects("b")).isEmpty();
            assertThatThrownBy(() -> buckets.getStore().exists("key.b2")).hasMessageContaining("lacks the identity");
            assertThat(buckets.getListedBuckets()).containsExactly(0, 1, 3);
        });
    }

    @Test
    void busyBucketThatIsEmptiedWithoutAnOutageBecomesUnreachable() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("a", "b", "c"), List.of());
            MonitoredBuckets buckets = fixture.startNode();
            assertThat(buckets.findUnusableBuckets(Duration.ofSeconds(5))).isEmpty();

            fixture.getObjects("b").clear();
            fixture.runTicks(buckets, 15, () -> {
                var _ = buckets.getStore().readAsync("key.b2", ByteRange.all(), fixture.scheduler);
            });

            assertThat(buckets.isReachable(2)).isFalse();
            assertThatThrownBy(() -> buckets.getStore().exists("key.b2")).hasMessageContaining("lacks the identity");
        });
    }

    @Test
    void logIsFastThroughABusyStartAndABusySecondButNotThroughALastingSlowdown() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("a"), List.of());
            MonitoredBuckets buckets = fixture.startNode();
            BiPredicate<Integer, Integer> isFastAfterReads = (readCount, latencyMillis) -> {
                fixture.getStore("a").setLatencyModel(_ -> Duration.ofMillis(latencyMillis));
                IntStream.range(0, readCount).forEach(_ -> {
                    var _ = buckets.getStore().exists("key.b1");
                });
                return FenceLease.isLogFast(buckets);
            };

            assertThat(isFastAfterReads.test(200, 40)).isTrue();
            assertThat(isFastAfterReads.test(1500, 3)).isTrue();
            assertThat(isFastAfterReads.test(200, 40)).isTrue();
            assertThat(isFastAfterReads.test(1000, 40)).isFalse();
        });
    }

    @Test
    void concurrentRequestsShareTheVerificationOfABucket() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("a"), List.of());
            MonitoredBuckets buckets = fixture.startNode();
            var requestCount = new AtomicInteger();
            fixture.getStore("a").addObserver(_ -> requestCount.incrementAndGet());

            IntStream.range(0, 100)
                    .mapToObj(_ -> buckets.getStore().readAsync("key.b1", ByteRange.all(), fixture.scheduler))
                    .toList()
                    .forEach(read -> assertThat(fixture.scheduler.await(read)).isEmpty());

            assertThat(requestCount).hasValueBetween(101, 130);
        });
    }

    @Test
    void commandVerifiesBucketsWithoutAProbeObject() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("a"), List.of());

            assertThat(fixture.startNode().findUnusableBuckets(Duration.ofSeconds(5)))
                    .isEmpty();
            fixture.scheduler.sleep(Duration.ofSeconds(1));

            assertThat(fixture.getObjects("a")).doesNotContainKey(ProbeObjects.HEALTH_KEY);
        });
    }

    @Test
    void lateProbeDoesNotRestoreTheIdentityOfAnEmptiedBucket() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("a", "b", "c"), List.of());
            var release = new CompletableFuture<Void>();
            fixture.getStore("b")
                    .setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                            ? new StoreFault.Hold(release)
                            : new StoreFault.None());
            fixture.runTicks(fixture.startNode(), 2);

            fixture.getObjects("b").clear();
            release.complete(null);
            fixture.scheduler.sleep(Duration.ofSeconds(1));

            assertThat(fixture.getObjects("b")).containsOnlyKeys(ProbeObjects.HEALTH_KEY);
            assertThat(fixture.startNode().findUnusableBuckets(Duration.ofSeconds(5)))
                    .containsExactly(2);
        });
    }

    @Test
    void retiredBucketConfirmsDeletionsAndNoCreate() {
        runScenario(1, fixture -> {
            fixture.editor.changeBuckets(Role.LOG, List.of("lost"), List.of());
            fixture.setFailing("lost", true);
            MonitoredBuckets buckets = fixture.startNode();
            fixture.editor.changeBuckets(Role.LOG, List.of("replacement"), List.of(1));
            fixture.runTicks(buckets, 5);
            assertThat(buckets.isReachable(1)).isFalse();

            fixture.editor.completeRetirement(1);
            fixture.runTicks(buckets, 5);
            assertThat(buckets.isReachable(1)).isTrue();
            assertThat(buckets.getStore().delete(List.of("key.b1")).deletedKeys())
                    .containsExactly("key.b1");
            assertThat(buckets.getStore().create("key.b1", Unpooled.wrappedBuffer(new byte[1])))
                    .isEqualTo(CreateResult.ALREADY_EXISTS);
            assertThat(buckets.getStore().exists("key.b1")).isFalse();
        });
    }

    @Test
    void deletionWaitsForAnAbandonedUpload() {
        runScenario(2, fixture -> {
            MonitoredBuckets buckets = fixture.startNode();
            fixture.getStore("format1")
                    .setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                            ? new StoreFault.Delay(Duration.ofSeconds(10))
                            : new StoreFault.None());
            startCreate(fixture, buckets, "key.b1");
            buckets.getStore().delete(List.of("key.b1"));
            fixture.scheduler.sleep(Duration.ofSeconds(20));

            assertThat(fixture.getObjects("format1")).doesNotContainKey("key.b1");
        });
    }

    private static void setLatencies(BucketFixture fixture, Duration latency) {
        fixture.cluster.bucketNames().forEach(name -> fixture.getStore(name).setLatencyModel(_ -> latency));
    }

    private static void startPack(BucketFixture fixture, MonitoredBuckets buckets, int bucket) {
        var _ = buckets.getStore()
                .createAsync("pack.b" + bucket, Unpooled.wrappedBuffer(new byte[PACK_SIZE_BYTES]), fixture.scheduler);
    }

    private static void startCreate(BucketFixture fixture, MonitoredBuckets buckets, String key) {
        var _ = buckets.getStore().createAsync(key, Unpooled.wrappedBuffer(new byte[1]), fixture.scheduler);
    }

    private static Set<Integer> sampleChoices(MonitoredBuckets buckets) {
        return Stream.generate(buckets::chooseChunkBucket).limit(200).collect(Collectors.toCollection(TreeSet::new));
    }
}
