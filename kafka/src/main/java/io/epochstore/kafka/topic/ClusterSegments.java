package io.epochstore.kafka.topic;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.v1.AttributeEntry;
import io.epochstore.protocol.v1.CreateSegmentRequest;
import io.epochstore.protocol.v1.DeleteSegmentRequest;
import io.epochstore.protocol.v1.DeleteSegmentResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.GetSegmentInfoRequest;
import io.epochstore.protocol.v1.ListPinsRequest;
import io.epochstore.protocol.v1.ListPinsResponse;
import io.epochstore.protocol.v1.ListRecoverableRequest;
import io.epochstore.protocol.v1.ListRecoverableResponse;
import io.epochstore.protocol.v1.ListRulesRequest;
import io.epochstore.protocol.v1.ListRulesResponse;
import io.epochstore.protocol.v1.ListSegmentsRequest;
import io.epochstore.protocol.v1.ListSegmentsResponse;
import io.epochstore.protocol.v1.PinServiceGrpc;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.RuleDescription;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.epochstore.protocol.v1.ScanAttributesResponse;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SetRetentionRequest;
import io.epochstore.protocol.v1.UpdateAttributesRequest;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.GetAssignmentRequest;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.rpc.PeerChannelFactory;
import io.epochstore.server.security.Delegation;
import io.grpc.CallOptions;
import io.grpc.ClientInterceptor;
import io.grpc.ConnectivityState;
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
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Calls the owners of segments on behalf of this node, at their peer addresses. Methods block, and follow takeovers until their
 * deadline. They throw {@link TimeoutException} after that, and {@link RequestException} for a refusal. Thread-safe.
 */
public final class ClusterSegments implements NodeSegmentAccess, AutoCloseable {
    /** Doubles with each attempt. A paused owner never replies, and loses its containers in about this time. */
    private static final Duration FIRST_ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_CONCURRENT_LISTINGS = 32;
    private static final int LISTING_PAGE_SIZE = 100;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration CHANNEL_IDLE_TIMEOUT = Duration.ofMinutes(10);
    private static final Set<ErrorReason> RETRYABLE_REASONS = EnumSet.of(
            ErrorReason.NOT_OWNER,
            ErrorReason.CONTAINER_UNAVAILABLE,
            ErrorReason.OVERLOADED,
            ErrorReason.OUTCOME_UNKNOWN);

    /** The methods that need the node's own identity, since no grant on segments covers them. */
    private static final Set<MethodDescriptor<?, ?>> CLUSTER_METHODS =
            Set.of(ProtectionServiceGrpc.getListRulesMethod(), PinServiceGrpc.getListPinsMethod());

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

    @Override
    public OptionalLong readNameVersion(String name, Deadline deadline) {
        // Version 0 never matches.
        ErrorDetail error = sendCreation(name, RetentionLimits.getDefaultInstance(), 0, deadline)
                .getError();
        checkResult(error, ErrorReason.SEGMENT_EXISTS, ErrorReason.VERSION_MISMATCH);
        return error.getReason() == ErrorReason.VERSION_MISMATCH
                ? OptionalLong.of(error.getCurrentVersion())
                : OptionalLong.empty();
    }

    @Override
    public Optional<SegmentDescription> createSegment(
            String name, RetentionLimits retention, long nameVersion, Deadline deadline) {
        SegmentResponse response = sendCreation(name, retention, nameVersion, deadline);
        return checkResult(response.getError(), ErrorReason.SEGMENT_EXISTS, ErrorReason.VERSION_MISMATCH)
                ? Optional.of(response.getSegment())
                : Optional.empty();
    }

    @Override
    public Optional<SegmentDescription> findSegment(String name, Deadline deadline) {
        SegmentResponse response = callOwner(
                name,
                SegmentServiceGrpc.getGetSegmentInfoMethod(),
                GetSegmentInfoRequest.newBuilder().setName(name).build(),
                SegmentResponse::getError,
                deadline);
        return checkResult(response.getError(), ErrorReason.SEGMENT_NOT_FOUND)
                ? Optional.of(response.getSegment())
                : Optional.empty();
    }

    @Override
    public boolean isRecoverable(String name, Deadline deadline) {
        ListRecoverableRequest.Builder request = ListRecoverableRequest.newBuilder()
                .setContainerId(cluster.getContainerId(name))
                .setNamePrefix(name);
        do {
            ListRecoverableResponse page = callOwner(
                    name,
                    ProtectionServiceGrpc.getListRecoverableMethod(),
                    request.build(),
                    ListRecoverableResponse::getError,
                    deadline);
            checkResult(page.getError());
            if (page.getSegmentsList().stream()
                    .anyMatch(
                            segment -> segment.getDeleted() && segment.getName().equals(name))) {
                return true;
            }
            request.setCursor(page.getNextCursor());
        } while (request.getCursor() != 0);
        return false;
    }

    @Override
    public Optional<SegmentDescription> findSegmentForUpdate(String name, Deadline deadline) {
        return findSegment(name, deadline).map(segment -> {
            if (segment.getRetentionVersion() != 0 || segment.getSuspended()) {
                return segment;
            }
            // Version 0 never matches, and the refusal states the current one.
            ErrorDetail error = sendRetention(segment, segment.getRetention(), deadline);
            checkResult(error, ErrorReason.SEGMENT_NOT_FOUND, ErrorReason.VERSION_MISMATCH);
            return segment.toBuilder()
                    .setRetentionVersion(error.getCurrentVersion())
                    .build();
        });
    }

    @Override
    public boolean setRetention(SegmentDescription segment, RetentionLimits retention, Deadline deadline) {
        return checkResult(
                sendRetention(segment, retention, deadline),
                ErrorReason.SEGMENT_NOT_FOUND,
                ErrorReason.VERSION_MISMATCH);
    }

    private ErrorDetail sendRetention(SegmentDescription segment, RetentionLimits retention, Deadline deadline) {
        return callOwner(
                        segment.getName(),
                        SegmentServiceGrpc.getSetRetentionMethod(),
                        SetRetentionRequest.newBuilder()
                                .setSegmentId(segment.getSegmentId())
                                .setRetention(retention)
                                .setExpectedVersion(segment.getRetentionVersion())
                                .build(),
                        SegmentResponse::getError,
                        deadline)
                .getError();
    }

    @Override
    public boolean deleteSegment(SegmentDescription segment, Deadline deadline) {
        ErrorDetail error = callOwner(
                        segment.getName(),
                        SegmentServiceGrpc.getDeleteSegmentMethod(),
                        DeleteSegmentRequest.newBuilder()
                                .setSegmentId(segment.getSegmentId())
                                .setExpectedRetentionVersion(segment.getRetentionVersion())
                                .build(),
                        DeleteSegmentResponse::getError,
                        deadline)
                .getError();
        checkResult(error, ErrorReason.SEGMENT_NOT_FOUND, ErrorReason.VERSION_MISMATCH);
        return error.getReason() != ErrorReason.VERSION_MISMATCH;
    }

    @Override
    public Optional<String> findWrittenPartition(Deadline deadline) {
        return Parallel.map(
                        scheduler,
                        "kafka-listing",
                        MAX_CONCURRENT_LISTINGS,
                        IntStream.range(0, cluster.getContainerCount()).boxed().toList(),
                        containerId -> findWrittenPartition(containerId, deadline))
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<String> findWrittenPartition(int containerId, Deadline deadline) {
        return listSegments(containerId, KafkaSegments.PARTITION_PREFIX, deadline)
                .filter(segment -> segment.getLength() > 0)
                .map(SegmentDescription::getName)
                .filter(KafkaSegments::isPartition)
                .findFirst();
    }

    /** Returns the segments of one container whose names start with {@code prefix}. The stream requests each page when it is needed. */
    public Stream<SegmentDescription> listSegments(int containerId, String prefix, Deadline deadline) {
        Function<String, ListSegmentsResponse> listAfter = name -> {
            ListSegmentsResponse page = callContainer(
                    containerId,
                    SegmentServiceGrpc.getListSegmentsMethod(),
                    ListSegmentsRequest.newBuilder()
                            .setContainerId(containerId)
                            .setNamePrefix(prefix)
                            .setStartAfterName(name)
                            .setPageSize(LISTING_PAGE_SIZE)
                            .build(),
                    ListSegmentsResponse::getError,
                    deadline);
            checkResult(page.getError());
            return page;
        };
        return Stream.iterate(
                        Optional.of(listAfter.apply("")),
                        Optional::isPresent,
                        previous -> previous.filter(ListSegmentsResponse::getHasMore)
                                .map(page -> listAfter.apply(
                                        page.getSegmentsList().getLast().getName())))
                .flatMap(page -> page.orElseThrow().getSegmentsList().stream());
    }

    /** Returns the bytes of the first response of a read. */
    public ByteString readBytes(SegmentDescription segment, long offset, int maxLength, Deadline deadline) {
        ReadResponse response = callOwner(
                segment.getName(),
                SegmentServiceGrpc.getReadMethod(),
                ReadRequest.newBuilder()
                        .setSegmentId(segment.getSegmentId())
                        .setOffset(offset)
                        .setMaxLength(maxLength)
                        .build(),
                ReadResponse::getError,
                deadline);
        checkResult(response.getError());
        return response.getData();
    }

    @Override
    public void checkNotHeld(List<String> names, Deadline deadline) {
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
            checkResult(response.getError());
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

    @Override
    public boolean hasRepairPin(String name, Deadline deadline) {
        ListPinsResponse response = callOwner(
                name,
                PinServiceGrpc.getListPinsMethod(),
                ListPinsRequest.newBuilder()
                        .setContainerId(cluster.getContainerId(name))
                        .build(),
                ListPinsResponse::getError,
                deadline);
        checkResult(response.getError());
        return response.getPinsList().stream().anyMatch(pin -> pin.getHolder().equals("repair"));
    }

    @Override
    public List<AttributeEntry> scanAttributes(String name, ScanAttributesRequest request, Deadline deadline) {
        ScanAttributesResponse response = callOwner(
                name,
                SegmentServiceGrpc.getScanAttributesMethod(),
                request,
                ScanAttributesResponse::getError,
                deadline);
        checkResult(response.getError());
        SegmentAccess.checkImportFinished(name, response.getSegment().getImportOpen());
        return response.getEntriesList();
    }

    @Override
    public boolean updateAttributes(String name, UpdateAttributesRequest request, Deadline deadline) {
        SegmentResponse response = callOwner(
                name, SegmentServiceGrpc.getUpdateAttributesMethod(), request, SegmentResponse::getError, deadline);
        return checkResult(response.getError(), ErrorReason.ATTRIBUTE_MISMATCH);
    }

    /** Returns empty unless {@code peer} answers the first attempt, and can reach ZooKeeper. */
    Optional<Assignment> findAssignment(Member peer) {
        ManagedChannel channel = channels.getUnchecked(peer.getPeerAddress());
        var result = new CompletableFuture<Assignment>();
        ClientCalls.asyncUnaryCall(
                nodeCredentials.interceptCall(
                        PeerServiceGrpc.getGetAssignmentMethod(),
                        CallOptions.DEFAULT.withDeadlineAfter(FIRST_ATTEMPT_TIMEOUT),
                        channel),
                GetAssignmentRequest.getDefaultInstance(),
                new ResultObserver<>(result));
        try {
            return Optional.of(scheduler.await(result));
        } catch (StatusRuntimeException _) {
            if (channel.getState(/* requestConnection= */ false) == ConnectivityState.TRANSIENT_FAILURE) {
                channels.asMap().remove(peer.getPeerAddress(), channel);
            }
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        closed = true;
        channels.invalidateAll();
    }

    /** Returns true for a success and false for {@code toleratedReasons}. */
    @CanIgnoreReturnValue
    private static boolean checkResult(ErrorDetail error, ErrorReason... toleratedReasons) {
        if (error.equals(ErrorDetail.getDefaultInstance())) {
            return true;
        }
        if (!List.of(toleratedReasons).contains(error.getReason())) {
            throw new RequestException(error.getReason(), error.getMessage());
        }
        return false;
    }

    private SegmentResponse sendCreation(String name, RetentionLimits retention, long nameVersion, Deadline deadline) {
        return callOwner(
                name,
                SegmentServiceGrpc.getCreateSegmentMethod(),
                CreateSegmentRequest.newBuilder()
                        .setName(name)
                        .setRetention(retention)
                        .setExpectedVersion(nameVersion)
                        .build(),
                SegmentResponse::getError,
                deadline);
    }

    private <Q, R> R callOwner(
            String name,
            MethodDescriptor<Q, R> method,
            Q request,
            Function<R, ErrorDetail> getError,
            Deadline deadline) {
        return callContainer(cluster.getContainerId(name), method, request, getError, deadline);
    }

    /** Returns the first response that has no retryable error. */
    private <Q, R> R callContainer(
            int containerId,
            MethodDescriptor<Q, R> method,
            Q request,
            Function<R, ErrorDetail> getError,
            Deadline deadline) {
        Duration attemptTimeout = FIRST_ATTEMPT_TIMEOUT;
        String lastError = "its container has no owner";
        for (; !deadline.isExpired() && !closed; scheduler.sleep(RETRY_DELAY)) {
            String address =
                    cluster.findOwner(containerId).map(Member::getPeerAddress).orElse(null);
            if (address == null) {
                continue;
            }
            ManagedChannel channel = channels.getUnchecked(address);
            CallOptions options = CallOptions.DEFAULT.withDeadline(
                    deadline.minimum(Deadline.after(attemptTimeout.toMillis(), TimeUnit.MILLISECONDS)));
            ClientInterceptor credentials = CLUSTER_METHODS.contains(method) ? nodeCredentials : segmentCredentials;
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
        throw new TimeoutException(
                "%s in container %d timed out: %s".formatted(method.getBareMethodName(), containerId, lastError));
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
