package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients that stop receiving, so that gRPC queues their responses on the node. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledReaderTest {
    private static final int SEGMENT_BYTES = 4 << 20;
    private static final String CONTAINER_READ_BYTES = "epochstore_container_read_bytes_total\\{.*}";
    private static final String DELIVERY_EVICTIONS = "epochstore_client_memory_evictions_total\\{.*deliveries.*}";
    private static final String DELIVERY_REFUSALS = "epochstore_client_memory_refusals_total\\{.*deliveries.*}";
    private static final String DELIVERY_BYTES = "epochstore_client_memory_used_bytes\\{.*deliveries.*}";
    private static final UnpooledByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(true);

    private static TestCluster cluster;
    private static long segmentId;
    private ManagedChannel channel;

    /** A call that requests no response. {@code responding} completes with the headers that precede the first. */
    private record StalledCall(ClientCall<?, ?> call, CompletableFuture<Boolean> responding) {}

    @BeforeAll
    static void startNode(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, new TestCluster.Size(1, 1, 1, 2), ALLOCATOR);
        segmentId = cluster.createSegment(0);
        cluster.getClient()
                .openWriter(segmentId)
                .join()
                .append(new byte[SEGMENT_BYTES])
                .join();
    }

    @AfterAll
    static void stopNode() {
        cluster.close();
    }

    @BeforeEach
    void openChannel() {
        channel = NettyChannelBuilder.forTarget(cluster.getNode("node-0").getAddress())
                .flowControlWindow(64 << 10)
                .usePlaintext()
                .build();
    }

    @AfterEach
    void closeChannel() {
        channel.shutdownNow();
        waitUntil("the queued responses are released", () -> getUsedBytes() < SEGMENT_BYTES + (1 << 20));
    }

    @Test
    void finishedReadsStayChargedUntilTheirResponsesAreSent() {
        ReadRequest request = ReadRequest.newBuilder()
                .setSegmentId(segmentId)
                .setMaxLength(250 << 10)
                .build();

        for (int count = 0; count < 1000; count++) {
            startStalledRead(request);
        }

        // The whole responses that fit 180 MiB. A checkpoint may have released the segment's log buffer.
        long responseBytes = (180L << 20) / request.getMaxLength() * request.getMaxLength();
        assertThat(sumMetric(DELIVERY_BYTES)).isGreaterThanOrEqualTo(responseBytes);
        assertThat(getUsedBytes()).isBetween(responseBytes, (192L << 20) + 2 * SEGMENT_BYTES);
    }

    @Test
    void subscriptionEvictsAFinishedCallThatHoldsTheBudget() {
        long initialEvictionCount = sumMetric(DELIVERY_EVICTIONS);
        // 42 responses of 4 MiB fill the budget up to its reserve.
        List<StalledCall> finished =
                Stream.generate(() -> startSubscription(0)).limit(42).toList();
        for (StalledCall stalled : finished) {
            stalled.responding().join();
            stalled.call().halfClose();
        }

        startSubscription(SEGMENT_BYTES - 1).responding().join();
        assertThat(sumMetric(DELIVERY_EVICTIONS) - initialEvictionCount)
                .as("evictions for one byte")
                .isZero();

        long initialBytes = sumMetric(CONTAINER_READ_BYTES);
        long initialRefusalCount = sumMetric(DELIVERY_REFUSALS);
        Stopwatch stopwatch = Stopwatch.createStarted();
        startSubscription(1).responding().join();
        assertThat(sumMetric(DELIVERY_REFUSALS) - initialRefusalCount)
                .as("refused attempts, which are at least 20 ms apart")
                .isLessThanOrEqualTo(1 + stopwatch.elapsed().toMillis() / 20);
        assertThat(sumMetric(DELIVERY_EVICTIONS) - initialEvictionCount).isOne();
        assertThat(sumMetric(CONTAINER_READ_BYTES) - initialBytes)
                .as("bytes of the refused attempt and of the one after the eviction")
                .isLessThan(2L * SEGMENT_BYTES);
    }

    @Test
    void cancellationIsNotLoggedButOtherStreamErrorsAre() {
        List<LogRecord> entries = new CopyOnWriteArrayList<>();
        Handler recorder = new StreamHandler() {
            @Override
            public synchronized void publish(LogRecord entry) {
                entries.add(entry);
            }
        };
        Logger transportLog = Logger.getLogger("io.grpc.netty.NettyServerHandler");
        transportLog.addHandler(recorder);
        try {
            ReadRequest.Builder request = ReadRequest.newBuilder().setSegmentId(segmentId);
            startStalledRead(request.build()).cancel("end of test", null);
            // The node handles the frames of one connection in order.
            startStalledRead(request.setMaxLength(0).build());
            assertThat(entries).isEmpty();

            Http2Exception violation = Http2Exception.streamError(1, Http2Error.STREAM_CLOSED, "expected by the test");
            transportLog.log(Level.WARNING, "Stream Error", violation);
            assertThat(entries).extracting(LogRecord::getThrown).containsExactly(violation);
        } finally {
            transportLog.removeHandler(recorder);
        }
    }

    /** Returns when the node has begun to respond. */
    private ClientCall<?, ?> startStalledRead(ReadRequest request) {
        StalledCall stalled = startCall(SegmentServiceGrpc.getReadMethod(), request);
        stalled.call().halfClose();
        stalled.responding().join();
        return stalled.call();
    }

    private StalledCall startSubscription(long offset) {
        SubscribeRequest.Builder request = SubscribeRequest.newBuilder();
        request.addStartsBuilder().setSegmentId(segmentId).setOffset(offset).setLimitOffset(Long.MAX_VALUE);
        return startCall(SegmentServiceGrpc.getSubscribeMethod(), request.build());
    }

    private <Q, R> StalledCall startCall(MethodDescriptor<Q, R> method, Q request) {
        var responding = new CompletableFuture<Boolean>();
        ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onHeaders(Metadata headers) {
                        responding.complete(true);
                    }
                },
                new Metadata());
        call.sendMessage(request);
        return new StalledCall(call, responding);
    }

    private static long sumMetric(String seriesPattern) {
        URI uri = URI.create(cluster.getNode("node-0").getStatusUrl()).resolve("/metrics");
        try (var metrics = new Scanner(uri.toURL().openStream(), StandardCharsets.UTF_8)) {
            return (long) metrics.findAll(seriesPattern + " (\\S+)")
                    .mapToDouble(match -> Double.parseDouble(match.group(1)))
                    .sum();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static long getUsedBytes() {
        return ALLOCATOR.metric().usedDirectMemory();
    }
}
