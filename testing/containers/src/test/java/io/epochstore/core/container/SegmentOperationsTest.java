package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.container.TestCluster.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentOperationsTest {
    @Test
    void createIsRetryableOnlyWithItsToken() {
        runScenario(cluster -> {
            SegmentInfo created =
                    cluster.await(cluster.openContainer("a").createSegment("truck", RetentionPolicy.KEEP_ALL, 7));
            assertThat(created.segmentId() & 0xffff).isEqualTo(TestCluster.CONTAINER_ID);

            Container second = cluster.openContainer("b");
            assertThat(cluster.await(second.createSegment("truck", RetentionPolicy.KEEP_ALL, 7)))
                    .isEqualTo(created);
            cluster.assertFailure(ErrorCode.SEGMENT_EXISTS, second.createSegment("truck", RetentionPolicy.KEEP_ALL, 8));
            cluster.createSegment(second, "tokenless");
            cluster.assertFailure(
                    ErrorCode.SEGMENT_EXISTS, second.createSegment("tokenless", RetentionPolicy.KEEP_ALL, 0));
        });
    }

    @Test
    void invalidArgumentsAreRefused() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            long segmentId = cluster.createSegment(container, "x".repeat(255)).segmentId();
            for (String name : List.of("", "a\nb", "\ud800", "é".repeat(128))) {
                cluster.assertFailure(
                        ErrorCode.INVALID_ARGUMENT, container.createSegment(name, RetentionPolicy.KEEP_ALL, 0));
                cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, container.getSegmentInfo(name));
            }
            cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, container.listSegments("", "", 0));
            cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, container.listSegments("", "", Integer.MAX_VALUE));
            cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, container.openRead(segmentId, -1, 1));
            cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, container.openRead(segmentId, 0, -1));
            cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, container.truncateSegment(segmentId, -1));
            cluster.assertFailure(ErrorCode.OFFSET_OUT_OF_RANGE, container.truncateSegment(segmentId, 1));
            cluster.assertFailure(
                    ErrorCode.OFFSET_OUT_OF_RANGE, container.openRead(segmentId, Long.MAX_VALUE, Long.MAX_VALUE));
            cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, container.getSegmentInfo("absent"));
            for (long absentId : List.of(Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE)) {
                cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, container.findOffset(absentId, 0));
                cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, container.sealSegment(absentId));
            }
            assertThatThrownBy(() -> new RetentionPolicy(-1, 0)).hasMessageContaining("maxAgeMillis -1");
        });
    }

    @Test
    void recreatedNameGetsNewIdInLogAndTables() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer deleted = cluster.createSegment(first, "truck");
            cluster.append(first, deleted.newAppend(1, "old"));
            cluster.await(first.checkpointNow());

            Container second = cluster.openContainer("b");
            var deletion = second.deleteSegment(deleted.segmentId());
            SegmentInfo recreated = cluster.await(second.createSegment("truck", RetentionPolicy.KEEP_ALL, 0));
            assertThat(cluster.await(deletion).length()).isEqualTo(3);
            assertThat(recreated.segmentId()).isGreaterThan(deleted.segmentId());
            assertThat(cluster.await(second.getSegmentInfo("truck"))).isEqualTo(recreated);
            cluster.await(second.collectNow());

            Container third = cluster.openContainer("c");
            assertThat(cluster.await(third.getSegmentInfo("truck"))).isEqualTo(recreated);
            cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, cluster.startAppend(third, deleted.newAppend(2, "x")));
            cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, third.openRead(deleted.segmentId(), 0, 1));
        });
    }

    @Test
    void listingMergesTablesAndLogInUtf8Order() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            long deletedId = cluster.createSegment(container, "t/a").segmentId();
            List.of("s", "t/b", "t/d", "t/😀").forEach(name -> cluster.createSegment(container, name));
            cluster.await(container.checkpointNow());
            cluster.await(container.deleteSegment(deletedId));
            List.of("t/Ａ", "u").forEach(name -> cluster.createSegment(container, name));

            assertThat(cluster.await(container.listSegments("t/", "", 2)))
                    .extracting(SegmentInfo::name)
                    .containsExactly("t/b", "t/d");
            assertThat(cluster.await(container.listSegments("t/", "t/d", 3)))
                    .extracting(SegmentInfo::name)
                    .containsExactly("t/Ａ", "t/😀");
        });
    }

    @Test
    void truncationAndRetentionSurviveTakeover() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            long segmentId = writer.segmentId();
            var retention = new RetentionPolicy(0, 1 << 20);
            cluster.append(first, writer.newAppend(1, "one"));
            cluster.await(first.truncateSegment(segmentId, 3));
            cluster.await(first.setRetention(segmentId, retention));

            Container second = cluster.openContainer("b");
            assertThat(cluster.await(second.truncateSegment(segmentId, 1)))
                    .isEqualTo(new SegmentInfo(segmentId, "truck", 3, 3, false, retention, /* retentionVersion= */ 2));
            cluster.append(second, writer.newAppend(2, "two"));
            assertThat(cluster.assertFailure(ErrorCode.OFFSET_TRUNCATED, second.openRead(segmentId, 2, 1))
                            .getOffset())
                    .isEqualTo(3);
            assertThat(cluster.readText(second, segmentId, 3, 2)).isEqualTo("tw");
        });
    }

    @Test
    void findOffsetFollowsStoreClockThroughTablesAndLog() {
        runScenario(cluster -> {
            Duration skew = Duration.ofSeconds(25);
            cluster.store.setClockSkew(skew);
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            List<Long> timesMillis = new ArrayList<>(List.of(Long.MIN_VALUE));
            for (int sequence = 1; sequence <= 4; sequence++) {
                cluster.sleepMillis(3001);
                timesMillis.add(cluster.simulation.getTimeMillis() + skew.toMillis());
                cluster.append(container, writer.newAppend(sequence, "abc"));
                if (sequence == 2) {
                    cluster.await(container.checkpointNow());
                }
            }
            timesMillis.add(Long.MAX_VALUE);
            assertThat(timesMillis.stream()
                            .map(timeMillis -> cluster.await(container.findOffset(writer.segmentId(), timeMillis)))
                            .toList())
                    .containsExactly(0L, 0L, 3L, 6L, 9L, 12L);
        });
    }

    @Test
    void openReadContinuesAfterItsChunksAreCompactedAndCollected() {
        runScenario(
                ContainerConfig.DEFAULT.withMemory(
                        new MemorySettings(1 << 30, 1 << 20, 1 << 20, 1, 1 << 20, 1 << 20, 1 << 20, 1 << 24)),
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    for (int sequence = 1; sequence <= 4; sequence++) {
                        cluster.append(container, writer.newAppend(sequence, "#" + sequence));
                    }
                    cluster.await(container.openRead(writer.segmentId(), 0, 8)).close();
                    try (RangeRead read = cluster.await(container.openRead(writer.segmentId(), 1, 100))) {
                        cluster.await(container.compactNow());
                        cluster.await(container.collectNow());
                        assertThat(read.getEndOffset()).isEqualTo(8);
                        assertThat(cluster.readRemaining(read)).isEqualTo("1#2#3#4");
                    }
                });
    }

    @Test
    void lostPackFailsReadWithItsKeyAndContainerKeepsServing() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.await(container.checkpointNow());
            String packKey = cluster.findKeys("/pack/").getFirst();
            cluster.store.getBackingStore().getObjects().remove(packKey);

            try (RangeRead read = cluster.await(container.openRead(writer.segmentId(), 0, 3))) {
                assertThat(cluster.assertFailure(ErrorCode.DATA_CORRUPTED, read.readNext()))
                        .hasMessageContaining(packKey);
            }
            assertThat(cluster.append(container, writer.newAppend(2, "two"))).isEqualTo(3);
        });
    }
}
