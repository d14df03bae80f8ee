package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstore.client.frame.MessageCodec;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.frame.FrameType;
import io.epochstore.protocol.v1.CallOpening;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.SubscriptionStart;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One stream sends more starts at once than the node queues, and is delayed instead of refused. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SubscribeBackpressureTest {
    private static final long LAST_ID = 1;
    private static final List<Long> SUBSCRIPTION_IDS = LongStream.concat(
                    LongStream.of(new long[40]), LongStream.of(LAST_ID))
            .boxed()
            .toList();

    private static TestCluster cluster;
    private static String address;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, new TestCluster.Size(1, 1, 1, 1));
        address = cluster.getNode("node-0").getAddress();
    }

    @AfterAll
    static void stopNode() {
        cluster.close();
    }

    @Test
    void grpcRequestWaitsForTheContainer() throws Exception {
        ManagedChannel channel =
                NettyChannelBuilder.forTarget(address).usePlaintext().build();
        try {
            var call = SegmentServiceGrpc.newBlockingV2Stub(channel).subscribe();
            for (long id : SUBSCRIPTION_IDS) {
                call.write(createRequest(id));
            }
            assertLastStartIsAnswered(call::read);
        } finally {
            channel.shutdownNow();
        }
    }

    @Test
    void frameRequestWaitsForTheContainer() throws Exception {
        ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
        CallOpening opening = CallOpening.newBuilder()
                .setMethodName(SegmentServiceGrpc.getSubscribeMethod().getFullMethodName())
                .build();
        List<ByteBuf> frames = new ArrayList<>();
        frames.add(FrameFormat.prependPreface(allocator, FrameFormat.encodeFrame(allocator, FrameType.OPEN, opening)));
        SUBSCRIPTION_IDS.forEach(
                id -> frames.add(FrameFormat.encodeFrame(allocator, FrameType.MESSAGE, createRequest(id))));
        ByteBuf requests = Unpooled.wrappedBuffer(frames.toArray(ByteBuf[]::new));
        HostAndPort target = HostAndPort.fromString(address);
        try (var socket = new Socket(target.getHost(), target.getPort())) {
            socket.getOutputStream().write(ByteBufUtil.getBytes(requests));
            var input = new DataInputStream(socket.getInputStream());
            input.skipNBytes(FrameFormat.PREFACE.size());
            assertLastStartIsAnswered(() -> readResponse(input));
        } finally {
            requests.release();
        }
    }

    /** Returns an empty response for a keepalive. */
    private static SubscribeResponse readResponse(DataInputStream input) throws IOException {
        byte[] body = new byte[Integer.reverseBytes(input.readInt())];
        input.skipNBytes(FrameFormat.HEADER_BYTES - Integer.BYTES);
        input.readFully(body);
        return body.length == 0
                ? SubscribeResponse.getDefaultInstance()
                : MessageCodec.SUBSCRIBE.responseDecoder().apply(Unpooled.wrappedBuffer(body));
    }

    private static SubscribeRequest createRequest(long subscriptionId) {
        SubscriptionStart start =
                SubscriptionStart.newBuilder().setSubscriptionId(subscriptionId).build();
        return SubscribeRequest.newBuilder()
                .addAllStarts(Collections.nCopies(ProtocolLimits.MAX_BATCH_ITEMS, start))
                .build();
    }

    private static void assertLastStartIsAnswered(Callable<SubscribeResponse> responseReader) throws Exception {
        Map<Long, ErrorReason> reasons = new HashMap<>();
        while (!reasons.containsKey(LAST_ID)) {
            responseReader
                    .call()
                    .getEventsList()
                    .forEach(event -> reasons.put(
                            event.getSubscriptionId(), event.getError().getReason()));
        }
        assertThat(reasons).containsEntry(LAST_ID, ErrorReason.SEGMENT_NOT_FOUND);
    }
}
