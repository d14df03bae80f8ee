package io.epochstore.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.backup.Follower;
import io.epochstore.backup.repository.Backup;
import io.epochstore.cli.config.Quantities;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code backup create --follow}. */
final class FollowOptions {
    private static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(20);

    @SuppressWarnings("unused") // It makes the group present.
    @Option(
            names = "--follow",
            required = true,
            description = "Keep running, and repeat the backup. Only the last three of them are kept.")
    private boolean follow;

    @Option(
            names = "--interval",
            paramLabel = "DURATION",
            converter = Quantities.DurationConverter.class,
            description = "The time between the starts of two backups; by default, 20 s.")
    private @Nullable Duration interval;

    @Option(
            names = "--metrics-address",
            paramLabel = "HOST:PORT",
            description = "Serve the lag at /metrics, without TLS or authentication.")
    private @Nullable String metricsAddress;

    /** Returns only once the repository is promoted. */
    void followCluster(Follower follower, Consumer<Backup> onPublished) {
        Optional<HttpServer> server =
                Optional.ofNullable(metricsAddress).map(address -> startMetricsServer(address, follower));
        try {
            follower.followCluster(Objects.requireNonNullElse(interval, DEFAULT_INTERVAL), onPublished);
        } finally {
            server.ifPresent(running -> running.stop(0));
        }
    }

    private static HttpServer startMetricsServer(String address, Follower follower) {
        HostAndPort hostAndPort = HostAndPort.fromString(address);
        checkArgument(hostAndPort.hasPort(), "--metrics-address %s has no port", address);
        try {
            HttpServer server =
                    HttpServer.create(new InetSocketAddress(hostAndPort.getHost(), hostAndPort.getPort()), 0);
            server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
            server.createContext("/metrics", exchange -> {
                try (exchange) {
                    byte[] body = String.format(
                                    Locale.ROOT, """
                                    # HELP epochstore_backup_lag_seconds The time since the start of the latest complete backup without damage
                                    # TYPE epochstore_backup_lag_seconds gauge
                                    epochstore_backup_lag_seconds %.3f
                                    """, follower.getLag().toMillis() / 1e3)
                            .getBytes(UTF_8);
                    exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
                    exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
                    exchange.getResponseBody().write(body);
                }
            });
            server.start();
            return server;
        } catch (IOException failure) {
            throw new IllegalArgumentException(
                    "cannot listen on --metrics-address " + address + ": " + failure.getMessage(), failure);
        }
    }
}
