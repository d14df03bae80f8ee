package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.AttributeChanges;
import io.epochstore.protocol.v1.AttributeCondition;
import io.epochstore.protocol.v1.FindOffsetRequest;
import io.epochstore.protocol.v1.FindOffsetResponse;
import io.epochstore.protocol.v1.PingRequest;
import io.epochstore.protocol.v1.PingResponse;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.SealSegmentRequest;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.UpdateAttributesRequest;
import io.epochstore.server.listener.CallControl;
import io.epochstore.server.listener.ListenerLimits;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that stall, next to one that must still be served. Each test also checks that every charge is released. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ListenerMemoryTest {
    private static final int MAX_CONNECTIONS = 1250;
    private static final long REQUEST_BUDGET_BYTES = 192 << 20;

    /** The buffer of one socket read, which no budget counts. An event loop has one at a time. */
    private static final long SOCKET_READ_BYTES = 1 << 20;

    private final TestListener listener =
            new TestListener(ListenerSecurity.NONE, new ListenerLimits(MAX_CONNECTIONS, 4096), new MockService());
    private final ManagedChannel channel = NettyChannelBuilder.forTarget(listener.getAddress())
            .flowControlWindow(64 << 10)
            .usePlaintext()
            .build();
    private final SegmentServiceGrpc.SegmentServiceBlockingV2Stub segments =
            SegmentServiceGrpc.newBlockingV2Stub(channel);
    private final List<RawConnection> connections = new ArrayList<>();

    @AfterEach
    void closeClients() throws IOException {
        channel.shutdownNow();
        for (RawConnection connection : connections) {
            connection.close();
        }
        listener.close();
    }

    @Test
    void appendEvictsClientsThatStoppedWithinTheirRequests() throws Exception {
        for (int index = 0; index < 36; index++) {
            RawConnection connection = openConnection();
            connection.startCall(SegmentServiceGrpc.getAppendMethod());
            connection.sendPartialRequest(4200 << 10, 100 << 10);
        }
        // A request of 4 MiB must leave another 17 free.
        waitUntil("the budget has less than 21 MiB left", () -> listener.getChargedBytes("requests") > 149 << 20);
        Thread.sleep(600); // Exceeds the stall timeout.

        var call = segments.append();
        call.write(AppendRequest.newBuilder()
                .setPayload(ByteString.copyFrom(new byte[4 << 20]))
                .build());

        assertThat(call.read()).isEqualTo(AppendResponse.getDefaultInstance());
        assertThat(listener.getEvictionCount("requests")).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {2 << 20, 16 << 20})
    void slowUploadsThatFillTheBudgetDelayNoFastGrpcAppend(int uploadBytes) throws Exception {
        // No upload stalls, and any that completes its speed test is fast.
        listener.setStallClock(() -> 0);
        for (int index = 0; index < REQUEST_BUDGET_BYTES / uploadBytes; index++) {
            RawConnection connection = openConnection();
            connection.startCall(SegmentServiceGrpc.getAppendMethod());
            connection.sendPartialRequest(uploadBytes, 80 << 10);
        }
        waitUntil("uploads wait for memory", () -> listener.getRefusalCount("requests") > 0);

        var call = segments.append();
        call.write(AppendRequest.newBuilder()
                .setPayload(ByteString.copyFrom(new byte[15 << 20]))
                .build());

        assertThat(call.read(30, TimeUnit.SECONDS)).isEqualTo(AppendResponse.getDefaultInstance());
        assertThat(listener.getEvictionCount("requests")).isZero();
    }

    @Test
    void unreadStreamsStayWithinTheRequestBudget() throws Exception {
        for (int index = 0; index < 60; index++) {
            RawConnection connection = openConnection();
            connection.startCall(SegmentServiceGrpc.getSubscribeMethod());
            for (int count = 0; count < 56; count++) {
                connection.sendPartialRequest(1 << 10, 1 << 10);
                connection.sendPartialRequest(1 << 20, 120 << 10);
                connection.startCall(SegmentServiceGrpc.getSubscribeMethod());
            }
        }

        waitUntil("the budget is full", () -> listener.getChargedBytes("requests") > 128 << 20);
        // The answer to a ping shows that the node has read everything before it.
        for (RawConnection connection : connections) {
            connection.startCall(SegmentServiceGrpc.getPingMethod());
            connection.sendLastRequest(new byte[0]);
            connection.skipData(1);
        }
        assertThat(listener.getAllocatedBytes()).isLessThan(REQUEST_BUDGET_BYTES);
        assertThat(listener.getPeakAllocatedBytes())
                .isLessThan(REQUEST_BUDGET_BYTES + TestListener.EVENT_LOOP_COUNT * SOCKET_READ_BYTES);
        assertServesPing();
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "gzip"})
    void requestsOfRunningCallsAreChargedAsHeap(String compression) {
        UpdateAttributesRequest request = UpdateAttributesRequest.newBuilder()
                .setChanges(AttributeChanges.newBuilder()
                        .addAllConditions(Collections.nCopies(8000, AttributeCondition.getDefaultInstance())))
                .build();
        int callCount = 100;

        for (int index = 0; index < callCount; index++) {
            var _ = SegmentServiceGrpc.newFutureStub(channel)
                    .withCompression(compression)
                    .updateAttributes(request);
        }

        waitUntil(
                "the requests are charged",
                () -> listener.getChargedBytes("requests") > 3L * callCount * request.getSerializedSize());
    }

    @Test
    void oversizedHealthChecksAreRefusedBeforeTheyAreBuffered() throws Exception {
        for (int index = 0; index < 32; index++) {
            RawConnection connection = openConnection();
            connection.startCall(HealthGrpc.getCheckMethod());
            connection.sendPartialRequest(5 << 20, 4 << 20);
        }

        assertServesPing();
        assertThat(listener.getChargedBytes("requests")).isZero();
        waitUntil("the socket buffers are released", () -> listener.getAllocatedBytes() < 4 << 20);
    }

    @Test
    void incompleteFrameDoesNotRetainItsSocketBuffer() throws Exception {
        byte unknownType = 0x7F;
        ByteString frames = repeatBytes(RawConnection.encodeFrame(unknownType, 0, 0, new byte[16_000]), 200);
        for (int index = 0; index < 40; index++) {
            RawConnection connection = openConnection();
            connection.startCall(SegmentServiceGrpc.getAppendMethod());
            connection.sendBytes(frames.substring(0, frames.size() - 1).toByteArray());
        }

        assertServesPing();
        waitUntil("each connection retains under 80 KiB", () -> listener.getAllocatedBytes() < 40 * (80 << 10));
    }

    @Test
    void idleCallsEvictTheirOwnConnections() throws Exception {
        var call = segments.append();
        call.write(AppendRequest.getDefaultInstance());
        assertThat(call.read()).isNotNull();
        for (int index = 0; index < 8; index++) {
            RawConnection connection = openConnection();
            for (int count = 0; count < 4000; count++) {
                connection.startCall(SegmentServiceGrpc.getAppendMethod());
            }
            long expectedBytes = Math.min(index + 1, 5) * 4000L * 3400;
            waitUntil("the calls are charged", () -> listener.getChargedBytes("calls") > expectedBytes);
        }

        waitUntil("a connection is evicted", () -> listener.getEvictionCount("calls") > 0);
        call.write(AppendRequest.getDefaultInstance());
        assertThat(call.read()).isNotNull();
    }

    @Test
    void connectionsWithoutCallsDoNotExcludeANewClient() throws Exception {
        for (int index = 0; index < 1200; index++) {
            openConnection();
        }

        waitUntil("the oldest connections are evicted", () -> listener.getEvictionCount("anonymous") >= 26);
        assertServesPing();
    }

    @Test
    void newConnectionReplacesOneWithoutCallsAtTheLimit() throws Exception {
        try (var limited = new TestListener(ListenerSecurity.NONE, new ListenerLimits(1, 1), new MockService());
                var _ = new RawConnection(limited.getPort())) {
            ManagedChannel second = NettyChannelBuilder.forTarget(limited.getAddress())
                    .usePlaintext()
                    .build();
            assertThat(SegmentServiceGrpc.newBlockingV2Stub(second)
                            .withWaitForReady()
                            .ping(PingRequest.getDefaultInstance()))
                    .isNotNull();
            second.shutdownNow();
        }
    }

    @Test
    void connectionThatDoesNotReadAcknowledgementsIsClosed() throws Exception {
        RawConnection connection = openConnection();
        byte[] frames = repeatBytes(RawConnection.encodeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]), 1000)
                .toByteArray();

        assertThatThrownBy(() -> {
                    for (int count = 0; count < 100_000; count++) {
                        connection.sendBytes(frames);
                    }
                })
                .isInstanceOf(IOException.class);
        assertServesPing();
    }

    @Test
    void unsentResponsesStayWithinTheResponseBudget() throws Exception {
        assertServesPing(); // A blocking stub starts a call at once only on a connected channel.
        for (int index = 0; index < 200; index++) {
            var _ = segments.read(ReadRequest.getDefaultInstance());
        }

        // A ping bypasses the queue in which the reads wait.
        waitUntil("the budget is full", () -> listener.getRefusalCount("responses") > 0);
        assertServesPing();
        assertThat(listener.getChargedBytes("responses")).isGreaterThan(50 << 20);
        assertThat(listener.getAllocatedBytes()).isLessThan(66 << 20);
    }

    @ParameterizedTest
    @CsvSource({"700, false", "200, true"})
    void progressOfAConnectionProtectsOnlyItsStreamsWithAnOpenWindow(int openWindowCount, boolean evictionExpected)
            throws Exception {
        int callCount = 700;
        byte[] request = ReadRequest.newBuilder().setMaxLength(100_000).build().toByteArray();
        RawConnection connection = openConnection();
        byte[] zeroInitialWindow = {0, Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE, 0, 0, 0, 0};
        connection.sendBytes(RawConnection.encodeFrame(Http2FrameTypes.SETTINGS, 0, 0, zeroInitialWindow));
        for (int index = 0; index < callCount; index++) {
            connection.startCall(SegmentServiceGrpc.getReadMethod());
            if (index >= callCount - openWindowCount) {
                connection.increaseWindow(2 * index + 1, 1 << 20);
            }
            connection.sendLastRequest(request);
        }
        waitUntil("the budget is full", () -> listener.getChargedBytes("responses") > 62 << 20);
        Thread.sleep(2100); // Exceeds the stall timeout.
        // This is one frame for a third of the streams.
        connection.increaseWindow(0, 3 << 20);
        connection.skipData(Http2CodecUtil.DEFAULT_WINDOW_SIZE + (3 << 20));
        Thread.sleep(300); // Exceeds the interval at which streams share their progress.
        long evictionCount = listener.getEvictionCount("responses");
        long refusalCount = listener.getRefusalCount("responses");
        connection.increaseWindow(0, 1);
        connection.skipData(1);

        connection.startCall(SegmentServiceGrpc.getReadMethod());
        connection.sendLastRequest(request);

        waitUntil(
                "the call is refused or evicts another",
                () -> listener.getRefusalCount("responses") > refusalCount
                        || listener.getEvictionCount("responses") > evictionCount);
        assertThat(listener.getEvictionCount("responses") > evictionCount).isEqualTo(evictionExpected);
    }

    /** Such a stream stays open until the socket has accepted its trailers. A second set would be a connection error. */
    @Test
    void evictionOfAStreamWithQueuedTrailersKeepsItsConnection() throws Exception {
        RawConnection connection = openConnection();
        connection.increaseWindow(0, 1 << 30);
        byte[] largeInitialWindow = {0, Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE, 1, 0, 0, 0};
        connection.sendBytes(RawConnection.encodeFrame(Http2FrameTypes.SETTINGS, 0, 0, largeInitialWindow));
        startReads(connection, /* callCount= */ 300, /* length= */ 100_000);
        waitUntil("the socket is full", () -> listener.getChargedBytes("responses") > 8 << 20);
        Thread.sleep(2100); // Exceeds the stall timeout.

        startReads(connection, /* callCount= */ 60, /* length= */ 1 << 20);
        waitUntil("a call is evicted", () -> listener.getEvictionCount("responses") > 0);

        connection.skipData(16 << 20);
    }

    private static void startReads(RawConnection connection, int callCount, int length) throws IOException {
        for (int index = 0; index < callCount; index++) {
            connection.startCall(SegmentServiceGrpc.getReadMethod());
            connection.sendLastRequest(
                    ReadRequest.newBuilder().setMaxLength(length).build().toByteArray());
        }
    }

    @Test
    void largeGrpcAppendsWaitForMemory() throws Exception {
        int sizeBytes = 16 << 20;
        // Time passes as on a link of 400 MB/s. By the system clock, a pause of this JVM would stall the senders.
        var sentBytes = new AtomicLong();
        listener.setStallClock(() -> sentBytes.get() * 5 / 2);
        for (int index = 0; index < 42; index++) {
            openConnection().startCall(SegmentServiceGrpc.getAppendMethod());
            connections.getLast().sendPartialRequest(sizeBytes, 0);
        }

        // In turns, as on a saturated link, each call sends a frame if its window allows that.
        int[] missingBytes = new int[connections.size()];
        Arrays.fill(missingBytes, sizeBytes);
        while (Arrays.stream(missingBytes).anyMatch(bytes -> bytes > 0)) {
            for (int index = 0; index < missingBytes.length; index++) {
                int frameBytes = connections.get(index).sendWithinWindow(missingBytes[index]);
                missingBytes[index] -= frameBytes;
                sentBytes.addAndGet(frameBytes);
            }
            assertThat(listener.getEvictionCount("requests")).isZero();
            assertThat(listener.getAllocatedBytes()).isLessThan(REQUEST_BUDGET_BYTES + sizeBytes);
        }

        assertThat(listener.getRefusalCount("requests"))
                .as("calls that have waited")
                .isPositive();
    }

    @Test
    void exceptionInAHandlerOrItsTaskEndsTheCall() {
        assertThatThrownBy(() -> segments.sealSegment(SealSegmentRequest.getDefaultInstance()))
                .hasMessageStartingWith("INTERNAL: the call failed with java.lang.IllegalStateException");
        assertThatThrownBy(() -> segments.findOffset(FindOffsetRequest.getDefaultInstance()))
                .hasMessageStartingWith("INTERNAL: the call failed with java.lang.IllegalStateException");
    }

    private void assertServesPing() throws Exception {
        assertThat(segments.ping(PingRequest.getDefaultInstance())).isEqualTo(PingResponse.getDefaultInstance());
    }

    @CanIgnoreReturnValue
    private RawConnection openConnection() throws IOException {
        connections.add(new RawConnection(listener.getPort()));
        return connections.getLast();
    }

    private static ByteString repeatBytes(byte[] bytes, int count) {
        return ByteString.copyFrom(Collections.nCopies(count, ByteString.copyFrom(bytes)));
    }

    /** Answers each append, reads no subscribe request, answers no update, and sends up to 1 MiB for a read. */
    private static final class MockService extends SegmentServiceGrpc.SegmentServiceImplBase {
        private static final ByteString DATA = ByteString.copyFrom(new byte[1 << 20]);

        @Override
        public void ping(PingRequest request, StreamObserver<PingResponse> responses) {
            Calls.completeCall(responses, PingResponse.getDefaultInstance());
        }

        @Override
        public StreamObserver<AppendRequest> append(StreamObserver<AppendResponse> responses) {
            return new RequestObserver<>(() -> responses.onNext(AppendResponse.getDefaultInstance()));
        }

        @Override
        public StreamObserver<SubscribeRequest> subscribe(StreamObserver<SubscribeResponse> responses) {
            ((ServerCallStreamObserver<SubscribeResponse>) responses).disableAutoRequest();
            return new RequestObserver<>(() -> {});
        }

        @Override
        public void read(ReadRequest request, StreamObserver<ReadResponse> responses) {
            int length = request.hasMaxLength() ? (int) request.getMaxLength() : DATA.size();
            Calls.completeCall(
                    responses,
                    ReadResponse.newBuilder().setData(DATA.substring(0, length)).build());
        }

        @Override
        public void updateAttributes(UpdateAttributesRequest request, StreamObserver<SegmentResponse> responses) {}

        @Override
        public void sealSegment(SealSegmentRequest request, StreamObserver<SegmentResponse> responses) {
            throwDefect();
        }

        @Override
        public void findOffset(FindOffsetRequest request, StreamObserver<FindOffsetResponse> responses) {
            CallControl control = CallControl.getCurrent();
            var _ = CompletableFuture.runAsync(() -> control.runOrAbort(MockService::throwDefect));
        }

        private static void throwDefect() {
            throw new IllegalStateException("expected by the test");
        }
    }

    private record RequestObserver<T>(Runnable onRequest) implements StreamObserver<T> {
        @Override
        public void onNext(T request) {
            onRequest.run();
        }

        @Override
        public void onError(Throwable cancellation) {}

        @Override
        public void onCompleted() {}
    }
}
