package io.epochstore.server.listener;

import static io.epochstore.server.listener.FakeFrameSocket.encodeHeader;
import static io.epochstore.server.listener.FakeFrameSocket.encodeOpening;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.knownbug.KnownBug;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.frame.FrameType;
import io.epochstore.server.memory.ListenerBudgets;
import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FrameConnectionTest {
    private static final int OPEN = 1;
    private static final int MESSAGE = 2;
    private static final int KEEPALIVE = 3;

    private final AtomicLong budgetNanos = new AtomicLong();
    private final ListenerBudgets budgets = ListenerBudgets.create(budgetNanos::get);
    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final List<FakeFrameSocket> sockets = new ArrayList<>();
    private final List<Integer> requestSizes = new ArrayList<>();
    private CompletableFuture<Boolean> readiness = CompletableFuture.completedFuture(true);
    private int responseBytes;
    private long maxAllocatedBytes;
    private long chargedResponseBytes;

    @BeforeEach
    void registerMetrics() {
        budgets.registerMetrics(registry);
    }

    @AfterEach
    void checkThatAllMemoryIsReleased() {
        sockets.forEach(FakeFrameSocket::disconnect);
        assertThat(registry.get("epochstore.client.memory.used").gauges()).allMatch(gauge -> gauge.value() == 0);
    }

    @ParameterizedTest
    @CsvSource({"1, 8193", "1, -1", "2, 1", "3, 0", "4, 0", "0, 0", "255, 0"})
    void refusesAnyFirstHeaderExceptThatOfASmallOpening(int typeCode, int bodyBytes) {
        FakeFrameSocket socket = connect();
        socket.receive(Unpooled.wrappedBuffer(FrameFormat.PREFACE.toByteArray()));
        socket.receive(encodeHeader(typeCode, bodyBytes));

        assertThat(socket.getCloseCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
        assertThat(socket.isReading()).isFalse();
        socket.advanceSeconds(1);
        assertThat(socket.isClosed()).isTrue();
    }

    @Test
    void refusesAnotherClusterAndIgnoresItsRequests() {
        FakeFrameSocket socket = connect();
        socket.receive(encodeOpening("other").writeBytes(encodeRequest(1)));

        assertThat(socket.getCloseCode()).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(requestSizes).isEmpty();
    }

    @Test
    void refusesAnOversizedRequestAndASecondOpeningAtTheirHeaders() {
        for (ByteBuf header :
                List.of(encodeHeader(MESSAGE, ProtocolLimits.MAX_MESSAGE_BYTES + 1), encodeHeader(OPEN, 1))) {
            FakeFrameSocket socket = openCall();
            socket.receive(header);
            assertThat(socket.getCloseCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
        }
    }

    @Test
    void responsesOfOneTaskShareWrites() {
        responseBytes = 10;
        FakeFrameSocket socket = openCall();
        int initialWriteCount = socket.getWriteCount();
        ByteBuf requests = Unpooled.buffer();
        for (int index = 0; index < 40; index++) {
            requests.writeBytes(encodeRequest(1));
        }
        socket.receive(requests);

        assertThat(socket.getSentTypes()).filteredOn(FrameType.MESSAGE::equals).hasSize(40);
        assertThat(socket.getWriteCount() - initialWriteCount).isEqualTo(2);
        assertThat(socket.getAllocatedBytes()).isZero();
    }

    @Test
    void declaredLengthReservesNoMemory() {
        FakeFrameSocket socket = openCall();
        socket.receive(encodeHeader(MESSAGE, 16 << 20).writeZero(100));

        assertThat(socket.getAllocatedBytes())
                .isEqualTo(getChargedBytes("requests"))
                .isBetween(100L, 800L);
    }

    @Test
    void stalledSendersAreEvictedForAnotherRequest() {
        for (int index = 0; index < 40; index++) {
            openCall().receive(encodeHeader(MESSAGE, 16 << 20).writeZero(2 << 20));
        }
        budgetNanos.set(TimeUnit.SECONDS.toNanos(1));

        FakeFrameSocket socket = openCall();
        ByteBuf request = encodeRequest(16 << 20);
        socket.receive(request.readSlice(8 << 20));
        socket.receive(request);

        assertThat(requestSizes).containsExactly(16 << 20);
        sockets.getFirst().runTasks();
        assertThat(sockets.getFirst().getCloseCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
        assertThat(sockets.getFirst().getAllocatedBytes()).isZero();
    }

    @Test
    void largeRequestsOnASaturatedLinkWaitForMemory() {
        ByteBuf request = encodeRequest(16 << 20);
        Map<FakeFrameSocket, ByteBuf> uploads = new LinkedHashMap<>();
        for (int index = 0; index < 25; index++) {
            uploads.put(openCall(), request.duplicate());
        }

        // Each socket that is read receives 256 KiB a second, so the last requests wait for 128 s.
        for (int second = 0; second < 200; second++) {
            budgetNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
            uploads.forEach((socket, unsent) -> {
                if (socket.isReading()) {
                    socket.receive(unsent.readSlice(Math.min(256 << 10, unsent.readableBytes())));
                }
            });
            sockets.forEach(socket -> socket.advanceSeconds(1));
        }

        assertThat(sockets).extracting(FakeFrameSocket::getCloseCode).containsOnlyNulls();
        assertThat(requestSizes).hasSize(25);
    }

    @Test
    void fewSlowUploadsDelayNoRequestOnAFastLink() {
        assertThat(measureDelaySecondsBehindSlowUploads(Collections.nCopies(4, 16), 256 << 10, (16 << 20) - 1))
                .isLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"10, 1048576", "14, 1048576", "10, 16777215", "14, 16777215"})
    void slowUploadsThatFillTheBudgetDelayNoRequestOnAFastLink(int uploadCount, int fastRequestBytes) {
        assertThat(measureDelaySecondsBehindSlowUploads(
                        Collections.nCopies(uploadCount, 16), 256 << 10, fastRequestBytes))
                .isLessThanOrEqualTo(1);
    }

    @Test
    void slowUploadsOfMixedSizesDelayNoRequestOnAFastLink() {
        List<Integer> uploadMebibytes = new ArrayList<>(Collections.nCopies(9, 16));
        uploadMebibytes.addAll(List.of(6, 6, 6));

        assertThat(measureDelaySecondsBehindSlowUploads(uploadMebibytes, 256 << 10, (16 << 20) - 1))
                .isLessThanOrEqualTo(1);
    }

    @Test
    void uploadsThatTurnSlowAfterTheirSpeedTestDelayNoRequestOnAFastLink() {
        int delaySeconds = measureDelaySecondsBehindSlowUploads(Collections.nCopies(10, 16), 1 << 20, (16 << 20) - 1);

        KnownBug.expectFailure(
                "bug-slow-uploads-delay-large-appends",
                () -> assertThat(delaySeconds).isLessThanOrEqualTo(1));
    }

    /** Returns how long a request waits behind uploads that arrive at 256 KiB a second, after {@code burstBytes} at once. */
    private int measureDelaySecondsBehindSlowUploads(
            List<Integer> uploadMebibytes, int burstBytes, int fastRequestBytes) {
        int slowBytesPerSecond = 256 << 10;
        Map<Integer, ByteBuf> slowRequests = new HashMap<>();
        Map<FakeFrameSocket, ByteBuf> uploads = new LinkedHashMap<>();
        for (int mebibytes : uploadMebibytes) {
            ByteBuf unsent = slowRequests
                    .computeIfAbsent(mebibytes << 20, FrameConnectionTest::encodeRequest)
                    .duplicate();
            FakeFrameSocket socket = openCall();
            socket.receive(unsent.readSlice(burstBytes));
            uploads.put(socket, unsent);
        }
        ByteBuf fastRequest = encodeRequest(fastRequestBytes);
        FakeFrameSocket fastSocket = openCall();

        int delaySeconds = 0;
        while (!requestSizes.contains(fastRequestBytes) && delaySeconds++ < 200) {
            budgetNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
            uploads.forEach((socket, unsent) -> {
                if (socket.isReading()) {
                    socket.receive(unsent.readSlice(Math.min(slowBytesPerSecond, unsent.readableBytes())));
                }
            });
            while (fastSocket.isReading() && fastRequest.isReadable()) {
                fastSocket.receive(fastRequest.readSlice(Math.min(1 << 20, fastRequest.readableBytes())));
            }
            sockets.forEach(socket -> socket.advanceSeconds(1));
        }

        assertThat(sockets).extracting(FakeFrameSocket::getCloseCode).containsOnlyNulls();
        assertThat(requestSizes).contains(fastRequestBytes);
        return delaySeconds;
    }

    @Test
    void pausesWithKeepalivesUntilTheHandlerIsReady() {
        FakeFrameSocket socket = openCall();
        readiness = new CompletableFuture<>();
        ByteBuf requests = encodeRequest(1).writeBytes(encodeRequest(2000)).writeBytes(encodeRequest(3));
        socket.receive(requests.readSlice(1000));
        socket.receive(requests);
        socket.advanceSeconds(300);

        assertThat(requestSizes).containsExactly(1);
        assertThat(socket.isReading()).isFalse();
        assertThat(getChargedBytes("requests")).isGreaterThan(2000);
        assertThat(socket.getSentTypes()).containsOnly(FrameType.KEEPALIVE).hasSize(301);

        readiness.complete(true);
        socket.runTasks();
        assertThat(requestSizes).containsExactly(1, 2000, 3);
        assertThat(socket.isReading()).isTrue();
        assertThat(getChargedBytes("requests")).isZero();
    }

    @Test
    void pausesWhileResponsesAreUnread() {
        FakeFrameSocket socket = openCall();
        responseBytes = 100_000;
        socket.setFull(true);
        for (int index = 0; index < 10; index++) {
            socket.receive(encodeRequest(index));
        }

        assertThat(requestSizes).hasSize(3);
        assertThat(socket.isReading()).isFalse();
        assertThat(getChargedBytes("responses")).isGreaterThan(300_000);

        socket.setFull(false);
        assertThat(socket.getSentTypes()).filteredOn(FrameType.MESSAGE::equals).hasSize(10);
        assertThat(socket.isReading()).isTrue();
        assertThat(getChargedBytes("responses")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void responsesToOneSocketReadAreBounded(boolean socketFull) {
        FakeFrameSocket socket = openCall();
        responseBytes = 100_000;
        socket.setFull(socketFull);
        ByteBuf requests = Unpooled.buffer();
        for (int index = 0; index < 100; index++) {
            requests.writeBytes(encodeRequest(1));
        }

        socket.receive(requests);
        socket.setFull(false);

        assertThat(maxAllocatedBytes).isLessThan(400_000);
        assertThat(socket.getSentTypes()).filteredOn(FrameType.MESSAGE::equals).hasSize(100);
        assertThat(socket.isReading()).isTrue();
    }

    @Test
    void responseIsChargedBeforeItReachesTheSocket() {
        FakeFrameSocket socket = openCall();
        responseBytes = 100_000;
        socket.receive(encodeRequest(1));

        assertThat(chargedResponseBytes).isGreaterThan(100_000);
        assertThat(getChargedBytes("responses")).isZero();
    }

    @Test
    void floodOfEmptyRequestsIsThrottled() {
        FakeFrameSocket socket = openCall();
        ByteBuf requests = Unpooled.buffer();
        for (int index = 0; index < 2000; index++) {
            requests.writeBytes(encodeRequest(0));
        }

        socket.receive(requests);
        assertThat(requestSizes.size()).isLessThanOrEqualTo(1024);
        assertThat(socket.isReading()).isFalse();

        socket.advanceSeconds(1);
        assertThat(requestSizes).hasSize(2000);
        assertThat(socket.isReading()).isTrue();
    }

    @Test
    void unreadKeepalivesDoNotAccumulate() {
        FakeFrameSocket socket = openCall();
        socket.setFull(true);
        for (int index = 0; index < 1000; index++) {
            socket.receive(encodeHeader(KEEPALIVE, 0));
        }

        assertThat(socket.getAllocatedBytes()).isEqualTo(FrameFormat.HEADER_BYTES);
    }

    @Test
    void slowRequestIsAnsweredWithKeepalives() {
        FakeFrameSocket socket = openCall();
        ByteBuf request = encodeRequest(1000);
        for (int index = 0; index < 5; index++) {
            socket.advanceSeconds(2);
            socket.receive(request.readSlice(100));
        }

        assertThat(socket.getSentTypes()).containsOnly(FrameType.KEEPALIVE).hasSize(6);
    }

    @Test
    void closesOnlySilentAndAnonymousConnections() {
        FakeFrameSocket anonymous = connect();
        FakeFrameSocket silent = openCall();
        FakeFrameSocket responsive = openCall();
        ByteBuf opening = encodeOpening("cluster");
        for (int index = 0; index < 9; index++) {
            anonymous.receive(opening.readSlice(1));
            responsive.receive(encodeHeader(KEEPALIVE, 0));
            sockets.forEach(socket -> socket.advanceSeconds(15));
        }

        assertThat(sockets).filteredOn(FakeFrameSocket::isClosed).containsExactly(anonymous, silent);
    }

    private FakeFrameSocket connect() {
        var socket = new FakeFrameSocket(budgets, FakeFrameSocket.createMethod((call, body) -> {
            requestSizes.add(body.readableBytes());
            if (responseBytes > 0) {
                call.sendFrame(call.allocateResponse(responseBytes).writeZero(responseBytes), 0);
                maxAllocatedBytes =
                        Math.max(maxAllocatedBytes, sockets.getLast().getAllocatedBytes());
                chargedResponseBytes = getChargedBytes("responses");
            }
            return readiness;
        }));
        sockets.add(socket);
        return socket;
    }

    private FakeFrameSocket openCall() {
        FakeFrameSocket socket = connect();
        socket.receive(encodeOpening("cluster"));
        return socket;
    }

    private long getChargedBytes(String budgetName) {
        return (long) registry.get("epochstore.client.memory.used")
                .tag("budget", budgetName)
                .gauge()
                .value();
    }

    private static ByteBuf encodeRequest(int bodyBytes) {
        return encodeHeader(MESSAGE, bodyBytes).writeZero(bodyBytes);
    }
}
