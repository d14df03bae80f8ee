package io.epochstore.server.simulation;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import io.epochstore.client.NodeTransport;
import io.epochstore.client.frame.NodeSocket;
import io.epochstore.runtime.SerialExecutor;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The network, clock and threads of one client in a simulated process. */
final class SimulatedTransport implements NodeTransport {
    /** The connect timeout of the production channels, and their keepalive time plus timeout. */
    private static final Connection.Timeouts TIMEOUTS =
            new Connection.Timeouts(Duration.ofSeconds(4), Duration.ofSeconds(30));

    private final SimulatedCluster cluster;
    private final Endpoint endpoint;
    private final SerialExecutor eventLoop;
    private final SerialExecutor callbackExecutor;
    private final Table<String, Integer, ManagedChannel> channels = HashBasedTable.create();

    SimulatedTransport(SimulatedCluster cluster, Endpoint endpoint) {
        this.cluster = cluster;
        this.endpoint = endpoint;
        this.eventLoop = endpoint.getScheduler().newSerialExecutor();
        this.callbackExecutor = endpoint.getScheduler().newSerialExecutor();
    }

    @Override
    public long nanoTime() {
        return endpoint.getEnvironment().clock().nanoTime();
    }

    @Override
    public RandomGenerator getRandom() {
        return endpoint.getEnvironment().random();
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return eventLoop.schedule(delay, task)::cancel;
    }

    @Override
    public void executeCallback(Runnable callback) {
        callbackExecutor.execute(callback);
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> future) {
        endpoint.getScheduler().awaitCompletion(future);
    }

    @Override
    public Channel getChannel(String address, int connectionIndex) {
        return channels.row(address)
                .computeIfAbsent(connectionIndex, _ -> cluster.openChannel(endpoint, address, TIMEOUTS));
    }

    /** Some calls use gRPC, as those through a proxy do. */
    @Override
    public Optional<NodeSocket> createSocket(String address) {
        return getRandom().nextInt(5) == 0
                ? Optional.empty()
                : Optional.of(new SimulatedFrameSocket(cluster, endpoint, address, TIMEOUTS));
    }

    @Override
    public void resetChannel(String address, int connectionIndex) {
        Optional.ofNullable(channels.remove(address, connectionIndex)).ifPresent(ManagedChannel::shutdownNow);
    }

    @Override
    public void retainChannels(Set<String> addresses) {
        for (String address : Sets.difference(channels.rowKeySet(), addresses).immutableCopy()) {
            channels.rowMap().remove(address).values().forEach(ManagedChannel::shutdown);
        }
    }

    @Override
    public void close() {
        channels.values().forEach(ManagedChannel::shutdownNow);
    }
}
