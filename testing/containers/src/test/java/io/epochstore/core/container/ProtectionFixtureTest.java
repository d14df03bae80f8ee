package io.epochstore.core.container;

import static io.epochstore.core.container.HoldTest.PREFIX_HOLD;
import static io.epochstore.core.container.HoldTest.createWithText;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.ObjectArchive;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.recovery.Takeover;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Like {@link FixtureBucketTest}, for holds, defaults of prefixes and grace periods, each in the tables and in the live log. The objects
 * are of a history that a repair began, and their last epoch has a reduced write set.
 */
class ProtectionFixtureTest {
    private static final String FILE_NAME = "protection.txt";
    private static final RetentionPolicy SIZE_LIMIT = new RetentionPolicy(0, 1 << 20);
    private static final List<String> PREFIXES = List.of("tables/", "log/");

    @ParameterizedTest
    @ValueSource(ints = {8, 9, 10, 11, 12})
    void storedRulesApplyAndGracePeriodsEnd(int formatVersion) {
        runScenario(UndoTest.CONFIG, cluster -> {
            cluster.useBuckets(1, 3);
            cluster.getObjects().putAll(ObjectArchive.readObjects(formatVersion, FILE_NAME));

            assertContent(cluster);
        });
    }

    @Test
    void currentCodeWritesEquivalentBuckets() {
        runScenario(UndoTest.CONFIG, 1, cluster -> {
            writeBuckets(cluster);
            ObjectArchive.writeCandidate(FILE_NAME, cluster.getObjects());

            assertContent(cluster);
        });
    }

    private static void writeBuckets(TestCluster cluster) {
        SimulatedBuckets buckets = cluster.useBuckets(1, 3);
        Container first = cluster.openContainer("a");
        HoldTest.setRules(cluster, first, PREFIX_HOLD);
        changeSegments(cluster, first, PREFIXES.getFirst());
        first.close();
        cluster.interruptRepair(buckets);
        cluster.repairContainer(buckets);
        cluster.releaseRepairPin(buckets);

        cluster.useWitness();
        Container second = cluster.openContainer("b");
        Writer writer = cluster.createSegment(second, "trucks/1");
        cluster.injectFault(request -> request.key().endsWith(".b3"), TestCluster.TRANSIENT_FAILURE);
        buckets.loseBucket(3);
        for (int sequence = 1; sequence <= 14; sequence++) {
            cluster.append(second, writer.newAppend(sequence, "x"));
        }
        changeSegments(cluster, second, PREFIXES.getLast());
        second.close();
        cluster.clearFaults();
        buckets.loseBucket(4);

        // Earlier owners of this format reduced the write set in such an outage.
        cluster.sleepMillis(1000);
        cluster.await(new JournalWriter(openStore(cluster), cluster.environment, readJournal(cluster))
                .submit(List.of(new JournalEdit.SetWriteSet(List.of(1, 2)))));
    }

    private static ContainerStore openStore(TestCluster cluster) {
        return new ContainerStore(
                cluster.store.getBackingStore(), TestCluster.CLUSTER.clusterId(), TestCluster.CONTAINER_ID);
    }

    private static JournalState readJournal(TestCluster cluster) {
        return new Takeover(openStore(cluster), cluster.environment)
                .recoverReadOnly(TakeoverHint.NONE)
                .orElseThrow()
                .journal();
    }

    private static void changeSegments(TestCluster cluster, Container container, String prefix) {
        HoldTest.setRules(cluster, container, createHold(prefix), createDefaults(prefix));
        long truncatedId =
                createWithText(cluster, container, prefix + "truncated").segmentId();
        cluster.await(container.truncateSegment(truncatedId, 2));
        cluster.await(container.setRetention(truncatedId, SIZE_LIMIT));
        cluster.await(container.deleteSegment(
                createWithText(cluster, container, prefix + "deleted").segmentId()));
        cluster.await(container.deleteSegment(
                cluster.createSegment(container, prefix + "empty").segmentId()));
    }

    private static SegmentRule createHold(String prefix) {
        return new SegmentRule.Hold(new SegmentRule.Key("case-2", prefix + "held", /* isPrefix= */ false), "audit");
    }

    private static SegmentRule createDefaults(String prefix) {
        return new SegmentRule.Defaults(prefix + "limited/", SIZE_LIMIT, /* deletesEmptySegments= */ true);
    }

    private static void assertContent(TestCluster cluster) {
        assertThat(readJournal(cluster).listWriteSet()).containsExactly(1, 2);
        Container container = cluster.openContainer("new");
        long heldId = cluster.await(container.getSegmentInfo("trucks/1")).segmentId();
        assertThat(cluster.readText(container, heldId, 0, Long.MAX_VALUE)).isEqualTo("x".repeat(14));
        cluster.assertFailure(ErrorCode.SEGMENT_HELD, container.deleteSegment(heldId));
        RemovalStore removals = container.getRemovals();
        for (String prefix : PREFIXES) {
            assertThat(cluster.await(container.getRules().listRules()))
                    .hasSize(5)
                    .contains(PREFIX_HOLD, createHold(prefix), createDefaults(prefix));
            List<RemovalStore.Recoverable> segments =
                    cluster.await(removals.listRecoverable(prefix, 0)).items();
            assertThat(segments)
                    .extracting(
                            RemovalStore.Recoverable::name,
                            segment -> segment.removals().getLast().endOffset())
                    .containsExactly(
                            tuple(prefix + "truncated", 2L),
                            tuple(prefix + "deleted", 4L),
                            tuple(prefix + "empty", 0L));
            for (RemovalStore.Recoverable segment : segments.subList(0, 2)) {
                assertThat(UndoTest.readRecoverable(cluster, container, segment.segmentId(), 0))
                        .isEqualTo("text");
            }
        }

        cluster.sleepMillis(2 * UndoTest.CONFIG.gc().gracePeriod().toMillis());
        assertThat(cluster.await(removals.listRecoverable("", 0)).items()).isEmpty();
    }
}
