package io.epochstore.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.protocol.NodeAddresses;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The settings of a client, which copies them when it connects. Not thread-safe. */
public final class ClientConfig {
    private static final long DEFAULT_APPEND_BUFFER_BYTES = 512L << 20;

    final List<String> bootstrapAddresses;
    ChannelCredentials credentials = InsecureChannelCredentials.create();

    @Nullable
    InetSocketAddress proxy;

    Duration connectTimeout = Duration.ofSeconds(10);
    Duration requestTimeout = Duration.ofMinutes(2);
    boolean isRequestTimeoutSet;
    Duration maintenanceTimeout = Duration.ofHours(1);
    Duration linger = Duration.ofMillis(5);
    long appendBufferBytes =
            Math.min(DEFAULT_APPEND_BUFFER_BYTES, Runtime.getRuntime().maxMemory() / 4);
    int subscriptionWindowBytes = 8 << 20;

    /** Creates the default settings for the cluster that has a node at any one of the {@code host:port} addresses. */
    public ClientConfig(List<String> bootstrapAddresses) {
        checkArgument(!bootstrapAddresses.isEmpty(), "bootstrapAddresses is empty");
        bootstrapAddresses.forEach(ClientConfig::validateAddress);
        this.bootstrapAddresses = List.copyOf(bootstrapAddresses);
    }

    /** Sets the TLS and call credentials of every connection. The default is plaintext. */
    @CanIgnoreReturnValue
    public ClientConfig setCredentials(ChannelCredentials credentials) {
        this.credentials = credentials;
        return this;
    }

    /** Tunnels every connection through an HTTP proxy, with CONNECT. By default, the JVM's proxy settings apply. */
    @CanIgnoreReturnValue
    public ClientConfig setProxy(InetSocketAddress proxy) {
        checkArgument(!proxy.isUnresolved(), "proxy host '%s' is not resolved", proxy.getHostString());
        this.proxy = proxy;
        return this;
    }

    /** Sets how long {@link EpochstoreClient#connect} waits for a bootstrap node. The default is 10 seconds. */
    @CanIgnoreReturnValue
    public ClientConfig setConnectTimeout(Duration connectTimeout) {
        this.connectTimeout = requirePositive("connectTimeout", connectTimeout);
        return this;
    }

    /**
     * Sets how long a request, an append, a whole {@link EpochstoreClient#read} or one step of an input stream may take, with retries.
     * The default is 2 minutes, which a {@code read} exceeds for as long as it receives data.
     */
    @CanIgnoreReturnValue
    public ClientConfig setRequestTimeout(Duration requestTimeout) {
        this.requestTimeout = requirePositive("requestTimeout", requestTimeout);
        this.isRequestTimeoutSet = true;
        return this;
    }

    /** Sets how long a drain, compaction, collection or audit may take. The default is 1 hour. */
    @CanIgnoreReturnValue
    public ClientConfig setMaintenanceTimeout(Duration maintenanceTimeout) {
        this.maintenanceTimeout = requirePositive("maintenanceTimeout", maintenanceTimeout);
        return this;
    }

    /**
     * Sets how long an append or a writer's opening waits for others to share its message. The default is 5 ms. Under
     * continuous load, appends wait for up to a sixth of the acknowledgement latency, and at most twice this value.
     */
    @CanIgnoreReturnValue
    public ClientConfig setLinger(Duration linger) {
        checkArgument(!linger.isNegative(), "linger %s is negative", linger);
        this.linger = linger;
        return this;
    }

    /**
     * Sets the memory limit for unacknowledged appends, of which one writer can use half. The default is 512 MiB or
     * a quarter of the maximum heap, whichever is less.
     */
    @CanIgnoreReturnValue
    public ClientConfig setAppendBufferBytes(long appendBufferBytes) {
        checkArgument(appendBufferBytes > 0, "appendBufferBytes %s is not positive", appendBufferBytes);
        this.appendBufferBytes = appendBufferBytes;
        return this;
    }

    /** Sets how far a node may send ahead of each subscription's listener. The default is 8 MiB. */
    @CanIgnoreReturnValue
    public ClientConfig setSubscriptionWindowBytes(int subscriptionWindowBytes) {
        checkArgument(
                subscriptionWindowBytes > 0, "subscriptionWindowBytes %s is not positive", subscriptionWindowBytes);
        this.subscriptionWindowBytes = subscriptionWindowBytes;
        return this;
    }

    static void validateAddress(String address) {
        checkArgument(NodeAddresses.isValid(address), "node address '%s' is not host:port", address);
    }

    private static Duration requirePositive(String name, Duration timeout) {
        checkArgument(timeout.compareTo(Duration.ZERO) > 0, "%s %s is not positive", name, timeout);
        return timeout;
    }
}
