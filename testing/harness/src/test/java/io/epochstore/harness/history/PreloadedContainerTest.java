package io.epochstore.harness.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.emulator.Emulator;
import io.epochstore.emulator.EmulatorOptions;
import io.epochstore.emulator.control.Operation;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens a real container on preloaded history, through the S3 adapter and two buckets of an emulator. */
@Timeout(120)
class PreloadedContainerTest {
    private static final List<String> NAMES = List.of("truck-0", "truck-1", "truck-2");
    private static final int CHUNK_COUNT = 10_000;

    private final Environment environment = SystemEnvironment.create();
    private Emulator emulator;
    private S3Stores stores;
    private History history;
    private Container container;

    @BeforeEach
    void openContainer(@TempDir Path directory) throws IOException {
        Path planFile = directory.resolve("history.json");
        List<String> buckets = List.of("first", "second");
        emulator = Emulator.start(EmulatorOptions.inMemory()
                .withBuckets(buckets)
                .withVirtualObjects(new HistoryObjectsProvider().createLoader(planFile)));
        String storeUri = "s3://first/prefix?endpoint=%1$s,s3://second?endpoint=%1$s".formatted(emulator.getEndpoint());
        stores = S3Stores.open(StoreUri.parseList(storeUri), environment, ByteBufAllocator.DEFAULT, "node");
        ClusterRecord cluster = ClusterRecord.format(stores.getBuckets(), buckets, 1, environment.random());
        long nowMillis = System.currentTimeMillis();
        history = new History(new HistoryPlan(
                1,
                cluster.clusterId(),
                1,
                CHUNK_COUNT,
                nowMillis - Duration.ofDays(730).toMillis(),
                nowMillis,
                storeUri,
                NAMES));
        history.getPlan().save(planFile);
        emulator.getControl().loadVirtualObjects();
        HistoryPreloader.preload(history, stores.getStore(), environment);
        container = new ContainerRuntime(
                        environment,
                        stores.getStore(),
                        ByteBufAllocator.DEFAULT,
                        cluster,
                        "node",
                        ContainerConfig.DEFAULT)
                .createContainer(0);
        container.open(TakeoverHint.NONE).join();
    }

    @AfterEach
    void closeContainer() {
        container.close();
        stores.close();
        emulator.close();
    }

    @Test
    void readsHistoryByOffsetAndTime() {
        Random random = new Random(1);
        for (HistorySegment segment : history.getSegments()) {
            assertThat(container.getSegmentInfo(segment.name()).join())
                    .isEqualTo(new SegmentInfo(
                            segment.id(),
                            segment.name(),
                            0,
                            segment.length(),
                            false,
                            RetentionPolicy.KEEP_ALL,
                            /* retentionVersion= */ 1));
            int length = 200_000;
            long lastOffset = segment.length() - length;
            for (long offset : new long[] {0, History.CHUNK_BYTES - 1000, random.nextLong(lastOffset), lastOffset}) {
                assertThat(readRange(segment.id(), offset, length)).isEqualTo(segment.readBytes(offset, length));
            }
            long timeMillis = random.nextLong(
                    history.getPlan().startTimeMillis(), history.getPlan().endTimeMillis());
            assertThat(container.findOffset(segment.id(), timeMillis).join())
                    .isEqualTo(segment.findOffset(timeMillis - 3000));
        }
    }

    @Test
    void continuesOffsetsAndSegmentIdsAfterHistory() {
        HistorySegment segment = history.getSegments().getLast();
        WriterKey writer = new WriterKey(segment.id(), new UUID(1, 1));
        long generation = container
                .openWriters(List.of(writer))
                .join()
                .getFirst()
                .getOrThrow()
                .generation();
        byte[] payload = "telemetry".getBytes(UTF_8);
        Append append = new Append(
                segment.id(),
                writer.writerId(),
                generation,
                1,
                0,
                Append.ANY_OFFSET,
                Checksums.computeCrc32c(payload, 0, payload.length),
                Unpooled.wrappedBuffer(payload));

        assertThat(container.append(List.of(append), () -> {}).join().getFirst().getOrThrow())
                .isEqualTo(segment.length());
        container.compactNow().join();
        assertThat(readRange(segment.id(), segment.length() - 10, 10 + payload.length))
                .startsWith(segment.readBytes(segment.length() - 10, 10))
                .endsWith(payload);
        assertThat(container
                        .createSegment("new", RetentionPolicy.KEEP_ALL, 1)
                        .join()
                        .segmentId())
                .isGreaterThan(segment.id());
        assertThat(emulator.getControl().getStatistics().getPayloadBytes(Operation.GET))
                .as("compaction must not rewrite a history chunk")
                .isLessThan(History.CHUNK_BYTES);
    }

    @Test
    void collectsExactlyTheTruncatedChunks() {
        HistorySegment segment = history.getSegments().getFirst();
        container.truncateSegment(segment.id(), 2500L * History.CHUNK_BYTES + 1).join();
        container.collectNow().join();
        container.auditNow(History.EPOCH).join();
        container.collectNow().join();

        assertThat(emulator.getControl().getStatistics().virtualObjectCount()).isEqualTo(CHUNK_COUNT - 2500);
        assertThat(stores.getStore().exists(segment.getChunkKey(2499))).isFalse();
        assertThat(stores.getStore().exists(segment.getChunkKey(2500))).isTrue();
    }

    @Test
    void refusesToPreloadContainerThatHasHadAnOwner() {
        assertThatThrownBy(() -> HistoryPreloader.preload(history, stores.getStore(), environment))
                .hasMessageContaining("has had an owner");
        assertThat(container.listSegments("", "", 10).join()).hasSameSizeAs(NAMES);
    }

    private byte[] readRange(long segmentId, long offset, int length) {
        ByteBuf result = Unpooled.buffer(length, length);
        try (RangeRead read = container.openRead(segmentId, offset, length).join()) {
            while (result.isWritable()) {
                ByteBuf piece = read.readNext().join().orElseThrow();
                result.writeBytes(piece);
                piece.release();
            }
        }
        return result.array();
    }
}
