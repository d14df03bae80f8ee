package io.epochstore.server.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gRPC channel with one {@link Connection} at a time. A call replaces a closed connection without backoff. */
final class SimulatedChannel extends ManagedChannel {
    private final String address;
    private final Supplier<Connection> connector;
    private final SimulatedCall.ServiceDirectory services;
    private final SerialExecutor deadlineTimer;
    private final Set<SimulatedCall<?, ?>> calls = new LinkedHashSet<>();
    private @Nullable Connection connection;
    private boolean shutdown;

    SimulatedChannel(
            SimulatedNetwork network,
            SimulatedCall.ServiceDirectory services,
            Endpoint client,
            String address,
            Connection.Timeouts timeouts) {
        this.address = address;
        this.connector =
                () -> network.connect(client, HostAndPort.fromString(address).getHost(), timeouts);
        this.services = services;
        this.deadlineTimer = client.getScheduler().newSerialExecutor();
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        checkState(!shutdown, "the channel to %s is shut down", address);
        if (connection == null || connection.getClientSocket().isClosed()) {
            connection = connector.get();
        }
        var call = new SimulatedCall<>(connection, services, method, options);
        calls.add(call);
        Deadline deadline = options.getDeadline();
        Cancellable timer = deadline == null
                ? () -> {}
                : deadlineTimer.schedule(
                        Duration.ofNanos(deadline.timeRemaining(TimeUnit.NANOSECONDS)),
                        () -> call.abort(Status.DEADLINE_EXCEEDED));
        Futures.addListener(call.getClosure(), () -> {
            timer.cancel();
            calls.remove(call);
            closeIfTerminated();
        });
        return call;
    }

    @Override
    public String authority() {
        return address;
    }

    @Override
    public ManagedChannel shutdown() {
        shutdown = true;
        closeIfTerminated();
        return this;
    }

    @Override
    public ManagedChannel shutdownNow() {
        calls.forEach(call -> call.abort(Status.UNAVAILABLE.withDescription("Channel shutdownNow invoked")));
        return shutdown();
    }

    @Override
    public boolean isShutdown() {
        return shutdown;
    }

    @Override
    public boolean isTerminated() {
        return shutdown && calls.isEmpty();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException("a simulated process blocks only through its scheduler");
    }

    private void closeIfTerminated() {
        if (isTerminated() && connection != null) {
            connection.getClientSocket().close();
        }
    }
}
