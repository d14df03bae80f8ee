package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.RuleStore;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.maintenance.job.PassPermits;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Container 0 serves while the table GETs of all other containers of its node hang. */
class TableOutageIsolationTest {
    private static final ContainerConfig CONFIG =
            ContainerConfig.DEFAULT.withGc(ContainerConfig.DEFAULT.gc().withGracePeriod(Duration.ofDays(1)));
    private static final int CONTAINER_COUNT = 7;
    private static final int ATTRIBUTE_COUNT = 4000;

    @Test
    void longScanDoesNotWaitForOtherContainers() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    List<Long> segmentIds = storeExpiredAttributes(cluster);
                    List<Container> containers = openContainers(cluster, "b");
                    IntFunction<CompletableFuture<AttributeScan>> startScan = index -> containers
                            .get(index)
                            .scanAttributes(segmentIds.get(index), AttributeRange.upTo(0, ATTRIBUTE_COUNT), 1);
                    // The delay lets each scan become a long one, and none finish, before the outage.
                    cluster.injectFault(
                            TableOutageIsolationTest::isAffectedRead, new StoreFault.Delay(Duration.ofSeconds(1)));
                    List<CompletableFuture<AttributeScan>> scans = new ArrayList<>();
                    for (int index = 1; index < CONTAINER_COUNT; index++) {
                        scans.add(startScan.apply(index));
                        scans.add(startScan.apply(index));
                    }
                    cluster.sleepMillis(4500);
                    CompletableFuture<Void> release = holdTableReads(cluster);
                    cluster.sleepMillis(2000);

                    List<CompletableFuture<AttributeScan>> healthyScans =
                            List.of(startScan.apply(0), startScan.apply(0));
                    cluster.sleepMillis(60_000);

                    assertThat(healthyScans).allMatch(CompletableFuture::isDone);
                    assertThat(scans).filteredOn(scan -> !scan.isDone()).hasSizeGreaterThan(CONTAINER_COUNT);
                    release.complete(null);
                    scans.addAll(healthyScans);
                    assertThat(Lists.transform(scans, cluster::await))
                            .allSatisfy(scan -> assertThat(scan.attributes())
                                    .map(Attribute::key)
                                    .containsExactly(new AttributeKey(0, 0)));
                });
    }

    /** A scan that retained its snapshot, and with it the headers of released log chunks, would miss the later attribute. */
    @Test
    void waitingLongScanTakesANewSnapshot() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    long segmentId = storeExpiredAttributes(cluster).getLast();
                    Container container = openContainers(cluster, "b").getLast();
                    cluster.injectFault(
                            TableOutageIsolationTest::isAffectedRead, new StoreFault.Delay(Duration.ofSeconds(1)));
                    List<CompletableFuture<AttributeScan>> scans = IntStream.range(0, 8)
                            .mapToObj(_ ->
                                    container.scanAttributes(segmentId, AttributeRange.upTo(0, ATTRIBUTE_COUNT), 1))
                            .toList();
                    cluster.sleepMillis(4500);
                    CompletableFuture<Void> release = holdTableReads(cluster);

                    var laterKey = new AttributeKey(0, ATTRIBUTE_COUNT);
                    cluster.await(container.updateAttributes(
                            segmentId,
                            AttributeUpdate.ofPuts(
                                    List.of(new AttributeUpdate.Put(laterKey, AttributeValue.ofLongs(1))))));
                    release.complete(null);

                    assertThat(Lists.transform(scans, cluster::await))
                            .filteredOn(
                                    scan -> scan.attributes().getFirst().key().equals(laterKey))
                            .hasSize(scans.size() - 1);
                });
    }

    @Test
    void ruleLoadDoesNotWaitForOtherContainers() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    List<SegmentRule> holds = IntStream.range(0, RuleStore.MAX_RULE_COUNT)
                            .mapToObj(LimitHeapTest.RuleKind.SEGMENT_HOLD::createRule)
                            .toList();
                    for (Container container : openContainers(cluster, "a")) {
                        for (List<SegmentRule> rules : Lists.partition(holds, RuleStore.MAX_CHANGE_COUNT)) {
                            cluster.await(container.getRules().changeRules(rules, List.of(), OptionalLong.empty()));
                        }
                        cluster.await(container.checkpointNow());
                        cluster.await(container.handOff());
                    }
                    // The delay keeps retention from loading the rules before the outage.
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ
                                    && request.key().contains("table/"),
                            new StoreFault.Delay(Duration.ofSeconds(1)));
                    List<Container> containers = openContainers(cluster, "b");
                    List<CompletableFuture<List<SegmentRule>>> listings = new ArrayList<>();
                    for (Container container : containers.subList(1, CONTAINER_COUNT)) {
                        listings.add(container.getRules().listRules());
                        listings.add(container.getRules().listRules());
                    }
                    cluster.sleepMillis(2500);
                    CompletableFuture<Void> release = holdTableReads(cluster);

                    CompletableFuture<List<SegmentRule>> healthyListing =
                            containers.getFirst().getRules().listRules();
                    cluster.sleepMillis(20_000);

                    assertThat(healthyListing).isDone();
                    assertThat(listings).noneMatch(CompletableFuture::isDone);
                    release.complete(null);
                    listings.add(healthyListing);
                    assertThat(Lists.transform(listings, cluster::await)).containsOnly(holds);
                });
    }

    @Test
    void jobRunsInOtherContainersWhileItHangsInMany() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    int stalledCount = 2 * PassPermits.MAX_PASSES_PER_JOB;
                    cluster.containerCount = stalledCount + 1;
                    LimitHeapTest.openContainers(cluster, "a");
                    LimitHeapTest.openContainers(cluster, "b");
                    String healthyPrefix = "c" + stalledCount + "/";
                    var healthyListingCount = new AtomicInteger();
                    var release = new CompletableFuture<Void>();
                    cluster.injectFault(
                            request -> {
                                boolean isListing = request.operation() == StoreRequest.Operation.LIST
                                        && request.clientName().equals("b");
                                boolean isHealthy = request.key().startsWith(healthyPrefix);
                                healthyListingCount.addAndGet(isListing && isHealthy ? 1 : 0);
                                return isListing && !isHealthy;
                            },
                            new StoreFault.Hold(release));
                    // The first audit of each container is due after 40 s, and the next after 5 minutes.
                    cluster.sleepMillis(60_000);
                    healthyListingCount.set(0);
                    cluster.sleepMillis(360_000);

                    KnownBug.expectFailure(
                            "bug-stalled-passes-stop-job",
                            () -> assertThat(healthyListingCount).hasPositiveValue());
                    release.complete(null);
                    cluster.sleepMillis(60_000);
                    assertThat(healthyListingCount).hasPositiveValue();
                });
    }

    @Test
    void appendDoesNotWaitForTheTableReadOfAnotherSegmentsResend() {
        runScenario(
                AttributeLoadTest.withBlockCache(0),
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer resender = cluster.createSegment(container, "truck");
                    Writer other = cluster.createSegment(container, "bus");
                    cluster.append(container, resender.newAppend(1, "x"));
                    cluster.await(container.checkpointNow());
                    var release = new CompletableFuture<Void>();
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ
                                    && request.key().contains("table/"),
                            new StoreFault.Hold(release));
                    cluster.append(container, other.newAppend(1, "x"));

                    CompletableFuture<Long> resend = cluster.startAppend(container, resender.newAppend(1, "x"));
                    CompletableFuture<Long> append = cluster.startAppend(container, other.newAppend(2, "x"));
                    cluster.sleepMillis(3000);

                    KnownBug.expectFailure(
                            "bug-table-read-delays-queued-appends",
                            () -> assertThat(append).isDone());
                    release.complete(null);
                    assertThat(cluster.await(resend)).isZero();
                    assertThat(cluster.await(append)).isEqualTo(1);
                });
    }

    /** Returns the id of a new segment in each container, in which all attributes but the first have expired. */
    private static List<Long> storeExpiredAttributes(TestCluster cluster) {
        return openContainers(cluster, "a").stream()
                .map(container -> createExpiredAttributes(cluster, container))
                .toList();
    }

    private static long createExpiredAttributes(TestCluster cluster, Container container) {
        Writer writer = cluster.createSegment(container, "truck");
        var appends = AppendColumns.copyOf(IntStream.range(0, ATTRIBUTE_COUNT)
                .mapToObj(index -> writer.newAppend(index + 1, "x"))
                .toList());
        AttributeValue value = AttributeValue.wrap(new byte[Limits.MAX_ATTRIBUTE_VALUE_BYTES]);
        for (int index = 0; index < ATTRIBUTE_COUNT; index++) {
            var put = new AttributeUpdate.Put(new AttributeKey(0, index), value, /* expiresWithAppend= */ index > 0);
            appends.setMetadata(index, new AppendMetadata(AttributeUpdate.ofPuts(List.of(put))));
        }
        cluster.await(container.append(appends));
        cluster.await(container.truncateSegment(writer.segmentId(), ATTRIBUTE_COUNT));
        cluster.await(container.checkpointNow());
        cluster.await(container.handOff());
        return writer.segmentId();
    }

    private static List<Container> openContainers(TestCluster cluster, String nodeId) {
        cluster.containerCount = CONTAINER_COUNT;
        return LimitHeapTest.openContainers(cluster, nodeId);
    }

    private static CompletableFuture<Void> holdTableReads(TestCluster cluster) {
        var release = new CompletableFuture<Void>();
        cluster.injectFault(TableOutageIsolationTest::isAffectedRead, new StoreFault.Hold(release));
        return release;
    }

    private static boolean isAffectedRead(StoreRequest request) {
        return request.operation() == StoreRequest.Operation.READ
                && request.key().contains("table/")
                && !request.key().startsWith("c0/");
    }
}
