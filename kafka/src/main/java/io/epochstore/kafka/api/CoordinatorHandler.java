package io.epochstore.kafka.api;

import io.epochstore.kafka.group.GroupNames;
import io.epochstore.kafka.topic.ClusterMap;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
import java.util.Map;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.FindCoordinatorRequest;

/** Gives idempotent producers their ids, finds the coordinators of groups, and refuses transactions. */
record CoordinatorHandler(BrokerContext context) {
    private static final byte GROUP_KEY_TYPE = 0;
    private static final byte TRANSACTION_KEY_TYPE = 1;

    /** Of Kafka's errors, only this one makes every client fail at once instead of retrying. */
    static TransactionalIdAuthorizationException newTransactionRefusal() {
        return new TransactionalIdAuthorizationException("transactions are not supported");
    }

    /** An id is random, so that it needs no commit, and is not reused after a restore. */
    InitProducerIdResponseData initProducerId(Request request) {
        InitProducerIdRequestData body = request.parseBody(InitProducerIdRequestData::new);
        var response = new InitProducerIdResponseData();
        if (body.transactionalId() != null) {
            return response.setErrorCode(context.errors()
                    .mapFailure(request, newTransactionRefusal())
                    .error()
                    .code());
        }
        if (!request.getSession().caller().hasSegmentPermission(Permission.WRITE)) {
            request.recordDenial();
            return response.setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code());
        }
        return response.setProducerId(context.environment().random().nextLong() >>> 1);
    }

    FindCoordinatorResponseData findCoordinator(Request request) {
        FindCoordinatorRequestData body = request.parseBody(FindCoordinatorRequestData::new);
        Map<String, ClusterMap.Broker> brokers = context.cluster().listBrokers();
        if (request.getVersion() >= FindCoordinatorRequest.MIN_BATCHED_VERSION) {
            return new FindCoordinatorResponseData()
                    .setCoordinators(body.coordinatorKeys().stream()
                            .map(key -> findCoordinator(request, body.keyType(), key, brokers))
                            .toList());
        }
        FindCoordinatorResponseData.Coordinator found = findCoordinator(request, body.keyType(), body.key(), brokers);
        return new FindCoordinatorResponseData()
                .setErrorCode(found.errorCode())
                .setErrorMessage(found.errorMessage())
                .setNodeId(found.nodeId())
                .setHost(found.host())
                .setPort(found.port());
    }

    /** A group's coordinator is the owner of its segment. */
    private FindCoordinatorResponseData.Coordinator findCoordinator(
            Request request, byte keyType, String key, Map<String, ClusterMap.Broker> brokers) {
        FindCoordinatorResponseData.Coordinator answer = new FindCoordinatorResponseData.Coordinator().setKey(key);
        try {
            if (keyType != GROUP_KEY_TYPE) {
                throw keyType == TRANSACTION_KEY_TYPE
                        ? newTransactionRefusal()
                        : new UnsupportedVersionException("share groups are not supported");
            }
            new GroupAccess(context, request).checkAccess(Permission.DESCRIBE, key);
            ClusterMap.Broker broker = context.cluster()
                    .findOwner(GroupNames.getSegmentName(key))
                    .map(owner -> brokers.get(owner.getNodeId()))
                    .orElseThrow(() -> new CoordinatorNotAvailableException("the group's container has no owner"));
            return answer.setNodeId(broker.id()).setHost(broker.host()).setPort(broker.port());
        } catch (ApiException refusal) {
            ApiError error = context.errors().mapFailure(request, refusal);
            return answer.setErrorCode(error.error().code())
                    .setErrorMessage(error.message())
                    .setNodeId(-1)
                    .setPort(-1);
        }
    }
}
