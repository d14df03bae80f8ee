package io.epochstore.kafka.api;

import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.FindCoordinatorRequest;

/** Gives idempotent producers their ids, and refuses transactions and consumer groups. */
record CoordinatorHandler(BrokerContext context) {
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
        ApiError error = context.errors()
                .mapFailure(
                        request,
                        body.keyType() == TRANSACTION_KEY_TYPE
                                ? newTransactionRefusal()
                                : new UnsupportedVersionException(
                                        "consumer groups are not supported; assign partitions, and set no group.id"));
        var response = new FindCoordinatorResponseData();
        if (request.getVersion() < FindCoordinatorRequest.MIN_BATCHED_VERSION) {
            return response.setErrorCode(error.error().code())
                    .setErrorMessage(error.message())
                    .setNodeId(-1)
                    .setPort(-1);
        }
        return response.setCoordinators(body.coordinatorKeys().stream()
                .map(key -> new FindCoordinatorResponseData.Coordinator()
                        .setKey(key)
                        .setErrorCode(error.error().code())
                        .setErrorMessage(error.message())
                        .setNodeId(-1)
                        .setPort(-1))
                .toList());
    }
}
