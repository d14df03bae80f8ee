package io.epochstore.verifier.recorder;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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

    /** Sends consecutive appends of one writer in one request. It acknowledges no sequence, so no offset may expire. */
    List<Result> sendAppends(long segmentId, long generation, List<Request.Append> appends) {
        AppendRequest request = encodeAppends(segmentId, generation, appends);
        List<Result> results = new ArrayList<>(Collections.nCopies(appends.size(), new Result.Unknown("no reply")));
        long startMicros = history.getTimeMicros();
        try {
            ClientCalls.blockingServerStreamingCall(
                            channel,
                            SegmentServiceGrpc.getAppendMethod(),
                            createStub().getCallOptions(),
                            request)
                    .forEachRemaining(response -> response.getRepliesList()
                            .forEach(reply -> results.set((int) reply.getRequestId(), classifyReply(reply))));
        } catch (StatusRuntimeException _) {
            channel.resetConnectBackoff();
        }
        for (int index = 0; index < appends.size(); index++) {
            history.addCall(name, startMicros, segmentId, appends.get(index), results.get(index));
        }
        return results;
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

    /** An append's request id is its index in {@code appends}. */
    private static AppendRequest encodeAppends(long segmentId, long generation, List<Request.Append> appends) {
        var request = AppendRequest.newBuilder();
        for (Request.Append append : appends) {
            ByteString bytes = append.payload().encodeBytes();
            request.setPayload(request.getPayload().concat(bytes))
                    .addAppends(AppendHeader.newBuilder()
                            .setRequestId(request.getAppendsCount())
                            .setSegmentId(segmentId)
                            .setWriterIdHigh(append.writerId().getMostSignificantBits())
                            .setWriterIdLow(append.writerId().getLeastSignificantBits())
                            .setGeneration(generation)
                            .setSequence(append.sequence())
                            .setLength(bytes.size())
                            .setCrc32C(Hashing.crc32c()
                                    .hashBytes(bytes.toByteArray())
                                    .asInt()));
        }
        return request.build();
    }

    private static Result classifyReply(AppendReply reply) {
        if (!reply.hasError()) {
            return new Result.Offset(reply.getOffset());
        }
        // A gap is a permanent error only for the first append. A later one may follow a refused predecessor.
        return reply.getError().getReason() == ErrorReason.SEQUENCE_GAP && reply.getRequestId() > 0
                ? new Result.NotApplied(reply.getError().getMessage())
                : classifyError(reply.getError());
    }

    private static Result classifyError(ErrorDetail error) {
        return switch (error.getReason()) {
            case OUTCOME_UNKNOWN, INTERNAL -> new Result.Unknown(error.getReason() + ": " + error.getMessage());
            default -> new Result.Refused(error.getReason(), error.getMessage());
        };
    }
}
