package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.server.security.TlsIdentity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The address and TLS options of every command that listens. */
public final class ListenerOptions {
    @Option(
            names = "--bind",
            paramLabel = "HOST",
            description = "Address to listen on. Any but loopback needs TLS or --insecure.")
    private String bindHost = "127.0.0.1";

    @Option(
            names = "--tls-identity",
            paramLabel = "FILE",
            description = "PEM private key and certificate chain. Enables TLS and authentication.")
    private @Nullable Path identityFile;

    @Option(names = "--tls-ca", paramLabel = "FILE", description = "PEM certificates of the trusted authorities.")
    private @Nullable Path authorityFile;

    @Option(names = "--insecure", description = "Permit a non-loopback address without TLS and authentication.")
    private boolean insecure;

    /** Returns the resolved address to listen on. */
    public InetSocketAddress resolveAddress(int port) {
        checkArgument(port >= 0 && port <= 65_535, "port %s is outside 0 to 65535", port);
        var address = new InetSocketAddress(bindHost, port);
        if (address.isUnresolved()) {
            // DNS may be unavailable for a moment, so the exit code must permit a restart.
            throw new IllegalStateException("bind host " + bindHost + " is unknown");
        }
        return address;
    }

    /** Returns the TLS identity, or empty if there is none and the bound address needs none. */
    public Optional<TlsIdentity> loadIdentity() throws IOException {
        if (identityFile != null && authorityFile != null) {
            return Optional.of(TlsIdentity.load(identityFile, authorityFile));
        }
        checkArgument(identityFile == null && authorityFile == null, "tls-identity and tls-ca must be set together");
        checkPlaintextPermitted(bindHost);
        return Optional.empty();
    }

    /** Refuses a plaintext listener on {@code host}, unless that is loopback or the operator has accepted it. */
    public void checkPlaintextPermitted(String host) {
        checkUnprotectedPermitted(host, "TLS and authentication: set tls-identity and tls-ca");
    }

    /** Refuses to run without {@code protection}, unless the address is loopback or the operator has accepted it. */
    void checkUnprotectedPermitted(String protection) {
        checkUnprotectedPermitted(bindHost, protection);
    }

    private void checkUnprotectedPermitted(String host, String protection) {
        var address = new InetSocketAddress(host, 0);
        checkArgument(
                insecure || (!address.isUnresolved() && address.getAddress().isLoopbackAddress()),
                "the non-loopback address %s requires %s, or pass --insecure",
                host,
                protection);
    }
}
