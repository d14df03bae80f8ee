package io.epochstore.cli.client;

import io.epochstore.cli.config.CredentialOptions;
import io.epochstore.cli.config.Quantities;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that locate a cluster. */
final class ConnectionOptions {
    private static final Duration MAX_CONNECT_TIMEOUT = Duration.ofSeconds(5);

    /** A command has at most one subscription, and a small window slows its catch-up. */
    private static final int SUBSCRIPTION_WINDOW_BYTES = 128 << 20;

    @Option(
            names = "--server",
            split = ",",
            paramLabel = "HOST:PORT",
            defaultValue = "${env:EPOCHSTORE_SERVER:-127.0.0.1:7400}",
            description = "Any nodes of the cluster. EPOCHSTORE_SERVER sets the default.")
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

    EpochstoreClient connectClient() {
        return EpochstoreClient.connect(
                new ClientConfig(addresses.stream().map(String::strip).toList())
                        .setCredentials(credentials.loadCredentials())
                        .setRequestTimeout(timeout)
                        .setSubscriptionWindowBytes(SUBSCRIPTION_WINDOW_BYTES)
                        .setConnectTimeout(Collections.min(List.of(timeout, MAX_CONNECT_TIMEOUT))));
    }
}
