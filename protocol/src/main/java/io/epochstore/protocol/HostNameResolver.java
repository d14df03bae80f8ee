package io.epochstore.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.ProxyDetector;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves any host name that the JVM can. Confined to its channel's synchronization context. */
final class HostNameResolver extends NameResolver {
    private static final String SCHEME = "epochstore-host";

    static {
        NameResolverRegistry.getDefaultRegistry().register(new Provider());
    }

    private final HostAndPort address;
    private final Args arguments;
    private @Nullable Listener2 listener;
    private boolean resolving;

    private HostNameResolver(HostAndPort address, Args arguments) {
        this.address = address;
        this.arguments = arguments;
    }

    /** Returns a gRPC target that selects this resolver. */
    static String createTarget(String address) {
        return SCHEME + ":///" + address;
    }

    /** Omits the port, which gRPC would take for a part of such a host name. */
    @Override
    public String getServiceAuthority() {
        return address.getHost();
    }

    @Override
    public void start(Listener2 listener) {
        this.listener = listener;
        refresh();
    }

    @Override
    public void refresh() {
        if (!resolving) {
            resolving = true;
            requireNonNull(arguments.getOffloadExecutor()).execute(() -> {
                ResolutionResult result = ResolutionResult.newBuilder()
                        .setAddressesOrError(resolveAddress())
                        .build();
                arguments.getSynchronizationContext().execute(() -> publishResult(result));
            });
        }
    }

    @Override
    public void shutdown() {
        listener = null;
    }

    private StatusOr<List<EquivalentAddressGroup>> resolveAddress() {
        try {
            ProxyDetector proxyDetector = arguments.getArg(NodeAddresses.CONFIGURED_PROXY);
            if (proxyDetector != null) {
                return StatusOr.fromValue(List.of(new EquivalentAddressGroup(proxyDetector.proxyFor(
                        InetSocketAddress.createUnresolved(address.getHost(), address.getPort())))));
            }
            return StatusOr.fromValue(Stream.of(InetAddress.getAllByName(address.getHost()))
                    .map(host -> new EquivalentAddressGroup(new InetSocketAddress(host, address.getPort())))
                    .toList());
        } catch (IOException | RuntimeException failure) {
            return StatusOr.fromStatus(Status.UNAVAILABLE
                    .withDescription("cannot resolve host " + address.getHost())
                    .withCause(failure));
        }
    }

    private void publishResult(ResolutionResult result) {
        resolving = false;
        if (listener != null) {
            // gRPC calls refresh after a failure.
            Status unused = listener.onResult2(result);
        }
    }

    private static final class Provider extends NameResolverProvider {
        @Override
        public @Nullable NameResolver newNameResolver(URI target, Args arguments) {
            return SCHEME.equals(target.getScheme())
                    ? new HostNameResolver(
                            HostAndPort.fromString(target.getPath().substring(1)), arguments)
                    : null;
        }

        @Override
        public String getDefaultScheme() {
            return SCHEME;
        }

        @Override
        protected boolean isAvailable() {
            return true;
        }

        /** The lowest priority, so that this is never the default of an application's own channels. */
        @Override
        protected int priority() {
            return 0;
        }
    }
}
