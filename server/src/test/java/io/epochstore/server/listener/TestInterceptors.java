package io.epochstore.server.listener;

import io.epochstore.protocol.ClusterIdInterceptor;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.ServerInterceptor;
import java.util.List;

/** Gives the simulation the interceptors of a listener without authentication. */
public final class TestInterceptors {
    private TestInterceptors() {}

    public static List<ServerInterceptor> createInterceptors(String clusterId) {
        return List.of(new AccessInterceptor(ListenerSecurity.NONE), new ClusterIdInterceptor(clusterId));
    }
}
