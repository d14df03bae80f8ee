package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.RuleStore;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldTest {
    static final SegmentRule.Hold PREFIX_HOLD =
            new SegmentRule.Hold(new SegmentRule.Key("case-1", "trucks/", true), "lawsuit");
    private static final RetentionPolicy ONE_MINUTE = new RetentionPolicy(60_000, 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdCoversExistingAndFutureSegmentsAfterATakeover(boolean checkpoints) {
        runScenario(TestConfigs.WITHOUT_CACHES, cluster -> {
            Container first = cluster.openContainer("a");
            Writer existing = createWithText(cluster, first, "trucks/1");
            Writer other = createWithText(cluster, first, "trucks");
            setRules(cluster, first, PREFIX_HOLD);
            if (checkpoints) {
                cluster.await(first.checkpointNow());
            }

            Container container = cluster.openContainer("b");
            Writer future = createWithText(cluster, container, "trucks/2");
            for (Writer held : List.of(existing, future)) {
                cluster.assertFailure(ErrorCode.SEGMENT_HELD, container.truncateSegment(held.segmentId(), 1));
                assertThat(cluster.assertFailure(ErrorCode.SEGMENT_HELD, container.deleteSegment(held.segmentId())))
                        .hasMessageContaining("case-1");
                cluster.await(container.sealSegment(held.segmentId()));
            }
            cluster.await(container.deleteSegment(other.segmentId()));
            cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, container.getSegmentInfo(0));
            assertThat(cluster.await(container.getRules().listRules())).containsExactly(PREFIX_HOLD);
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void reloadedRulesIncludeUncommittedChanges() {
        runScenario(
                ContainerConfig.DEFAULT.withMemory(new MemorySettings(
                        1 << 30, 1 << 28, 1 << 24, 1 << 24, 1 << 24, 1 << 24, /* rowCacheBytes= */ 0, 1 << 24)),
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer truck = createWithText(cluster, container, "trucks/1");
                    Writer bus = createWithText(cluster, container, "buses/1");
                    var busHold = new SegmentRule.Hold(new SegmentRule.Key("case-2", "buses/", true), "");
                    setRules(cluster, container, busHold);

                    CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
                    var _ = container
                            .getRules()
                            .changeRules(List.of(PREFIX_HOLD), List.of(busHold.key()), OptionalLong.empty());
                    cluster.sleepMillis(500);
                    var truckDeletion = container.deleteSegment(truck.segmentId());
                    var busDeletion = container.deleteSegment(bus.segmentId());
                    cluster.sleepMillis(500);
                    release.complete(null);

                    cluster.assertFailure(ErrorCode.SEGMENT_HELD, truckDeletion);
                    cluster.await(busDeletion);
                });
    }

    @Test
    void commitTimeDoesNotDecreaseIfAnEpochStartsWithAChangeOfRules() {
        runScenario(cluster -> {
            cluster.setNodeClockSkew(Duration.ofSeconds(20));
            createWithText(cluster, cluster.openContainer("a"), "trucks/1");
            cluster.setNodeClockSkew(Duration.ZERO);
            Container container = cluster.openContainer("b");
            CompletableFuture<Void> release = cluster.holdCreates("b", "/table/");

            setRules(cluster, container, PREFIX_HOLD);

            List<Long> commitTimesMillis = cluster.createInspector()
                    .runQuery(version -> version.liveLog().stream()
                            .map(chunk -> chunk.getHeader().commitTimeMillis())
                            .toList());
            assertThat(commitTimesMillis).hasSizeGreaterThan(1).isSorted();
            release.complete(null);
        });
    }

    @Test
    void retentionResumesAfterTheLastHold() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = createWithText(cluster, container, "trucks/1");
            var segmentHold = new SegmentRule.Hold(new SegmentRule.Key("case-2", "trucks/1", false), "");
            setRules(cluster, container, PREFIX_HOLD, segmentHold);
            cluster.await(container.setRetention(writer.segmentId(), ONE_MINUTE));

            for (SegmentRule hold : List.of(PREFIX_HOLD, segmentHold)) {
                cluster.sleepMillis(300_000);
                assertThat(cluster.readAll(container, writer)).isEqualTo("text");
                assertThat(cluster.runFsck().problems()).isEmpty();
                removeRule(cluster, container, hold);
            }
            cluster.sleepMillis(60_000);
            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(4);
        });
    }

    @Test
    void delayedReleaseDoesNotEndALaterHold() {
        runScenario(cluster -> {
            RuleStore rules = cluster.openContainer("a").getRules();
            List<SegmentRule.Key> keys = List.of(PREFIX_HOLD.key());
            cluster.await(rules.changeRules(List.of(PREFIX_HOLD), List.of(), OptionalLong.empty()));
            var version = OptionalLong.of(cluster.assertFailure(
                            ErrorCode.VERSION_MISMATCH, rules.changeRules(List.of(), keys, OptionalLong.of(0)))
                    .getOffset());

            cluster.await(rules.changeRules(List.of(PREFIX_HOLD), List.of(), version));
            cluster.await(rules.changeRules(List.of(PREFIX_HOLD), List.of(), version));

            rules = cluster.openContainer("b").getRules();
            cluster.assertFailure(ErrorCode.VERSION_MISMATCH, rules.changeRules(List.of(), keys, version));
            assertThat(cluster.await(rules.listRules())).containsExactly(PREFIX_HOLD);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdSurvivesARepair(boolean checkpoints) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container first = cluster.openContainer("a");
            Writer writer = createWithText(cluster, first, "trucks/1");
            cluster.await(first.checkpointNow());
            setRules(cluster, first, PREFIX_HOLD);
            if (checkpoints) {
                cluster.await(first.checkpointNow());
            }
            first.close();

            cluster.interruptRepair(buckets);
            cluster.repairContainer(buckets);

            Container container = cluster.openContainer("b");
            assertThat(cluster.await(container.getRules().listRules())).containsExactly(PREFIX_HOLD);
            cluster.assertFailure(ErrorCode.SEGMENT_HELD, container.deleteSegment(writer.segmentId()));
        });
    }

    @Test
    void repairSuspendsAllSegmentsIfAHoldMayBeLost() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container first = cluster.openContainer("a");
            Writer writer = createWithText(cluster, first, "trucks/1");
            cluster.await(first.checkpointNow());
            List<String> earlierTables = cluster.findKeys("/table/");
            setRules(cluster, first, PREFIX_HOLD);
            cluster.await(first.checkpointNow());
            first.close();
            cluster.findKeys("/table/").stream()
                    .filter(key -> !earlierTables.contains(key))
                    .forEach(cluster.getObjects()::remove);

            cluster.repairContainer(buckets);

            cluster.assertFailure(
                    ErrorCode.SEGMENT_SUSPENDED, cluster.openContainer("b").deleteSegment(writer.segmentId()));
        });
    }

    @Test
    void longestPrefixGivesTheDefaultRetention() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            setRules(
                    cluster,
                    container,
                    new SegmentRule.Defaults("", ONE_MINUTE, false),
                    new SegmentRule.Defaults("keep/", RetentionPolicy.KEEP_ALL, false));

            Map.of(
                            "truck",
                            ONE_MINUTE,
                            "keep/1",
                            RetentionPolicy.KEEP_ALL,
                            "kafka-internal/topics",
                            RetentionPolicy.KEEP_ALL)
                    .forEach((name, expected) -> {
                        cluster.await(container.getRules().createSegmentWithDefaults(name, 0, OptionalLong.empty()));
                        assertThat(cluster.await(container.getSegmentInfo(name)).retention())
                                .isEqualTo(expected);
                    });
            assertThat(cluster.await(container.createSegment("explicit", RetentionPolicy.KEEP_ALL, 0))
                            .retention())
                    .isEqualTo(RetentionPolicy.KEEP_ALL);
        });
    }

    @Test
    void onlyEmptySealedSegmentsWithoutAHoldExpire() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            for (String name : List.of("other", "t/expired", "t/open", "t/retaining", "trucks/held")) {
                long segmentId = createWithText(cluster, container, name).segmentId();
                cluster.await(container.truncateSegment(segmentId, name.equals("t/retaining") ? 3 : 4));
                if (!name.equals("t/open")) {
                    cluster.await(container.sealSegment(segmentId));
                }
            }
            setRules(cluster, container, PREFIX_HOLD, new SegmentRule.Defaults("t", RetentionPolicy.KEEP_ALL, true));

            cluster.sleepMillis(60_000);

            assertThat(cluster.await(container.listSegments("", "", 10)))
                    .extracting(SegmentInfo::name)
                    .containsExactly("other", "t/open", "t/retaining", "trucks/held");
        });
    }

    @Test
    void invalidChangesAreRefused() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            RuleStore rules = cluster.openContainer("a").getRules();
            IntFunction<SegmentRule> newHold = index ->
                    new SegmentRule.Hold(new SegmentRule.Key("h".repeat(255), "t/" + index, false), "r".repeat(255));
            for (List<SegmentRule> invalid : List.<List<SegmentRule>>of(
                    List.of(),
                    List.of(PREFIX_HOLD, PREFIX_HOLD),
                    List.of(new SegmentRule.Hold(new SegmentRule.Key("", "t", true), "")),
                    List.of(new SegmentRule.Hold(new SegmentRule.Key("h", "", false), "")),
                    List.of(new SegmentRule.Hold(PREFIX_HOLD.key(), "two\nlines")))) {
                cluster.assertFailure(
                        ErrorCode.INVALID_ARGUMENT, rules.changeRules(invalid, List.of(), OptionalLong.empty()));
            }
            Lists.partition(
                            IntStream.range(0, RuleStore.MAX_RULE_COUNT)
                                    .mapToObj(newHold)
                                    .toList(),
                            RuleStore.MAX_CHANGE_COUNT)
                    .forEach(batch -> cluster.await(rules.changeRules(batch, List.of(), OptionalLong.empty())));
            cluster.assertFailure(
                    ErrorCode.INVALID_ARGUMENT,
                    rules.changeRules(List.of(PREFIX_HOLD), List.of(), OptionalLong.empty()));
        });
    }

    static Writer createWithText(TestCluster cluster, Container container, String name) {
        Writer writer = cluster.createSegment(container, name);
        cluster.append(container, writer.newAppend(1, "text"));
        return writer;
    }

    static void setRules(TestCluster cluster, Container container, SegmentRule... rules) {
        cluster.await(container.getRules().changeRules(List.of(rules), List.of(), OptionalLong.empty()));
    }

    static void removeRule(TestCluster cluster, Container container, SegmentRule rule) {
        cluster.await(container.getRules().changeRules(List.of(), List.of(rule.key()), OptionalLong.empty()));
    }
}
