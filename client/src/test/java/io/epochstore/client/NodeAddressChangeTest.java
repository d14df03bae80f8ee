package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.StatusOr;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that restarts with the same host name and another address, as a Kubernetes pod does. */
class NodeAddressChangeTest extends ScriptedClusterFixture {
    private static final String NAMED_ADDRESS = "node.test:7400";

    private volatile ScriptedNode namedNode;

    @Test
    void resolvesTheNameAgainAfterConnectionsFail() throws Exception {
        var provider = new CachingResolverProvider();
        NameResolverRegistry.getDefaultRegistry().register(provider);
        try {
            namedNode = nodeB;
            publishRoute(nodeB.createRoute(0, 2, true).toBuilder()
                    .setAddress(NAMED_ADDRESS)
                    .build());
            SegmentWriter writer = openWriter(nodeB, SEGMENT_ID);

            namedNode = nodeC;
            nodeB.close();
            var result = writer.append(PAYLOAD);

            nodeC.takeAppend().acknowledge(5);
            assertThat(result.join().offset()).isEqualTo(5);
        } finally {
            NameResolverRegistry.getDefaultRegistry().deregister(provider);
        }
    }

    /** Resolves once for each channel, as gRPC's DNS resolver does within its cache time of 30 s. */
    private final class CachingResolverProvider extends NameResolverProvider {
        @Override
        public NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
            String authority = target.getPath().substring(1);
            HostAndPort address =
                    HostAndPort.fromString(authority.equals(NAMED_ADDRESS) ? namedNode.getAddress() : authority);
            var group = new EquivalentAddressGroup(new InetSocketAddress(address.getHost(), address.getPort()));
            return new NameResolver() {
                @Override
                public String getServiceAuthority() {
                    return authority;
                }

                @Override
                public void start(Listener2 listener) {
                    listener.onResult(ResolutionResult.newBuilder()
                            .setAddressesOrError(StatusOr.fromValue(List.of(group)))
                            .build());
                }

                @Override
                public void shutdown() {}
            };
        }

        @Override
        public String getDefaultScheme() {
            return "dns";
        }

        @Override
        protected boolean isAvailable() {
            return true;
        }

        @Override
        protected int priority() {
            return 10;
        }
    }
}
