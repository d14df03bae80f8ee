package io.epochstore.protocol;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import org.jspecify.annotations.Nullable;

/** The request headers that every transport carries. */
public final class CallHeaders {
    /** Holds a bearer token. */
    public static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    /** Optional. Holds the cluster id of the client's first routing update. */
    public static final Metadata.Key<String> CLUSTER_ID =
            Metadata.Key.of("epochstore-cluster-id", Metadata.ASCII_STRING_MARSHALLER);

    private CallHeaders() {}

    /**
     * Refuses a call that names another cluster. Segment ids are unique only within a cluster, so a client whose stale route
     * points to a reused address could otherwise read or delete an unrelated segment.
     */
    public static void checkClusterId(@Nullable String expectedId, String clusterId) throws StatusException {
        if (expectedId != null && !expectedId.equals(clusterId)) {
            throw Status.UNAVAILABLE
                    .withDescription("node belongs to cluster %s, but the client expects %s"
                            .formatted(clusterId, UserText.sanitizeText(expectedId)))
                    .asException();
        }
    }
}
