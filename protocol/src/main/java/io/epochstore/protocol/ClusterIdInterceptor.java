package io.epochstore.protocol;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;

/**
 * Refuses calls that name another cluster. Segment ids are unique only within a cluster, so a client whose stale route
 * points to a reused address could otherwise read or delete an unrelated segment.
 */
public final class ClusterIdInterceptor implements ServerInterceptor {
    /** The optional request header that holds the cluster id of the client's first routing update. */
    public static final Metadata.Key<String> CLUSTER_ID_HEADER =
            Metadata.Key.of("epochstore-cluster-id", Metadata.ASCII_STRING_MARSHALLER);

    private final String clusterId;

    public ClusterIdInterceptor(String clusterId) {
        this.clusterId = clusterId;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String expectedId = headers.get(CLUSTER_ID_HEADER);
        if (expectedId == null || expectedId.equals(clusterId)) {
            return next.startCall(call, headers);
        }
        String description = "node belongs to cluster %s, but the client expects %s"
                .formatted(clusterId, UserText.sanitizeText(expectedId));
        call.close(Status.UNAVAILABLE.withDescription(description), new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
