package io.epochstore.core.container;

import static io.epochstore.core.container.HistoryFixture.copyObjects;
import static io.epochstore.core.container.HistoryFixture.restoreObjects;
import static io.epochstore.core.container.HistoryFixture.startHistory;
import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TailListener;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.history.IdRenewal;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The segment ids that clients use after a restore or a repair. */
class PublicIdTest {
    /**
     * A restore that has discarded an append to {@code writer}'s segment, and the creation of {@code discardedId}.
     *
     * @param container has not finished its takeover
     */
    private record Restore(
            Container container, TestCluster.Writer writer, long discardedId, Map<String, byte[]> copy) {}

    private static Restore restoreCopy(TestCluster cluster) {
        Container owner = cluster.openContainer("original");
        TestCluster.Writer writer = cluster.createSegment(owner, "truck");
        cluster.append(owner, writer.newAppend(1, "kept;"));
        Map<String, byte[]> copy = copyObjects(cluster);
        cluster.append(owner, writer.newAppend(2, "lost;"));
        long discardedId = cluster.createSegment(owner, "discarded").segmentId();
        owner.close();
        restoreObjects(cluster, copy);
        var _ = startHistory(cluster, IdRenewal.ALL);
        Container container = cluster.createContainer("restored", CONTAINER_ID);
        var _ = container.open(TakeoverHint.NONE);
        return new Restore(container, writer, discardedId, copy);
    }

    private static long findId(TestCluster cluster, Container container, String name) {
        return cluster.await(container.getSegmentInfo(name)).segmentId();
    }

    private static void assertDiverged(TestCluster cluster, CompletableFuture<?> request, long forkLength, long newId) {
        ContainerException error = cluster.assertFailure(ErrorCode.HISTORY_DIVERGED, request);
        assertThat(List.of(error.getOffset(), error.getNewSegmentId())).containsExactly(forkLength, newId);
    }

    /** Returns the first text that a subscription receives, or its failure. */
    private static CompletableFuture<String> subscribe(Container container, long segmentId, long offset) {
        var event = new CompletableFuture<String>();
        container
                .openTailSession(new TailListener<Integer>() {
                    @Override
                    public boolean isReady() {
                        return true;
                    }

                    @Override
                    public boolean offerData(Integer key, long dataOffset, ByteBuf source, int index, int length) {
                        event.complete(source.toString(index, length, UTF_8));
                        return true;
                    }

                    @Override
                    public void onEndOfSegment(Integer key, long length) {}

                    @Override
                    public void onFailure(Integer key, ContainerException failure) {
                        event.completeExceptionally(failure);
                    }

                    @Override
                    public void flush() {}
                })
                .subscribe(1, segmentId, offset);
        return event;
    }

    @Test
    void everyRequestWithTheOldIdFailsAndChangesNothing() {
        runScenario(cluster -> {
            Restore restore = restoreCopy(cluster);
            Container container = restore.container();
            long oldId = restore.writer().segmentId();
            var writerKey = new WriterKey(oldId, restore.writer().writerId());

            // These wait for the takeover, before which the instance does not know the ids.
            List<CompletableFuture<?>> requests = List.of(
                    cluster.startAppend(container, restore.writer().newAppend(2, "lost;")),
                    container
                            .openWriters(List.of(writerKey))
                            .thenApply(outcomes -> outcomes.getFirst().getOrThrow()),
                    container.removeWriter(writerKey, restore.writer().generation()),
                    container.sealSegment(oldId),
                    container.truncateSegment(oldId, 1),
                    container.setRetention(oldId, new RetentionPolicy(1, 1)),
                    container.deleteSegment(oldId),
                    container.getSegmentInfo(oldId),
                    container.findOffset(oldId, 0),
                    container.openRead(oldId, 5, 1),
                    container.openRead(oldId, 7, 1),
                    subscribe(container, oldId, 5));

            SegmentInfo current = cluster.await(container.getSegmentInfo("truck"));
            requests.forEach(request -> assertDiverged(cluster, request, 5, current.segmentId()));
            assertThat(cluster.await(container.listSegments("", "", 10))).containsExactly(current);
            assertThat(current.fork()).hasValueSatisfying(fork -> {
                assertThat(List.of(fork.previousId(), fork.length())).containsExactly(oldId, 5L);
                assertThat(fork.lastCommitTimeMillis()).isPositive();
            });
            assertThat(cluster.await(subscribe(container, current.segmentId(), 0)))
                    .isEqualTo("kept;");
        });
    }

    @Test
    void oldIdReadsOnlyBelowTheForkLength() {
        runScenario(cluster -> {
            Restore restore = restoreCopy(cluster);
            Container container = restore.container();
            long oldId = restore.writer().segmentId();
            TestCluster.Writer writer = cluster.openWriter(
                    container,
                    findId(cluster, container, "truck"),
                    restore.writer().writerId());
            cluster.append(container, writer.newAppend(2, "new;"));

            assertThat(cluster.readAll(container, writer)).isEqualTo("kept;new;");
            assertThat(cluster.readText(container, oldId, 1, 4)).isEqualTo("ept;");
            try (RangeRead read = cluster.await(container.openRead(oldId, 0, Long.MAX_VALUE))) {
                ByteBuf bytes = cluster.await(read.readNext()).orElseThrow();
                assertThat(bytes.toString(UTF_8)).isEqualTo("kept;");
                bytes.release();
                assertDiverged(cluster, read.readNext(), 5, writer.segmentId());
            }
        });
    }

    @Test
    void newSegmentGetsNoIdOfADiscardedHistory() {
        runScenario(cluster -> {
            Restore restore = restoreCopy(cluster);
            long firstId = cluster.createSegment(restore.container(), "first").segmentId();
            assertDiverged(cluster, restore.container().deleteSegment(restore.discardedId()), 0, 0);
            restore.container().close();

            restoreObjects(cluster, restore.copy());
            var _ = startHistory(cluster, IdRenewal.ALL);
            Container sibling = cluster.openContainer("sibling");
            long secondId = cluster.createSegment(sibling, "second").segmentId();

            assertThat(List.of(restore.discardedId(), firstId, secondId)).doesNotHaveDuplicates();
            assertDiverged(cluster, sibling.getSegmentInfo(firstId), 0, 0);
            cluster.await(sibling.deleteSegment(secondId));
            assertThat(cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, sibling.getSegmentInfo(secondId)))
                    .hasMessageContaining(Long.toString(secondId));
        });
    }

    @Test
    void eachIdOfALineageKeepsItsOwnForkLength() {
        runScenario(cluster -> {
            Restore restore = restoreCopy(cluster);
            Container second = restore.container();
            TestCluster.Writer writer = cluster.openWriter(
                    second, findId(cluster, second, "truck"), restore.writer().writerId());
            cluster.append(second, writer.newAppend(2, "new;"));
            long unaffectedId = cluster.createSegment(second, "unaffected").segmentId();

            var _ = startHistory(cluster, IdRenewal.of(Set.of(restore.writer().segmentId())));
            var _ = startHistory(cluster, IdRenewal.NONE);
            Container last = cluster.openContainer("last");

            SegmentInfo current = cluster.await(last.getSegmentInfo("truck"));
            assertDiverged(cluster, last.getSegmentInfo(restore.writer().segmentId()), 5, current.segmentId());
            assertDiverged(cluster, last.getSegmentInfo(writer.segmentId()), 9, current.segmentId());
            assertThat(current.fork().orElseThrow().previousId()).isEqualTo(writer.segmentId());
            assertThat(cluster.await(last.getSegmentInfo(unaffectedId)).fork()).isEmpty();
            assertThat(cluster.assertFailure(ErrorCode.OFFSET_OUT_OF_RANGE, last.openRead(unaffectedId, 1, 1)))
                    .hasMessageEndingWith("segment " + unaffectedId);
        });
    }

    @Test
    void callerWithoutAGrantLearnsNoNewId() {
        runScenario(cluster -> {
            Restore restore = restoreCopy(cluster);
            var otherNames = new NameScope(List.of("other"));

            var _ = cluster.assertFailure(
                    ErrorCode.ACCESS_DENIED,
                    restore.container()
                            .withScope(otherNames)
                            .getSegmentInfo(restore.writer().segmentId()));
        });
    }
}
