package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.HeapShare;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RetainedHeap;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.RuleStore;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.maintenance.job.PassPermits;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Requests and stored state at the documented limits stay within their shares of a default heap. */
class LimitHeapTest {
    /** The default, without the cached table blocks, which a node gives up when it needs their heap. */
    private static final ContainerConfig CONFIG = ContainerConfig.DEFAULT.withMemory(new MemorySettings(
            MemorySettings.DEFAULT.poolBytes(),
            MemorySettings.DEFAULT.appendBytes(),
            MemorySettings.DEFAULT.recoveryBytes(),
            MemorySettings.DEFAULT.readBytes(),
            MemorySettings.DEFAULT.compactionBytes(),
            /* blockCacheBytes= */ 1 << 20,
            MemorySettings.DEFAULT.rowCacheBytes(),
            MemorySettings.DEFAULT.tableWriteBytes()));

    private static final long ROW_SHARE_BYTES = HeapShare.ROWS.computeBytes(MemorySettings.DEFAULT_HEAP_BYTES);
    private static final RetentionPolicy DEFAULT_RETENTION = new RetentionPolicy(3_600_000, 0);

    enum RuleKind {
        PREFIX_HOLD,
        SEGMENT_HOLD,
        DEFAULTS;

        /** Returns a rule with the longest strings. */
        SegmentRule createRule(int index) {
            String text = createName(index);
            return this == DEFAULTS
                    ? new SegmentRule.Defaults(text, DEFAULT_RETENTION, /* deletesEmptySegments= */ true)
                    : new SegmentRule.Hold(new SegmentRule.Key(text, text, this == PREFIX_HOLD), text);
        }
    }

    @Test
    void conditionsDoNotRetainTheStoredValues() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    Container first = cluster.openContainer("a");
                    List<Writer> writers = IntStream.range(0, 100)
                            .mapToObj(index -> cluster.createSegment(first, "truck-" + index))
                            .toList();
                    AttributeValue value = AttributeValue.wrap(new byte[Limits.MAX_ATTRIBUTE_VALUE_BYTES]);
                    for (Writer writer : writers) {
                        IntStream.range(0, Limits.MAX_ATTRIBUTE_UPDATE_ITEMS)
                                .mapToObj(index -> first.updateAttributes(
                                        writer.segmentId(),
                                        AttributeUpdate.ofPuts(
                                                List.of(new AttributeUpdate.Put(new AttributeKey(0, index), value)))))
                                .toList()
                                .forEach(cluster::await);
                    }
                    cluster.await(first.checkpointNow());
                    cluster.await(first.handOff());
                    Container container = cluster.openContainer("b");
                    CompletableFuture<Void> release = holdCommits(cluster, container, writers.getFirst());

                    List<CompletableFuture<AppendResults>> results = new ArrayList<>();
                    long retainedBytes = RetainedHeap.measureBytes(() -> {
                        var appends =
                                AppendColumns.copyOf(Lists.transform(writers, writer -> writer.newAppend(1, "x")));
                        IntStream.range(0, writers.size())
                                .forEach(index ->
                                        appends.setMetadata(index, requireAbsence(Limits.MAX_ATTRIBUTE_UPDATE_ITEMS)));
                        results.add(container.append(appends));
                        cluster.sleepMillis(20_000);
                    });

                    long storedBytes = (long) writers.size() * Limits.MAX_ATTRIBUTE_UPDATE_ITEMS * value.getSizeBytes();
                    assertThat(retainedBytes).isLessThan(storedBytes / 4);
                    release.complete(null);
                    assertThat(cluster.await(results.getFirst()).toOutcomes())
                            .allMatch(outcome -> outcome instanceof Outcome.Failure<Long> failure
                                    && failure.code() == ErrorCode.ATTRIBUTE_MISMATCH);
                });
    }

    @Test
    void refusedAppendsDoNotRetainTheirMetadata() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    CompletableFuture<Void> release = holdCommits(cluster, container, writer);

                    List<CompletableFuture<AppendResults>> results = new ArrayList<>();
                    long retainedBytes = RetainedHeap.measureBytes(() -> {
                        for (int sequence = 1; sequence <= 20; sequence++) {
                            var appends = AppendColumns.copyOf(
                                    List.of(writer.newAppend(sequence, "x"), writer.newAppend(sequence + 1, "x")));
                            appends.setMetadata(1, requireAbsence(130_000));
                            results.add(container.append(appends));
                        }
                        cluster.sleepMillis(1000);
                    });

                    assertThat(retainedBytes).isLessThan(16 << 20);
                    release.complete(null);
                    assertThat(Lists.transform(results, cluster::await)).allSatisfy(result -> {
                        assertThat(result.getFailure(0)).isNull();
                        assertThat(result.getFailure(1)).extracting("code").isEqualTo(ErrorCode.INVALID_ARGUMENT);
                    });
                });
    }

    @Test
    void scansThatCrossExpiredAttributesDoNotEachHoldTheirReadAhead() {
        runScenario(
                CONFIG.withGc(CONFIG.gc().withGracePeriod(Duration.ofDays(1))),
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    int attributeCount = 4000;
                    var appends =
                            AppendColumns.copyOf(createList(attributeCount, index -> writer.newAppend(index + 1, "x")));
                    AttributeValue value = AttributeValue.wrap(new byte[Limits.MAX_ATTRIBUTE_VALUE_BYTES]);
                    for (int index = 0; index < attributeCount; index++) {
                        var put = new AttributeUpdate.Put(
                                new AttributeKey(0, index), value, /* expiresWithAppend= */ index > 0);
                        appends.setMetadata(index, new AppendMetadata(AttributeUpdate.ofPuts(List.of(put))));
                    }
                    cluster.await(container.append(appends));
                    cluster.await(container.truncateSegment(writer.segmentId(), attributeCount));
                    cluster.await(container.checkpointNow());
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ,
                            new StoreFault.Delay(Duration.ofMillis(100)));

                    List<CompletableFuture<AttributeScan>> scans = new ArrayList<>();
                    long retainedBytes = RetainedHeap.measureBytes(() -> {
                        for (int index = 0; index < 400; index++) {
                            scans.add(container.scanAttributes(
                                    writer.segmentId(), AttributeRange.upTo(0, attributeCount - 9L * index), 1));
                        }
                        cluster.sleepMillis(8000);
                    });

                    assertThat(retainedBytes).isLessThan(24 << 20);
                    cluster.clearFaults();
                    assertThat(Lists.transform(scans, cluster::await))
                            .allSatisfy(scan -> assertThat(scan.attributes())
                                    .map(Attribute::key)
                                    .containsExactly(new AttributeKey(0, 0)));
                });
    }

    /** The decoded rules of all containers are larger than the share. */
    @ParameterizedTest
    @EnumSource
    void rulesOfAllContainersFitTheShareOfRowsWhileCommandsWait(RuleKind kind) {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    cluster.containerCount = 32;
                    for (Container container : openContainers(cluster, "a")) {
                        for (List<SegmentRule> rules : Lists.partition(
                                createList(RuleStore.MAX_RULE_COUNT, kind::createRule), RuleStore.MAX_CHANGE_COUNT)) {
                            cluster.await(container.getRules().changeRules(rules, List.of(), OptionalLong.empty()));
                        }
                        cluster.await(container.checkpointNow());
                        cluster.await(container.handOff());
                    }

                    List<Container> containers = new ArrayList<>();
                    List<CompletableFuture<SegmentInfo>> creations = new ArrayList<>();
                    List<CompletableFuture<Void>> releases = new ArrayList<>();
                    long retainedBytes = RetainedHeap.measureBytes(() -> {
                        containers.addAll(openContainers(cluster, "b"));
                        releases.add(cluster.holdCreates("b", "/log/"));
                        containers.forEach(container -> creations.add(container
                                .getRules()
                                .createSegmentWithDefaults(createName(7), 0, OptionalLong.empty())));
                        cluster.sleepMillis(30_000);
                    });

                    assertThat(retainedBytes).isLessThan(ROW_SHARE_BYTES);
                    releases.getFirst().complete(null);
                    for (int index = 0; index < containers.size(); index++) {
                        SegmentInfo segment = cluster.await(creations.get(index));
                        if (kind == RuleKind.DEFAULTS) {
                            assertThat(segment.retention()).isEqualTo(DEFAULT_RETENTION);
                        } else {
                            cluster.assertFailure(
                                    ErrorCode.SEGMENT_HELD,
                                    containers.get(index).deleteSegment(segment.segmentId()));
                        }
                    }
                });
    }

    @Test
    void idleContainersHaveLittleHeapWhichMutationsYield() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    cluster.containerCount = 1024;

                    long retainedBytes = RetainedHeap.measureBytes(() -> {
                        openContainers(cluster, "a");
                        cluster.sleepMillis(30_000);
                    });

                    assertThat(retainedBytes / cluster.containerCount).isLessThan(48 << 10);
                    assertThat(cluster.getAppendBudget("a").getCapacityBytes())
                            .isEqualTo(CONFIG.memory().appendBytes() - (192 << 20));
                });
    }

    @Test
    void stalledJobRunsInALimitedNumberOfContainersAndThenInAll() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    cluster.containerCount = 8 * PassPermits.MAX_PASSES_PER_JOB;
                    openContainers(cluster, "a");
                    openContainers(cluster, "b");
                    var release = new CompletableFuture<Void>();
                    Set<String> auditedContainers = new HashSet<>();
                    cluster.injectFault(
                            request -> {
                                boolean isListing = request.operation() == StoreRequest.Operation.LIST
                                        && request.clientName().equals("b");
                                if (isListing) {
                                    auditedContainers.add(request.key()
                                            .substring(0, request.key().indexOf('/')));
                                }
                                return isListing;
                            },
                            new StoreFault.Hold(release));

                    cluster.sleepMillis(45_000);
                    assertThat(cluster.getRuntime("b")
                                    .getStoreLoads()
                                    .getFirst()
                                    .queuedCount())
                            .isBetween(1, cluster.containerCount * 3 / 4);
                    release.complete(null);
                    cluster.sleepMillis(60_000);
                    assertThat(auditedContainers).hasSize(cluster.containerCount);
                });
    }

    static List<Container> openContainers(TestCluster cluster, String nodeId) {
        List<Container> containers = createList(cluster.containerCount, id -> cluster.createContainer(nodeId, id));
        containers.stream()
                .map(container -> container.open(TakeoverHint.NONE))
                .toList()
                .forEach(cluster::await);
        return containers;
    }

    /** Makes all later replies, refusals included, wait for the returned future. */
    private static CompletableFuture<Void> holdCommits(TestCluster cluster, Container container, Writer writer) {
        CompletableFuture<Void> release = new CompletableFuture<>();
        cluster.injectFault(
                request -> request.operation() == StoreRequest.Operation.CREATE
                        && request.key().contains("/log/"),
                new StoreFault.Hold(release));
        var _ = container.setRetention(writer.segmentId(), DEFAULT_RETENTION);
        cluster.sleepMillis(1000);
        return release;
    }

    private static AppendMetadata requireAbsence(int conditionCount) {
        return new AppendMetadata(new AttributeUpdate(
                createList(
                        conditionCount,
                        index -> new AttributeUpdate.Condition(new AttributeKey(0, index), Optional.empty())),
                List.of(),
                List.of()));
    }

    private static String createName(int index) {
        return ("%0" + Limits.MAX_NAME_BYTES + "d").formatted(index);
    }

    private static <T> List<T> createList(int size, IntFunction<T> createElement) {
        return IntStream.range(0, size).mapToObj(createElement).toList();
    }
}
