package io.epochstore.localcluster;

import io.epochstore.client.ClientConfig;
import io.grpc.ChannelCredentials;
import java.util.List;

/** The {@code host:port} of some nodes of a cluster, and credentials with the role admin. */
public record ClusterEndpoint(List<String> nodeAddresses, ChannelCredentials credentials) {
    public ClientConfig createClientConfig() {
        return new ClientConfig(nodeAddresses).setCredentials(credentials);
    }
}
