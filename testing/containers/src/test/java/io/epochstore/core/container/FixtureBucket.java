package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.ObjectArchive;
import io.epochstore.simulator.StoreRequest.Operation;
import java.util.List;
import java.util.NavigableMap;
import java.util.UUID;

/**
 * A bucket that each format version has written, and what it holds.
 *
 * <p>Container 3 has four epochs, tables on two levels, packs, segment chunks, a live log in the last two epochs, pending
 * intents, garbage marked in the journal and the tables, and a truncation and a deletion that await marking. Its last owner
 * handed it off. Container 1 has one segment, and its owner crashed.
 */
final class FixtureBucket {
    static final String FILE_NAME = "bucket.txt";
    static final int OTHER_CONTAINER_ID = 1;

    /** A segment of container 3. Its writer has id 1 and has appended {@code appendCount} times. */
    record Segment(
            String name,
            long startOffset,
            String content,
            boolean sealed,
            RetentionPolicy retention,
            long appendCount) {}

    private static final RetentionPolicy RETENTION = new RetentionPolicy(1L << 40, 1L << 41);
    static final List<Segment> SEGMENTS = List.of(
            new Segment("größe", 0, "sealed", true, RETENTION, 1),
            new Segment("recreated", 0, "new", false, RetentionPolicy.KEEP_ALL, 1),
            new Segment("truck", 0, "chunk-pack-inherited-live-last", false, RetentionPolicy.KEEP_ALL, 5),
            new Segment("truncated", 6, "ve", false, RetentionPolicy.KEEP_ALL, 2));

    private FixtureBucket() {}

    static NavigableMap<String, byte[]> readObjects(int formatVersion) {
        return ObjectArchive.readObjects(formatVersion, FILE_NAME);
    }

    /** Writes an equivalent bucket with the current code. */
    static void writeBucket(TestCluster cluster) {
        Container other = cluster.createContainer("a", OTHER_CONTAINER_ID);
        cluster.await(other.open(TakeoverHint.NONE));
        cluster.append(other, cluster.createSegment(other, "other").newAppend(1, "other"));
        other.close();

        Container first = cluster.openContainer("a");
        Writer truck = cluster.createSegment(first, "truck");
        Writer truncated = cluster.createSegment(first, "truncated");
        Writer deleted = cluster.createSegment(first, "recreated");
        cluster.append(first, truck.newAppend(1, "chunk"));
        cluster.append(first, truncated.newAppend(1, "dead"));
        cluster.append(first, deleted.newAppend(1, "old"));
        cluster.await(first.compactNow());
        first.close();

        Container second = cluster.openContainer("b");
        Writer sealed = cluster.createSegment(second, "größe");
        cluster.append(second, sealed.newAppend(1, "sealed"));
        cluster.await(second.setRetention(sealed.segmentId(), RETENTION));
        cluster.append(second, truck.newAppend(2, "-pack"));
        cluster.append(second, truncated.newAppend(2, "live"));
        cluster.await(second.collectNow());
        cluster.injectFault(request -> request.operation() == Operation.DELETE, TestCluster.TRANSIENT_FAILURE);
        cluster.await(second.truncateSegment(truncated.segmentId(), 4));
        cluster.sleepMillis(50_000);
        cluster.await(second.handOff());

        // Without packs no checkpoint is published, so the log stays live and the intents pending.
        cluster.injectFault(
                request ->
                        request.operation() == Operation.DELETE || request.key().contains("/pack/"),
                TestCluster.TRANSIENT_FAILURE);
        Container third = cluster.openContainer("c");
        cluster.append(third, truck.newAppend(3, "-inherited"));
        cluster.await(third.deleteSegment(deleted.segmentId()));
        cluster.await(third.sealSegment(sealed.segmentId()));
        third.close();

        Container fourth = cluster.openContainer("d");
        cluster.append(fourth, cluster.createSegment(fourth, "recreated").newAppend(1, "new"));
        cluster.await(fourth.truncateSegment(truncated.segmentId(), 6));
        cluster.append(fourth, truck.newAppend(4, "-live"));
        cluster.append(fourth, truck.newAppend(5, "-last"));
        cluster.await(fourth.handOff());
        cluster.clearFaults();
    }

    static void assertContent(TestCluster cluster, Container container) {
        assertNames(cluster, container);
        SEGMENTS.forEach(segment -> assertSegment(cluster, container, segment));
    }

    static void assertNames(TestCluster cluster, Container container) {
        assertThat(cluster.await(container.listSegments("", "", 10)))
                .map(SegmentInfo::name)
                .isEqualTo(SEGMENTS.stream().map(Segment::name).toList());
    }

    static void assertSegment(TestCluster cluster, Container container, Segment expected) {
        SegmentInfo info = cluster.await(container.getSegmentInfo(expected.name()));
        String content = cluster.readText(container, info.segmentId(), info.startOffset(), Long.MAX_VALUE);
        OpenedWriter writer = cluster.await(
                        container.openWriters(List.of(new WriterKey(info.segmentId(), new UUID(0, 1)))))
                .getFirst()
                .getOrThrow();
        assertThat(new Segment(
                        info.name(),
                        info.startOffset(),
                        content,
                        info.sealed(),
                        info.retention(),
                        writer.lastSequence()))
                .isEqualTo(expected);
    }

    static void assertOtherContainerServes(TestCluster cluster, Container other) {
        Writer writer = cluster.openWriter(
                other, cluster.await(other.getSegmentInfo("other")).segmentId(), new UUID(0, 1));
        cluster.append(other, writer.newAppend(2, "-more"));
        cluster.await(other.compactNow());
        assertThat(cluster.readAll(other, writer)).isEqualTo("other-more");
    }
}
