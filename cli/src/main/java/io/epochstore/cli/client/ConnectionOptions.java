package io.epochstore.cli.client;

import io.epochstore.cli.config.CredentialOptions;
import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.UnavailableException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that locate a cluster. */
public final class ConnectionOptions {
    private static final Duration MAX_CONNECT_TIMEOUT = Duration.ofSeconds(5);

    /** A command has at most one subscription, and a small window slows its catch-up. */
    private static final int MAX_SUBSCRIPTION_WINDOW_BYTES = 128 << 20;

    @Option(
            names = "--server",
            showDefaultValue = Visibility.NEVER,
            split = ",",
            paramLabel = "HOST:PORT",
            defaultValue = "${env:EPOCHSTORE_SERVER:-127.0.0.1:7400}",
            description = "Any nodes of the cluster; by default EPOCHSTORE_SERVER, or else 127.0.0.1:7400.")
    private List<String> addresses;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "2m",
            converter = Quantities.DurationConverter.class,
            description = "How long to retry each request.")
    private Duration timeout;

    @Mixin
    private CredentialOptions credentials;

    Duration getTimeout() {
        return timeout;
    }

    public EpochstoreClient connectClient() {
        return connectClient(UnaryOperator.identity());
    }

    EpochstoreClient connectClient(UnaryOperator<ClientConfig> adjustConfig) {
        ClientConfig config = new ClientConfig(
                        addresses.stream().map(String::strip).toList())
                .setCredentials(credentials.loadCredentials())
                .setRequestTimeout(timeout)
                .setSubscriptionWindowBytes(
                        computeSubscriptionWindowBytes(Runtime.getRuntime().maxMemory()))
                .setConnectTimeout(Collections.min(List.of(timeout, MAX_CONNECT_TIMEOUT)));
        try {
            return EpochstoreClient.connect(adjustConfig.apply(config));
        } catch (UnavailableException failure) {
            // A TLS listener closes a plaintext connection without stating a reason.
            throw credentials.isPlaintext()
                    ? new CommandFailedException(
                            ExitCodes.UNAVAILABLE, failure.getMessage() + " (a node with TLS requires --tls-ca)")
                    : failure;
        }
    }

    /** The heap holds the whole window while the output is blocked. */
    static int computeSubscriptionWindowBytes(long heapBytes) {
        return (int) Math.min(MAX_SUBSCRIPTION_WINDOW_BYTES, heapBytes / 8);
    }
}
