package io.epochstore.protocol;

import com.google.common.net.HostAndPort;
import io.grpc.NameResolver;
import io.grpc.ProxyDetector;
import java.net.URI;

/** The {@code host:port} addresses of nodes. A host name may contain underscores, as those of Docker containers do. */
public final class NodeAddresses {
    /** The proxy for a host name with an underscore, for which gRPC's default detector only logs a stack trace. */
    public static final NameResolver.Args.Key<ProxyDetector> CONFIGURED_PROXY =
            NameResolver.Args.Key.create("configured-proxy");

    private NodeAddresses() {}

    /** Returns whether {@code address} consists of a host name or IP address, and a port. */
    public static boolean isValid(String address) {
        try {
            return HostAndPort.fromString(address).hasPort()
                    && URI.create("//" + address.replace('_', 'x')).getHost() != null;
        } catch (IllegalArgumentException malformed) {
            return false;
        }
    }

    /** Returns the gRPC target of {@code address}. gRPC's own resolver refuses a host name with an underscore. */
    public static String toTarget(String address) {
        return address.contains("_")
                ? HostNameResolver.createTarget(address)
                : "dns:///" + address.replace("%", "%25").replace("[", "%5B").replace("]", "%5D");
    }
}
