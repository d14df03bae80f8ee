package io.epochstore.client.frame;

import com.google.common.base.Suppliers;
import io.grpc.ChannelCredentials;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates the TCP sockets of one client. Confined to its event loop. */
public final class NodeSocketFactory implements AutoCloseable {
    private final Supplier<Optional<SocketCredentials>> credentials;
    private @Nullable SocketThreads threads;

    public NodeSocketFactory(ChannelCredentials channelCredentials) {
        this.credentials = Suppliers.memoize(() -> SocketCredentials.convertCredentials(channelCredentials));
    }

    /** Returns an unconnected socket, or empty if the credentials, the name resolver or the JVM's proxy settings require gRPC. */
    public Optional<NodeSocket> createSocket(String address) {
        if (credentials.get().isEmpty() || hasCustomResolver() || hasProxy(address)) {
            return Optional.empty();
        }
        if (threads == null) {
            threads = SocketThreads.acquireThreads();
        }
        return Optional.of(new TcpSocket(address, credentials.get().orElseThrow(), threads));
    }

    /** The sockets must be closed first. Idempotent. */
    @Override
    public void close() {
        if (threads != null) {
            threads = null;
            SocketThreads.releaseThreads();
        }
    }

    private static boolean hasCustomResolver() {
        NameResolverProvider provider =
                NameResolverRegistry.getDefaultRegistry().getProviderForScheme("dns");
        return provider != null && !provider.getClass().getSimpleName().equals("DnsNameResolverProvider");
    }

    /** Like gRPC, it applies no proxy setting of the JVM to a host name with an underscore, which a URI cannot hold. */
    private static boolean hasProxy(String address) {
        ProxySelector selector = ProxySelector.getDefault();
        URI uri = URI.create("https://" + address);
        return selector != null
                && uri.getHost() != null
                && selector.select(uri).stream().anyMatch(proxy -> proxy.type() != Proxy.Type.DIRECT);
    }
}
