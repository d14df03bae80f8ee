package io.epochstore.core.container;

import static io.epochstore.core.container.HoldTest.PREFIX_HOLD;
import static io.epochstore.core.container.HoldTest.createWithText;
import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.InstanceOfAssertFactories.list;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.Removal;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.write.commit.CommitPolicy;
import io.epochstore.core.write.commit.CommitSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndoTest {
    private static final long GRACE_MILLIS = 600_000;
    static final ContainerConfig CONFIG =
            ContainerConfig.DEFAULT.withGc(GcSettings.DEFAULT.withGracePeriod(Duration.ofMillis(GRACE_MILLIS)));

    @Test
    void deletedSegmentIsRecoverableThroughCompactionCollectionAndATakeover() {
        runScenario(CONFIG, cluster -> {
            Container first = cluster.openContainer("a");
            long segmentId = createWithText(cluster, first, "trucks/1").segmentId();
            var key = new AttributeKey(1, 2);
            cluster.await(first.updateAttributes(
                    segmentId,
                    new AttributeUpdate(
                            List.of(), List.of(), List.of(new AttributeUpdate.Put(key, AttributeValue.ofLongs(7))))));
            cluster.await(first.deleteSegment(segmentId));
            long successorId = cluster.createSegment(first, "trucks/1").segmentId();
            assertThat(listRecoverable(cluster, first))
                    .singleElement()
                    .returns(true, RemovalStore.Recoverable::deleted);

            Container container = cluster.openContainer("b");
            cluster.await(container.compactNow());
            cluster.await(container.collectNow());
            cluster.await(container.auditNow(0));
            cluster.sleepMillis(GRACE_MILLIS - 60_000);
            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(readRecoverable(cluster, container, segmentId, 0)).isEqualTo("text");
            assertThat(cluster.await(container.getRemovals().exportAttributes(segmentId, 4, Optional.empty())))
                    .extracting(Attribute::key)
                    .containsExactly(key);
            cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, container.openRead(segmentId, 0, 1));
            assertThat(cluster.runFsck().problems()).isEmpty();

            cluster.sleepMillis(180_000);
            assertThat(listRecoverable(cluster, container)).isEmpty();
            cluster.assertFailure(
                    ErrorCode.SEGMENT_NOT_FOUND, container.getRemovals().listCommitTimes(segmentId, 0));
            assertThat(cluster.findKeys("/segment/")).isEmpty();
            assertThat(cluster.await(container.getSegmentInfo("trucks/1")).segmentId())
                    .isEqualTo(successorId);
            cluster.assertFailure(
                    ErrorCode.SEGMENT_EXISTS, container.createSegment("trucks/1", RetentionPolicy.KEEP_ALL, 0));
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    /** The deletion follows the truncation by half a period, so it has a grace period of its own. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void emptySegmentAndItsAttributesAreRecoverableForAWholePeriod(int length) {
        runScenario(CONFIG, cluster -> {
            Container first = cluster.openContainer("a");
            long segmentId = (length == 0
                            ? cluster.createSegment(first, "trucks/1")
                            : createWithText(cluster, first, "trucks/1"))
                    .segmentId();
            var key = new AttributeKey(1, 2);
            cluster.await(first.updateAttributes(
                    segmentId,
                    new AttributeUpdate(
                            List.of(), List.of(), List.of(new AttributeUpdate.Put(key, AttributeValue.ofLongs(7))))));
            cluster.await(first.truncateSegment(segmentId, length));
            cluster.sleepMillis(GRACE_MILLIS / 2);
            cluster.await(first.deleteSegment(segmentId));

            Container container = cluster.openContainer("b");
            cluster.sleepMillis(GRACE_MILLIS - 60_000);
            assertThat(listRecoverable(cluster, container))
                    .singleElement()
                    .extracting(RemovalStore.Recoverable::removals, list(Removal.class))
                    .extracting(Removal::cause, Removal::startOffset, Removal::endOffset)
                    .containsExactly(tuple(Removal.Cause.DELETION, (long) length, (long) length));
            assertThat(cluster.await(container.getRemovals().exportAttributes(segmentId, length, Optional.empty())))
                    .extracting(Attribute::key)
                    .containsExactly(key);
            assertThat(cluster.findKeys("/segment/")).isEmpty();
            assertThat(cluster.runFsck().problems()).isEmpty();

            cluster.sleepMillis(180_000);
            assertThat(listRecoverable(cluster, container)).isEmpty();
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void eachTruncationHasItsOwnGracePeriod() {
        runScenario(CONFIG, cluster -> {
            Container container = cluster.openContainer("a");
            long segmentId = createWithText(cluster, container, "trucks/1").segmentId();
            cluster.await(container.truncateSegment(segmentId, 1));
            cluster.sleepMillis(GRACE_MILLIS / 2);
            cluster.await(container.truncateSegment(segmentId, 3));
            assertThat(readRecoverable(cluster, container, segmentId, 0)).isEqualTo("text");

            cluster.sleepMillis(GRACE_MILLIS * 3 / 4);

            cluster.assertFailure(
                    ErrorCode.OFFSET_TRUNCATED, container.getRemovals().listCommitTimes(segmentId, 0));
            assertThat(readRecoverable(cluster, container, segmentId, 1)).isEqualTo("ext");
        });
    }

    @Test
    void frequentTruncationsKeepTheRowSmallAndStillExpire() {
        runScenario(CONFIG, 1, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "trucks/1");
            cluster.append(container, writer.newAppend(1, "x".repeat(200)));
            for (int offset = 1; offset <= 200; offset++) {
                cluster.await(container.truncateSegment(writer.segmentId(), offset));
                cluster.sleepMillis(GRACE_MILLIS / 100);
            }

            RemovalStore.Recoverable segment =
                    listRecoverable(cluster, container).getFirst();
            assertThat(segment.removals().size()).isBetween(16, 18);
            assertThat(segment.startOffset()).isBetween(90L, 101L);
        });
    }

    @Test
    void removalsIncludeWhatExpiresDuringTheirGracePeriod() {
        runScenario(CONFIG, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = createWithText(cluster, container, "trucks/1");
            cluster.await(container.setRetention(writer.segmentId(), new RetentionPolicy(1000, 0)));
            cluster.sleepMillis(60_000);
            cluster.append(container, writer.newAppend(2, "more"));
            cluster.sleepMillis(60_000);

            assertThat(listRecoverable(cluster, container).getFirst().removals())
                    .extracting(Removal::startOffset, Removal::endOffset)
                    .containsExactly(tuple(0L, 8L));

            cluster.append(container, writer.newAppend(3, "last"));
            cluster.await(container.deleteSegment(writer.segmentId()));

            assertThat(listRecoverable(cluster, container).getFirst().removals())
                    .extracting(Removal::startOffset, Removal::endOffset)
                    .containsExactly(tuple(0L, 8L), tuple(8L, 12L));
        });
    }

    @Test
    void truncationBySizeUnderAWrongClockLeavesAShortenedAgeLimitItsGracePeriod() {
        runScenario(CONFIG, cluster -> {
            cluster.setNodeClockSkew(Duration.ofMinutes(5));
            Container container = cluster.openContainer("a");
            Writer writer = createWithText(cluster, container, "trucks/1");
            cluster.sleepMillis(5000);
            cluster.append(container, writer.newAppend(2, "more"));
            cluster.await(container.setRetention(writer.segmentId(), new RetentionPolicy(1000, 4)));
            cluster.sleepMillis(3 * GRACE_MILLIS);
            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(4);

            cluster.setNodeClockSkew(Duration.ZERO);
            cluster.sleepMillis(GRACE_MILLIS - 60_000);

            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(8);
            assertThat(readRecoverable(cluster, container, writer.segmentId(), 4))
                    .isEqualTo("more");
            assertThat(listRecoverable(cluster, container)
                            .getFirst()
                            .removals()
                            .getLast()
                            .startOffset())
                    .isEqualTo(4);
        });
    }

    @Test
    void shortenedLimitHasAGracePeriodFromItsFirstTruncationAndOrdinaryExpiryHasNone() {
        runScenario(CONFIG, cluster -> {
            Container container = cluster.openContainer("a");
            var limit = new RetentionPolicy(1000, 0);
            Writer shortened = createWithText(cluster, container, "trucks/1");
            Writer ordinary = cluster.openWriter(
                    container,
                    cluster.await(container.createSegment("trucks/2", limit, 0)).segmentId(),
                    new UUID(0, 1));
            cluster.append(container, ordinary.newAppend(1, "text"));
            cluster.await(container.setRetentionPaused(true));
            cluster.await(container.setRetention(shortened.segmentId(), limit));
            cluster.sleepMillis(2 * GRACE_MILLIS);

            cluster.await(container.setRetentionPaused(false));
            cluster.sleepMillis(GRACE_MILLIS - 60_000);

            assertThat(List.of(shortened, ordinary)).allMatch(writer -> cluster.getStartOffset(container, writer) == 4);
            assertThat(listRecoverable(cluster, container))
                    .extracting(RemovalStore.Recoverable::name)
                    .containsExactly("trucks/1");
            assertThat(readRecoverable(cluster, container, shortened.segmentId(), 0))
                    .isEqualTo("text");

            cluster.sleepMillis(180_000);
            cluster.append(container, shortened.newAppend(2, "more"));
            cluster.sleepMillis(60_000);
            assertThat(cluster.getStartOffset(container, shortened)).isEqualTo(8);
            assertThat(listRecoverable(cluster, container)).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdKeepsRecoverableBytesThroughARepair(boolean checkpoints) {
        runScenario(CONFIG, cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container first = cluster.openContainer("a");
            long deletedId = createWithText(cluster, first, "trucks/1").segmentId();
            long truncatedId = createWithText(cluster, first, "trucks/2").segmentId();
            cluster.await(first.deleteSegment(deletedId));
            cluster.await(first.truncateSegment(truncatedId, 4));
            HoldTest.setRules(cluster, first, PREFIX_HOLD);
            if (checkpoints) {
                cluster.await(first.collectNow());
            }
            first.close();
            cluster.interruptRepair(buckets);
            cluster.repairContainer(buckets);
            // The pin would extend the grace periods like the hold.
            cluster.releaseRepairPin(buckets);

            Container container = cluster.openContainer("b");
            cluster.sleepMillis(2 * GRACE_MILLIS);
            for (long segmentId : List.of(deletedId, truncatedId)) {
                cluster.assertFailure(
                        ErrorCode.SEGMENT_HELD, container.getRemovals().discardSegment(segmentId));
                assertThat(readRecoverable(cluster, container, segmentId, 0)).isEqualTo("text");
            }
            assertThat(cluster.runFsck().problems()).isEmpty();

            HoldTest.removeRule(cluster, container, PREFIX_HOLD);
            cluster.sleepMillis(60_000);
            assertThat(listRecoverable(cluster, container)).isEmpty();
        });
    }

    @Test
    void fsckReportsAMissingChunkOfARecoverableSegment() {
        runScenario(CONFIG, 1, cluster -> {
            Container container = cluster.openContainer("a");
            cluster.await(container.deleteSegment(
                    createWithText(cluster, container, "trucks/1").segmentId()));
            cluster.await(container.compactNow());

            cluster.findKeys("/segment/").forEach(cluster.getObjects()::remove);

            assertThat(cluster.runFsck().missingObjects()).isOne();
        });
    }

    @Test
    void listingAndUsageHavePagesAndRespectTheScope() {
        // The 4,400 sequential commits must end within the grace period.
        CommitSettings commit = CommitSettings.DEFAULT.withPolicy(CommitPolicy.ofFixedInterval(Duration.ofMillis(100)));
        runScenario(CONFIG.withCommit(commit), 1, cluster -> {
            Container container = cluster.openContainer("a");
            for (int index = 0; index < 1100; index++) {
                long segmentId = createWithText(cluster, container, "fleet/" + index % 2 + "/" + index)
                        .segmentId();
                cluster.await(
                        index % 2 == 0 ? container.deleteSegment(segmentId) : container.truncateSegment(segmentId, 1));
            }
            RemovalStore removals =
                    container.withScope(new NameScope(List.of("fleet/"))).getRemovals();

            RemovalStore.Page<RemovalStore.Recoverable> firstPage =
                    cluster.await(removals.listRecoverable("fleet/", 0));
            assertThat(firstPage.items()).hasSize(1000);
            assertThat(cluster.await(removals.listRecoverable("fleet/", firstPage.nextCursor()))
                            .items())
                    .hasSize(100);
            RemovalStore.Page<RemovalStore.Usage> usage = cluster.await(removals.measureUsage("fleet/", 1, 0));
            assertThat(usage.items())
                    .extracting(
                            RemovalStore.Usage::prefix,
                            RemovalStore.Usage::segmentCount,
                            RemovalStore.Usage::retainedBytes,
                            RemovalStore.Usage::recoverableBytes)
                    .containsExactly(tuple("fleet/0/", 0L, 0L, 2000L), tuple("fleet/1/", 500L, 1500L, 500L));
            assertThat(usage.items()).allMatch(group -> group.storedBytes() >= 2000);
            assertThat(cluster.await(removals.measureUsage("fleet/", 0, usage.nextCursor()))
                            .items())
                    .singleElement()
                    .returns(50L, RemovalStore.Usage::segmentCount);
            cluster.assertFailure(ErrorCode.ACCESS_DENIED, removals.listRecoverable("", 0));
            cluster.assertFailure(ErrorCode.ACCESS_DENIED, removals.measureUsage("", 0, 0));
        });
    }

    private static List<RemovalStore.Recoverable> listRecoverable(TestCluster cluster, Container container) {
        return cluster.await(container.getRemovals().listRecoverable("", 0)).items();
    }

    static String readRecoverable(TestCluster cluster, Container container, long segmentId, long offset) {
        long endOffset = cluster.await(container.getRemovals().listCommitTimes(segmentId, offset))
                .getLast()
                .endOffset();
        return new String(
                cluster.await(container.getRemovals().readRecoverable(segmentId, offset, (int) (endOffset - offset))),
                UTF_8);
    }
}
