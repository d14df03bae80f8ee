package io.epochstore.server.listener;

import com.google.common.collect.ImmutableMap;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.server.health.HealthProbes;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthGrpc;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** The maximum size of one request of a method, both as transmitted and after decompression. */
public record RequestLimit(String methodName, int maxBytes) {
    private static final int MAX_HEALTH_CHECK_BYTES = 1 << 10;

    /** A record takes under 100 bytes, and a node has at most 16,384 containers. */
    private static final int MAX_WITNESS_RECORDS_BYTES = 2 << 20;

    private static final ImmutableMap<String, Integer> MAX_BYTES_BY_METHOD = ImmutableMap.<String, Integer>builder()
            .put(SegmentServiceGrpc.getAppendMethod().getFullMethodName(), ProtocolLimits.MAX_MESSAGE_BYTES)
            .put(SegmentServiceGrpc.getOpenWriterMethod().getFullMethodName(), ProtocolLimits.MAX_BATCH_REQUEST_BYTES)
            .put(SegmentServiceGrpc.getSubscribeMethod().getFullMethodName(), ProtocolLimits.MAX_BATCH_REQUEST_BYTES)
            .put(
                    SegmentServiceGrpc.getSubscribePrefixMethod().getFullMethodName(),
                    ProtocolLimits.MAX_PREFIX_REQUEST_BYTES)
            .put(
                    SegmentServiceGrpc.getSubscribePrefixesMethod().getFullMethodName(),
                    ProtocolLimits.MAX_PREFIX_REQUEST_BYTES)
            .put(AdminServiceGrpc.getImportMetadataMethod().getFullMethodName(), ProtocolLimits.MAX_BATCH_REQUEST_BYTES)
            .put(
                    ProtectionServiceGrpc.getChangeRulesMethod().getFullMethodName(),
                    ProtocolLimits.MAX_BATCH_REQUEST_BYTES)
            .put(PeerServiceGrpc.getEchoMethod().getFullMethodName(), 2 * HealthProbes.PAYLOAD_BYTES)
            .put(PeerServiceGrpc.getExchangeWitnessRecordsMethod().getFullMethodName(), MAX_WITNESS_RECORDS_BYTES)
            .put(
                    SegmentServiceGrpc.getPingMethod().getFullMethodName(),
                    ProtocolLimits.MAX_PING_PADDING_BYTES + ProtocolLimits.MAX_SIMPLE_REQUEST_BYTES)
            .put(HealthGrpc.getCheckMethod().getFullMethodName(), MAX_HEALTH_CHECK_BYTES)
            .buildOrThrow();

    public static RequestLimit forMethod(MethodDescriptor<?, ?> method) {
        String name = method.getFullMethodName();
        return new RequestLimit(
                name,
                Objects.requireNonNullElse(MAX_BYTES_BY_METHOD.get(name), ProtocolLimits.MAX_SIMPLE_REQUEST_BYTES));
    }

    /** Returns the bytes of {@code request}, or throws {@code INVALID_ARGUMENT} as soon as they exceed the limit. */
    public byte[] readRequest(InputStream request) {
        byte[] bytes;
        try {
            bytes = request.readNBytes(maxBytes + 1);
        } catch (IOException failure) {
            throw toMalformedStatus(failure).asRuntimeException();
        } catch (StatusRuntimeException failure) {
            // gRPC's decompressor reports the maximum message size with a status that clients would retry.
            throw failure.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED
                    ? createRefusal().asRuntimeException()
                    : failure;
        }
        if (bytes.length > maxBytes) {
            throw createRefusal().asRuntimeException();
        }
        return bytes;
    }

    Status createRefusal() {
        return Status.INVALID_ARGUMENT.withDescription(
                "the request exceeds the limit of " + maxBytes + " bytes for " + methodName);
    }

    Status toMalformedStatus(IOException failure) {
        return Status.INVALID_ARGUMENT.withDescription(
                "malformed request for " + methodName + ": " + failure.getMessage());
    }
}
