package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.Format;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch uses its transport's buffer in place, but does not keep it through a wait of unknown length. */
class AppendColumnsTest {
    private static final byte[] PAYLOAD = {'a', 'b', 'c'};

    @ParameterizedTest
    @CsvSource({"1, 4", "1, -1", "2, 3", "-1, 3", "67108864, 3"})
    void refusesRecordsAndPayloadsBeyondTheBuffer(int count, int length) {
        ByteBuf frame = encodeFrame(new Writer(1, new UUID(1, 1), 1), 1, length);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new AppendColumns(frame, 0, count, AppendColumns.RECORD_BYTES));
        assertThat(frame.refCnt()).isOne();
    }

    @Test
    void batchThatWaitsForATakeoverReleasesItsFrame() {
        runScenario(cluster -> {
            Writer writer = cluster.createSegment(cluster.openContainer("a"), "truck");
            Container successor = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            assertFrameReleasedUntil(
                    cluster, successor, writer, 1, () -> cluster.await(successor.open(TakeoverHint.NONE)));
        });
    }

    @Test
    void batchThatWaitsForItsRowsReleasesItsFrame() {
        ContainerConfig uncachedBlocks = ContainerConfig.DEFAULT.withMemory(
                new MemorySettings(1 << 30, 1 << 28, 1 << 24, 1 << 24, 1 << 24, 0, 1 << 20, 1 << 24));
        runScenario(uncachedBlocks, cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.await(first.checkpointNow());
            Container successor = cluster.openContainer("b");
            cluster.injectFault(_ -> true, TestCluster.TRANSIENT_FAILURE);
            assertFrameReleasedUntil(cluster, successor, writer, 1, cluster::clearFaults);
        });
    }

    @Test
    void batchThatWaitsForALogSlotReleasesItsFrame() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            CompletableFuture<Void> release = cluster.holdCreates("a", "");
            for (int sequence = 1; sequence <= Format.LOG_WINDOW; sequence++) {
                var _ = cluster.startAppend(container, writer.newAppend(sequence, "x"));
                cluster.sleepMillis(200);
            }
            assertFrameReleasedUntil(cluster, container, writer, Format.LOG_WINDOW + 1, () -> release.complete(null));
        });
    }

    /** Every earlier append of {@code writer} is "x". */
    private static void assertFrameReleasedUntil(
            TestCluster cluster, Container container, Writer writer, int sequence, Runnable endWait) {
        ByteBuf frame = encodeFrame(writer, sequence, PAYLOAD.length);
        CompletableFuture<AppendResults> results =
                container.append(new AppendColumns(frame, 0, 1, AppendColumns.RECORD_BYTES));
        cluster.sleepMillis(500);
        assertThat(results).isNotDone();
        assertThat(frame.refCnt()).isOne();

        frame.setZero(0, frame.capacity());
        endWait.run();
        assertThat(cluster.await(results).hasFailures()).isFalse();
        assertThat(cluster.readAll(container, writer)).isEqualTo("x".repeat(sequence - 1) + "abc");
    }

    private static ByteBuf encodeFrame(Writer writer, long sequence, int length) {
        ByteBuf frame = Unpooled.buffer();
        AppendColumns.writeRecord(
                frame,
                writer.segmentId(),
                writer.writerId().getMostSignificantBits(),
                writer.writerId().getLeastSignificantBits(),
                writer.generation(),
                sequence,
                0,
                Append.ANY_OFFSET,
                length,
                Checksums.computeCrc32c(PAYLOAD, 0, PAYLOAD.length));
        return frame.writeBytes(PAYLOAD);
    }
}
