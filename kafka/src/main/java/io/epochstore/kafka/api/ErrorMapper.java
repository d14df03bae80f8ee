package io.epochstore.kafka.api;

import io.epochstore.kafka.wire.ProtocolViolationException;
import io.epochstore.kafka.wire.Request;
import io.epochstore.kafka.wire.SupportedApi;
import io.epochstore.protocol.UserText;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.server.metrics.LogRateLimiter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts failures to Kafka's error codes, and counts them. Thread-safe. */
public final class ErrorMapper {
    private static final Logger LOG = LoggerFactory.getLogger(ErrorMapper.class);

    /** Most responses have no field for a message, so the node logs the causes of these. */
    private static final Set<Errors> LOGGED_ERRORS = EnumSet.of(
            Errors.UNKNOWN_SERVER_ERROR,
            Errors.CORRUPT_MESSAGE,
            Errors.KAFKA_STORAGE_ERROR,
            Errors.POLICY_VIOLATION,
            Errors.COORDINATOR_NOT_AVAILABLE,
            Errors.GROUP_MAX_SIZE_REACHED);

    private final MeterRegistry registry;
    private final LogRateLimiter logLimiter = new LogRateLimiter(System::nanoTime);

    public ErrorMapper(MeterRegistry registry) {
        this.registry = registry;
    }

    /** Rethrows a failure that must close the connection. */
    ApiError mapFailure(Request request, Throwable failure) {
        Errors error = switch (failure) {
            case ProtocolViolationException violation -> throw violation;
            case ApiException refusal -> Errors.forException(refusal);
            default ->
                mapReason(io.epochstore.server.rpc.call.Errors.toError(failure).getReason());
        };
        SupportedApi api = request.getApi();
        if (api == SupportedApi.PRODUCE && error == Errors.CORRUPT_MESSAGE && !(failure instanceof ApiException)) {
            // A producer would resend the batch, as after a transmission error.
            error = Errors.UNKNOWN_SERVER_ERROR;
        } else if (api == SupportedApi.FETCH
                || api == SupportedApi.LIST_OFFSETS
                || api == SupportedApi.OFFSET_FOR_LEADER_EPOCH) {
            // A consumer treats a code that it does not expect as fatal.
            error = switch (error) {
                case REQUEST_TIMED_OUT, POLICY_VIOLATION -> Errors.KAFKA_STORAGE_ERROR;
                case INVALID_TOPIC_EXCEPTION -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
                default -> error;
            };
        }
        boolean isLogged = LOGGED_ERRORS.contains(error);
        if (api.isGroupRequest() && !(failure instanceof UnknownTopicOrPartitionException)) {
            error = switch (error) {
                case NOT_LEADER_OR_FOLLOWER -> Errors.NOT_COORDINATOR;
                case REQUEST_TIMED_OUT, KAFKA_STORAGE_ERROR, UNKNOWN_TOPIC_OR_PARTITION ->
                    Errors.COORDINATOR_NOT_AVAILABLE;
                case INVALID_TOPIC_EXCEPTION ->
                    api == SupportedApi.CONSUMER_GROUP_HEARTBEAT ? error : Errors.UNKNOWN_TOPIC_OR_PARTITION;
                case CORRUPT_MESSAGE -> Errors.UNKNOWN_SERVER_ERROR;
                default -> error;
            };
        }
        String message = UserText.sanitizeText(String.valueOf(failure.getMessage()));
        Counter.builder("epochstore.kafka.errors")
                .description("Topics and partitions of Kafka requests that got an error")
                .tag("error", error.name())
                .register(registry)
                .increment();
        if (isLogged && logLimiter.tryAcquire()) {
            LOG.warn("A Kafka request of {} got {}: {}", api.getName(), error, message);
        }
        return new ApiError(error, message);
    }

    private static Errors mapReason(ErrorReason reason) {
        return switch (reason) {
            // The last three follow the failure of an earlier batch, or a change of the leader.
            case NOT_OWNER, CONTAINER_UNAVAILABLE, SEQUENCE_GAP, WRITER_FENCED, OFFSET_MISMATCH ->
                Errors.NOT_LEADER_OR_FOLLOWER;
            case OUTCOME_UNKNOWN -> Errors.REQUEST_TIMED_OUT;
            case OVERLOADED -> Errors.KAFKA_STORAGE_ERROR;
            case SEGMENT_NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case SEGMENT_SEALED, SEGMENT_SUSPENDED, SEGMENT_HELD -> Errors.POLICY_VIOLATION;
            case DATA_CORRUPTED -> Errors.CORRUPT_MESSAGE;
            default -> Errors.UNKNOWN_SERVER_ERROR;
        };
    }
}
