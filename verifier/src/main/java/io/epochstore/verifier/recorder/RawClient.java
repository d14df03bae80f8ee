package io.epochstore.verifier.recorder;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.GetSegmentInfoRequest;
import io.epochstore.protocol.v1.OpenWriterItem;
import io.epochstore.protocol.v1.OpenWriterReply;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.FragmentDecoder;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Recorded gRPC calls to one node, without routing or retries. The deadline outlasts a pause, so a stale owner gets to
 * answer calls that the Java client would have cancelled. Thread-safe; methods block.
 */
final class RawClient implements AutoCloseable {
    private static final Duration DEADLINE = Duration.ofMinutes(2);
    private static final int RETAINED_SEQUENCE_COUNT = 1000;

    private final String name;
    private final HistoryFile history;
    private final ManagedChannel channel;

    RawClient(String address, HistoryFile history) {
        this.name = Call.RAW_CLIENT_PREFIX + address;
        this.history = history;
        this.channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create())
                .disableRetry()
                .build();
    }

    void findSegment(String segmentName) {
        recordCall(Call.NO_SEGMENT, new Request.Lookup(segmentName), () -> {
            SegmentResponse response = createStub()
                    .getSegmentInfo(GetSegmentInfoRequest.newBuilder()
                            .setName(segmentName)
                            .build());
            SegmentDescription segment = response.getSegment();
            return response.hasError()
                    ? classifyError(response.getError())
                    : new Result.Description(
                            segment.getSegmentId(),
                            segment.getName(),
                            segment.getStartOffset(),
                            segment.getLength(),
                            segment.getSealed());
        });
    }

    void readRange(long segmentId, long offset, int maxLength) {
        ReadRequest request = ReadRequest.newBuilder()
                .setSegmentId(segmentId)
                .setOffset(offset)
                .setMaxLength(maxLength)
                .build();
        recordCall(segmentId, new Request.Read(offset, maxLength), () -> {
            var decoder = new FragmentDecoder(offset);
            for (ReadResponse response : ImmutableList.copyOf(createStub().read(request))) {
                if (response.hasError()) {
                    return classifyError(response.getError());
                }
                decoder.addBytes(response.getOffset(), response.getData());
            }
            return decoder.toResult(false);
        });
    }

    /** Returns the new generation, or empty after a failure. */
    OptionalLong openWriter(long segmentId, UUID writerId) {
        var item = OpenWriterItem.newBuilder()
                .setSegmentId(segmentId)
                .setWriterIdHigh(writerId.getMostSignificantBits())
                .setWriterIdLow(writerId.getLeastSignificantBits());
        var generation = new AtomicLong();
        Result result = recordCall(segmentId, new Request.OpenWriter(writerId), () -> {
            OpenWriterReply reply = createStub()
                    .openWriter(OpenWriterRequest.newBuilder().addWriters(item).build())
                    .getReplies(0);
            generation.set(reply.getGeneration());
            return reply.hasError() ? classifyError(reply.getError()) : new Result.Opened(reply.getLastSequence());
        });
        return result instanceof Result.Opened ? OptionalLong.of(generation.get()) : OptionalLong.empty();
    }

    Result sendAppend(long segmentId, long generation, Request.Append append) {
        ByteString bytes = append.payload().encodeBytes();
        var header = AppendHeader.newBuilder()
                .setSegmentId(segmentId)
                .setWriterIdHigh(append.writerId().getMostSignificantBits())
                .setWriterIdLow(append.writerId().getLeastSignificantBits())
                .setGeneration(generation)
                .setSequence(append.sequence())
                .setAcknowledgedSequence(Math.max(0, append.sequence() - RETAINED_SEQUENCE_COUNT))
                .setLength(bytes.size())
                .setCrc32C(Hashing.crc32c().hashBytes(bytes.toByteArray()).asInt());
        AppendRequest request =
                AppendRequest.newBuilder().addAppends(header).setPayload(bytes).build();
        return recordCall(segmentId, append, () -> {
            // A stream with one request and one response is a unary call on the wire.
            AppendReply reply = ClientCalls.blockingUnaryCall(
                            channel,
                            SegmentServiceGrpc.getAppendMethod(),
                            createStub().getCallOptions(),
                            request)
                    .getReplies(0);
            return reply.hasError() ? classifyError(reply.getError()) : new Result.Offset(reply.getOffset());
        });
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    private SegmentServiceGrpc.SegmentServiceBlockingStub createStub() {
        return SegmentServiceGrpc.newBlockingStub(channel).withDeadlineAfter(DEADLINE);
    }

    private Result recordCall(long segmentId, Request request, Supplier<Result> operation) {
        long startMicros = history.getTimeMicros();
        Result result;
        try {
            result = operation.get();
        } catch (StatusRuntimeException failure) {
            channel.resetConnectBackoff();
            result = new Result.Unknown(failure.getStatus().getCode().name());
        }
        history.addCall(name, startMicros, segmentId, request, result);
        return result;
    }

    private static Result classifyError(ErrorDetail error) {
        return switch (error.getReason()) {
            case OUTCOME_UNKNOWN, INTERNAL -> new Result.Unknown(error.getReason() + ": " + error.getMessage());
            default -> new Result.Refused(error.getReason(), error.getMessage());
        };
    }
}
