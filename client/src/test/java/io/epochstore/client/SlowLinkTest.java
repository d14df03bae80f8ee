package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.client.append.WriterSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One thread's appends on a {@link SimulatedLink}, with the default configuration. */
final class SlowLinkTest {
    private static final int CONTAINER_COUNT = 256;
    private static final int SLOW_BYTES_PER_SECOND = 1_170_000;

    private final SimulatedLink link = new SimulatedLink(CONTAINER_COUNT);
    private final EpochstoreClient client =
            awaitResult(EpochstoreClient.connectAsync(new ClientConfig(List.of(SimulatedLink.ADDRESS)), link));
    private final List<CompletableFuture<?>> results = new ArrayList<>();
    private long maxLatencyNanos;

    @ParameterizedTest
    @CsvSource({"256, 8000, 10000", "256, 2000, 30000", "256, 500, 100000", "32, 2000, 10000", "1, 2000, 10000"})
    void slowLinkSlowsTheCaller(int containerCount, int writerCount, int payloadBytes) {
        List<SegmentWriter> writers = openWriters(containerCount, writerCount);
        ByteString payload = ByteString.copyFrom(new byte[payloadBytes]);
        link.setRate(SLOW_BYTES_PER_SECOND);

        int loadSeconds = 600;
        while (link.nanoTime() < Duration.ofSeconds(loadSeconds).toNanos()) {
            submitAppend(writers.get(results.size() % writerCount), payload);
        }
        long acknowledgedCount =
                results.stream().filter(CompletableFuture::isDone).count();

        results.forEach(this::awaitResult);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(100));
        assertThat(acknowledgedCount * payloadBytes).isGreaterThan(SLOW_BYTES_PER_SECOND * 90L / 100 * loadSeconds);
    }

    @Test
    void overdueBulkAppendsDoNotDelayOtherWriters() {
        List<SegmentWriter> bulkWriters = openWriters(1, 60);
        SegmentWriter writer = awaitResult(client.openWriter((1L << 16) | 1));
        ByteString bulkPayload = ByteString.copyFrom(new byte[WriterSession.BULK_THRESHOLD_BYTES]);
        link.setRate(2_000_000);

        List<CompletableFuture<AppendResult>> bulkResults = bulkWriters.stream()
                .map(bulkWriter -> bulkWriter.tryAppend(bulkPayload).orElseThrow())
                .toList();
        while (!bulkResults.stream().allMatch(CompletableFuture::isDone)) {
            submitAppend(writer, ByteString.copyFrom(new byte[1000]));
            link.advanceClock(Duration.ofSeconds(1));
        }

        bulkResults.forEach(this::awaitResult);
        results.forEach(this::awaitResult);
        assertThat(results).hasSizeGreaterThan(60);
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofSeconds(1));
    }

    /** Assigns the containers at random, as the hashes of segment names do. */
    private List<SegmentWriter> openWriters(int containerCount, int writerCount) {
        var random = new Random(1);
        List<CompletableFuture<SegmentWriter>> openings = IntStream.rangeClosed(1, writerCount)
                .mapToObj(index -> client.openWriter(((long) index << 16) | random.nextInt(containerCount)))
                .toList();
        return openings.stream().map(this::awaitResult).toList();
    }

    private void submitAppend(SegmentWriter writer, ByteString payload) {
        CompletableFuture<AppendResult> result = writer.append(payload);
        long startNanos = link.nanoTime();
        results.add(result.whenComplete(
                (value, failure) -> maxLatencyNanos = Math.max(maxLatencyNanos, link.nanoTime() - startNanos)));
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        link.awaitCompletion(future);
        return future.join();
    }
}
