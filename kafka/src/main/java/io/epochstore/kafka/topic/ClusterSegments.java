package io.epochstore.kafka.topic;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.v1.AttributeEntry;
import io.epochstore.protocol.v1.CreateSegmentRequest;
import io.epochstore.protocol.v1.DeleteSegmentRequest;
import io.epochstore.protocol.v1.DeleteSegmentResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.GetSegmentInfoRequest;
import io.epochstore.protocol.v1.ListRulesRequest;
import io.epochstore.protocol.v1.ListRulesResponse;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.RuleDescription;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.epochstore.protocol.v1.ScanAttributesResponse;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SetRetentionRequest;
import io.epochstore.protocol.v1.UpdateAttributesRequest;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.rpc.PeerChannelFactory;
import io.epochstore.server.security.Delegation;
import io.grpc.CallOptions;
import io.grpc.ClientInterceptor;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Calls the owners of segments on behalf of this node, at their peer addresses. Methods block, and follow takeovers until their
 * deadline. They throw {@link TimeoutException} after that, and {@link RequestException} for a refusal. Thread-safe.
 */
public final class ClusterSegments implements AutoCloseable {
    /** Doubles with each attempt. A paused owner never replies, and loses its containers in about this time. */
    private static final Duration FIRST_ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_CONCURRENT_LISTINGS = 32;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration CHANNEL_IDLE_TIMEOUT = Duration.ofMinutes(10);
    private static final Set<ErrorReason> RETRYABLE_REASONS = EnumSet.of(
            ErrorReason.NOT_OWNER,
            ErrorReason.CONTAINER_UNAVAILABLE,
            ErrorReason.OVERLOADED,
            ErrorReason.OUTCOME_UNKNOWN);

    private final ClusterMap cluster;
    private final Scheduler scheduler;
    private final ClientInterceptor nodeCredentials;
    private final ClientInterceptor segmentCredentials;
    private final LoadingCache<String, ManagedChannel> channels;
    private volatile boolean closed;

    public ClusterSegments(String clusterId, ClusterMap cluster, PeerChannelFactory channelFactory) {
        this.cluster = cluster;
        this.scheduler = cluster.context().scheduler();
        var headers = new Metadata();
        headers.put(CallHeaders.CLUSTER_ID, clusterId);
        var segmentHeaders = new Metadata();
        segmentHeaders.merge(headers);
        segmentHeaders.put(
                CallHeaders.AUTHORIZATION, Delegation.formatHeader(Delegation.NODE_PRINCIPAL, Delegation.NODE_SCOPE));
        this.nodeCredentials = MetadataUtils.newAttachHeadersInterceptor(headers);
        this.segmentCredentials = MetadataUtils.newAttachHeadersInterceptor(segmentHeaders);
        this.channels = CacheBuilder.newBuilder()
                .expireAfterAccess(CHANNEL_IDLE_TIMEOUT)
                .<String, ManagedChannel>removalListener(
                        removal -> requireNonNull(removal.getValue()).shutdown())
                .build(CacheLoader.from(channelFactory::openRelayChannel));
    }

    /** Creates the segment unless it exists. The version keeps a delayed copy from creating it again after its deletion. */
    void createSegment(String name, RetentionLimits retention, Deadline deadline) {
        CreateSegmentRequest.Builder request =
                CreateSegmentRequest.newBuilder().setName(name).setRetention(retention);
        ErrorDetail error = callWithVersion(
                name,
                SegmentServiceGrpc.getCreateSegmentMethod(),
                version -> request.setExpectedVersion(version).build(),
                deadline);
        checkResult(error, ErrorReason.SEGMENT_EXISTS);
    }

    public OptionalLong findSegmentId(String name, Deadline deadline) {
        SegmentResponse response = callOwner(
                name,
                SegmentServiceGrpc.getGetSegmentInfoMethod(),
                GetSegmentInfoRequest.newBuilder().setName(name).build(),
                SegmentResponse::getError,
                deadline);
        return checkResult(response.getError(), ErrorReason.SEGMENT_NOT_FOUND)
                ? OptionalLong.of(response.getSegment().getSegmentId())
                : OptionalLong.empty();
    }

    /** Does nothing if the segment does not exist. */
    void setRetention(String name, RetentionLimits retention, Deadline deadline) {
        findSegmentId(name, deadline).ifPresent(segmentId -> {
            SetRetentionRequest.Builder request =
                    SetRetentionRequest.newBuilder().setSegmentId(segmentId).setRetention(retention);
            ErrorDetail error = callWithVersion(
                    name,
                    SegmentServiceGrpc.getSetRetentionMethod(),
                    version -> request.setExpectedVersion(version).build(),
                    deadline);
            checkResult(error, ErrorReason.SEGMENT_NOT_FOUND);
        });
    }

    /** Does nothing if the segment does not exist. */
    void deleteSegment(String name, Deadline deadline) {
        findSegmentId(name, deadline).ifPresent(segmentId -> {
            DeleteSegmentResponse response = callOwner(
                    name,
                    SegmentServiceGrpc.getDeleteSegmentMethod(),
                    DeleteSegmentRequest.newBuilder().setSegmentId(segmentId).build(),
                    DeleteSegmentResponse::getError,
                    deadline);
            checkResult(response.getError(), ErrorReason.SEGMENT_NOT_FOUND);
        });
    }

    /** Throws {@link PolicyViolationException} if a legal hold selects any of the segments. */
    void checkNotHeld(List<String> names, Deadline deadline) {
        List<List<String>> namesByContainer = List.copyOf(names.stream()
                .collect(Collectors.groupingBy(cluster::getContainerId))
                .values());
        Parallel.forEach(scheduler, "kafka-holds", MAX_CONCURRENT_LISTINGS, namesByContainer, localNames -> {
            ListRulesResponse response = callOwner(
                    localNames.getFirst(),
                    ProtectionServiceGrpc.getListRulesMethod(),
                    ListRulesRequest.newBuilder()
                            .setContainerId(cluster.getContainerId(localNames.getFirst()))
                            .build(),
                    ListRulesResponse::getError,
                    deadline);
            checkResult(response.getError(), ErrorReason.ERROR_REASON_UNSPECIFIED);
            for (RuleDescription rule : response.getRulesList()) {
                var key = new SegmentRule.Key(
                        rule.getKey().getHoldName(),
                        rule.getKey().getName(),
                        rule.getKey().getIsPrefix());
                if (!key.holdName().isEmpty() && localNames.stream().anyMatch(key::selects)) {
                    throw new PolicyViolationException("a legal hold selects a partition of the topic");
                }
            }
        });
    }

    public List<AttributeEntry> scanAttributes(String name, ScanAttributesRequest request, Deadline deadline) {
        ScanAttributesResponse response = callOwner(
                name,
                SegmentServiceGrpc.getScanAttributesMethod(),
                request,
                ScanAttributesResponse::getError,
                deadline);
        checkResult(response.getError(), ErrorReason.ERROR_REASON_UNSPECIFIED);
        return response.getEntriesList();
    }

    /** Returns false if a condition does not hold, which may be the effect of an earlier attempt of this call. */
    boolean updateAttributes(String name, UpdateAttributesRequest request, Deadline deadline) {
        SegmentResponse response = callOwner(
                name, SegmentServiceGrpc.getUpdateAttributesMethod(), request, SegmentResponse::getError, deadline);
        return checkResult(response.getError(), ErrorReason.ATTRIBUTE_MISMATCH);
    }

    @Override
    public void close() {
        closed = true;
        channels.invalidateAll();
    }

    /** Returns true for a success and false for {@code toleratedReason}. */
    @CanIgnoreReturnValue
    private static boolean checkResult(ErrorDetail error, ErrorReason toleratedReason) {
        if (error.equals(ErrorDetail.getDefaultInstance())) {
            return true;
        }
        if (error.getReason() != toleratedReason) {
            throw new RequestException(error.getReason(), error.getMessage());
        }
        return false;
    }

    private <Q> ErrorDetail callWithVersion(
            String name,
            MethodDescriptor<Q, SegmentResponse> method,
            LongFunction<Q> createRequest,
            Deadline deadline) {
        long version = 0;
        while (true) {
            ErrorDetail error = callOwner(
                            name, method, createRequest.apply(version), SegmentResponse::getError, deadline)
                    .getError();
            if (error.getReason() != ErrorReason.VERSION_MISMATCH) {
                return error;
            }
            version = error.getCurrentVersion();
        }
    }

    /** Returns the first response that has no retryable error. */
    private <Q, R> R callOwner(
            String name,
            MethodDescriptor<Q, R> method,
            Q request,
            Function<R, ErrorDetail> getError,
            Deadline deadline) {
        Duration attemptTimeout = FIRST_ATTEMPT_TIMEOUT;
        String lastError = "its container has no owner";
        for (; !deadline.isExpired() && !closed; scheduler.sleep(RETRY_DELAY)) {
            String address = cluster.findOwner(name).map(Member::getPeerAddress).orElse(null);
            if (address == null) {
                continue;
            }
            ManagedChannel channel = channels.getUnchecked(address);
            CallOptions options = CallOptions.DEFAULT.withDeadline(
                    deadline.minimum(Deadline.after(attemptTimeout.toMillis(), TimeUnit.MILLISECONDS)));
            ClientInterceptor credentials =
                    method.equals(ProtectionServiceGrpc.getListRulesMethod()) ? nodeCredentials : segmentCredentials;
            var result = new CompletableFuture<R>();
            ClientCalls.asyncUnaryCall(
                    credentials.interceptCall(method, options, channel), request, new ResultObserver<>(result));
            try {
                R response = scheduler.await(result);
                if (!RETRYABLE_REASONS.contains(getError.apply(response).getReason())) {
                    return response;
                }
                lastError = getError.apply(response).getMessage();
            } catch (StatusRuntimeException failure) {
                lastError = String.valueOf(failure.getMessage());
                if (failure.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
                    attemptTimeout = attemptTimeout.multipliedBy(2);
                } else {
                    // A new channel is not in reconnect backoff.
                    channels.asMap().remove(address, channel);
                }
            }
        }
        throw new TimeoutException("%s of %s timed out: %s".formatted(method.getBareMethodName(), name, lastError));
    }

    private record ResultObserver<R>(CompletableFuture<R> result) implements StreamObserver<R> {
        @Override
        public void onNext(R response) {
            result.complete(response);
        }

        @Override
        public void onError(Throwable failure) {
            result.completeExceptionally(failure);
        }

        @Override
        public void onCompleted() {
            // A unary call without a response ends in onError.
        }
    }
}
