package io.epochstore.server.rpc.append;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.client.frame.MessageCodec;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.server.listener.FakeFrameSocket;
import io.epochstore.server.memory.ListenerBudgets;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Sends generated and mutated byte streams, split at random, through a connection and the parser of appends. */
final class FrameFuzzTest {
    private static final int SEED_COUNT = Integer.getInteger("fuzz.seeds", 20_000);
    private static final int[] BOUNDARY_VALUES = {0, 1, -1, 8192, 8193, 17 << 20, Integer.MAX_VALUE, Integer.MIN_VALUE};

    private final ListenerBudgets budgets = ListenerBudgets.create(() -> 0);

    private record ParsedAppend(long requestId, long sequence, ByteString payload) {}

    private record ParseResult(List<ParsedAppend> appends, Status.@Nullable Code closeCode) {}

    @Test
    void validStreamYieldsItsAppendsHoweverItIsSplit() {
        for (int seed = 0; seed < SEED_COUNT / 10; seed++) {
            var random = new SplittableRandom(seed);
            List<ParsedAppend> expected = new ArrayList<>();
            ByteBuf stream = generateStream(random, expected);

            assertThat(parseStream(stream, () -> 1 + random.nextInt(1 << random.nextInt(12))))
                    .as("seed %s", seed)
                    .isEqualTo(new ParseResult(expected, null));
        }
    }

    @Test
    void mutatedStreamIsParsedOrRefusedIndependentlyOfItsSplitting() {
        int refusalCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            ByteBuf stream = generateStream(random, new ArrayList<>());
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                mutateStream(stream, random);
            }

            ParseResult whole = parseStream(stream.copy(), () -> Integer.MAX_VALUE);
            assertThat(whole.closeCode())
                    .as("seed %s", seed)
                    .isIn(null, Status.Code.INVALID_ARGUMENT, Status.Code.UNIMPLEMENTED, Status.Code.UNAVAILABLE);
            assertThat(parseStream(stream, () -> 1 + random.nextInt(1 << random.nextInt(10))))
                    .as("seed %s", seed)
                    .isEqualTo(whole);
            refusalCount += whole.closeCode() == null ? 0 : 1;
        }
        assertThat(refusalCount).isBetween(SEED_COUNT / 10, SEED_COUNT * 9 / 10);
    }

    private ParseResult parseStream(ByteBuf stream, IntSupplier readSizes) {
        List<ParsedAppend> appends = new ArrayList<>();
        var socket = new FakeFrameSocket(budgets, FakeFrameSocket.createMethod((_, body) -> {
            collectAppends(AppendMessage.decodeFrame(body), appends);
            return CompletableFuture.allOf();
        }));
        while (stream.isReadable()) {
            socket.receive(stream.readSlice(Math.min(stream.readableBytes(), readSizes.getAsInt())));
        }
        socket.disconnect();
        assertThat(stream.refCnt()).isOne();
        return new ParseResult(appends, socket.getCloseCode());
    }

    private static void collectAppends(AppendMessage message, List<ParsedAppend> appends) {
        int count = message.requestIds().length();
        try (var columns = new AppendColumns(
                message.records(),
                0,
                count,
                message.payloads(),
                message.payloads().readerIndex())) {
            ByteBuffer payloads = columns.viewPayloads();
            for (int index = 0; index < count; index++) {
                ByteString payload = ByteString.copyFrom(payloads, columns.getLength(index));
                appends.add(new ParsedAppend(message.requestIds().get(index), columns.getSequence(index), payload));
            }
            checkState(!payloads.hasRemaining(), "%s payload bytes belong to no append", payloads.remaining());
        }
    }

    /** Uses the client's encoder. */
    private static ByteBuf generateStream(RandomGenerator random, List<ParsedAppend> appends) {
        ByteBuf stream = FakeFrameSocket.encodeOpening("cluster");
        for (int messageCount = random.nextInt(1, 5); messageCount > 0; messageCount--) {
            AppendRequest.Builder request = AppendRequest.newBuilder();
            for (int count = random.nextInt(4); count > 0; count--) {
                byte[] payload = new byte[random.nextInt(1 << random.nextInt(9))];
                random.nextBytes(payload);
                var append = new ParsedAppend(random.nextLong(), random.nextLong(), ByteString.copyFrom(payload));
                appends.add(append);
                request.setPayload(request.getPayload().concat(append.payload()))
                        .addAppendsBuilder()
                        .setRequestId(append.requestId())
                        .setSegmentId(random.nextLong())
                        .setSequence(append.sequence())
                        .setLength(payload.length);
            }
            ByteBuf frame = MessageCodec.APPEND.requestEncoder().apply(request.build(), ByteBufAllocator.DEFAULT);
            stream.writeBytes(frame);
            frame.release();
        }
        return stream;
    }

    private static void mutateStream(ByteBuf stream, RandomGenerator random) {
        int index = random.nextInt(stream.writerIndex() - Integer.BYTES);
        switch (random.nextInt(4)) {
            case 0 -> stream.setByte(index, stream.getByte(index) ^ (1 << random.nextInt(Byte.SIZE)));
            case 1 -> stream.setIntLE(index, BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
            case 2 -> stream.setByte(index, stream.getByte(index) + random.nextInt(-2, 3));
            default -> stream.writeBytes(stream.copy(index, random.nextInt(stream.writerIndex() - index)));
        }
    }
}
