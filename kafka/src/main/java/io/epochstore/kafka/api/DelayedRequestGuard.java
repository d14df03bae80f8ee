package io.epochstore.kafka.api;

import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicAges;
import io.epochstore.kafka.wire.ClientLibrary;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.util.Set;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotControllerException;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Keeps a request that changes a topic from applying after its client has given up: it names the topic only by name, which may belong to
 * another topic by then. It has no send time either, and the network may have delayed it since the previous response of its connection.
 * If the topic may be later than that, only a repetition shows that the client still waits. Methods block.
 *
 * @param requiresProof whether to demand a repetition unless the topic is proved to be earlier, instead of only after a reuse of its name
 */
record DelayedRequestGuard(BrokerContext context, Request request, Deadline deadline, boolean requiresProof) {
    // The first versions of DeleteTopics and CreatePartitions that have THROTTLING_QUOTA_EXCEEDED.
    private static final short DELETION_QUOTA_VERSION = 5;
    private static final short GROWTH_QUOTA_VERSION = 3;

    /** The proofs of a larger request could displace each other before its repetition. */
    private static final int MAX_PROVED_TOPIC_COUNT = TopicAges.CAPACITY / 2;

    static DelayedRequestGuard forChange(BrokerContext context, Request request, Deadline deadline) {
        return new DelayedRequestGuard(context, request, deadline, /* requiresProof= */ false);
    }

    /** Only the Java client repeats a deletion as often as it takes. With another one, an ordinary deletion would fail. */
    static DelayedRequestGuard forDeletion(BrokerContext context, Request request, Deadline deadline, int topicCount) {
        return new DelayedRequestGuard(
                context,
                request,
                deadline,
                request.getLibrary() == ClientLibrary.JAVA && topicCount <= MAX_PROVED_TOPIC_COUNT);
    }

    /** Returns whether the whole request must get {@code NOT_CONTROLLER}, after which the client repeats it for all {@code names}. */
    boolean needsRepetition(Set<String> names) {
        return requiresProof
                && context.mapInParallel(request, names, name -> {
                            try {
                                return request.hasPermission(Permission.ADMINISTER, Topic.getGrantPrefix(name))
                                        && mayBeLater(name);
                            } catch (ApiException | RequestException _) {
                                // The deletion repeats the check, and reports its failure.
                                return false;
                            }
                        })
                        .contains(true);
    }

    /** Throws unless the request may change the topic {@code name} now. */
    void checkStillRequested(String name) {
        if (mayBeLater(name)) {
            throw newRepetitionDemand(
                    "topic '%s' may have been created since the previous request of this connection; repeat the request"
                            .formatted(name));
        }
        if (request.getDisconnection().isDone()) {
            throw new TimeoutException("the client has closed its connection");
        }
    }

    private boolean mayBeLater(String name) {
        TopicAges ages = context.catalog().getAges();
        // kafka-python sends a request as the first of its connection.
        long sendNanos = request.getPreviousResponseNanos()
                .orElseGet(() -> context.pauses()
                        .getEarliestArrivalNanos(request.getSession().acceptNanos()));
        return requiresProof
                ? ages.mayBeLater(name, sendNanos, deadline)
                : ages.mayBeLaterReuse(name, sendNanos, deadline);
    }

    /** Returns the failure after which clients repeat the request, if possible only for the failed topic. */
    private RuntimeException newRepetitionDemand(String message) {
        boolean hasQuotaError = switch (request.getApi()) {
            case DELETE_TOPICS -> request.getVersion() >= DELETION_QUOTA_VERSION;
            case CREATE_PARTITIONS -> request.getVersion() >= GROWTH_QUOTA_VERSION;
            default -> false;
        };
        return hasQuotaError ? new ThrottlingQuotaExceededException(message) : new NotControllerException(message);
    }
}
