package io.epochstore.server.simulation;

import io.epochstore.runtime.Cancellable;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The listeners, TCP connections and link faults of one simulation. */
final class SimulatedNetwork {
    private static final int MAX_SMALL_SIZE = 1000;

    private final Simulation simulation;
    private final RandomChoices choices;
    private final Map<String, Endpoint> listeners = new HashMap<>();
    private final Set<Connection> connections = new LinkedHashSet<>();
    private final List<LinkFault> faults = new ArrayList<>();
    private final int maxLatencyMicros;

    /** The number of connections at which the closed ones are removed. */
    private int pruneSize;

    SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
        this.choices = new RandomChoices(simulation.newRandom());
        this.maxLatencyMicros = choices.drawMagnitude(200, 20_000);
    }

    void startListening(Endpoint endpoint) {
        listeners.put(endpoint.host(), endpoint);
    }

    /** Starts to connect {@code client} to the listener on {@code host}. */
    Connection connect(Endpoint client, String host, Connection.Timeouts timeouts) {
        if (connections.size() >= pruneSize) {
            connections.removeIf(Connection::isClosedAtBothEnds);
            pruneSize = connections.size() < MAX_SMALL_SIZE ? 0 : 2 * connections.size();
        }
        var connection = new Connection(this, client, host, timeouts);
        connections.add(connection);
        connection.startHandshake();
        return connection;
    }

    /** Kills the process of {@code endpoint}. Its kernel then resets its connections and refuses new ones. */
    void killProcess(Endpoint endpoint) {
        endpoint.process().kill();
        listeners.remove(endpoint.host(), endpoint);
        List.copyOf(connections).forEach(connection -> connection.closeSocketsOf(endpoint));
    }

    /** Resets every connection from or to {@code host}, as a restarted proxy or NAT gateway does. */
    void resetConnections(String host) {
        List.copyOf(connections).stream()
                .filter(connection -> connection.hasHost(host))
                .forEach(Connection::reset);
    }

    /** Makes a random half of the connections from {@code host} to {@code peers} lose packets, each for up to {@code maxMillis}. */
    void stallConnections(String host, List<String> peers, int maxMillis) {
        for (Connection connection : connections) {
            if (connection.hasHost(host) && peers.stream().anyMatch(connection::hasHost) && choices.drawOneIn(2)) {
                connection.losePackets(host, choices.drawDuration(500, maxMillis));
            }
        }
    }

    /** Applies {@code fault} until the result is cancelled. */
    Cancellable addFault(LinkFault fault) {
        faults.add(fault);
        return () -> faults.remove(fault);
    }

    boolean hasFault(LinkFault.Kind kind, String source, String destination) {
        return !faults.isEmpty()
                && faults.stream().anyMatch(fault -> fault.kind() == kind && fault.affects(source, destination));
    }

    boolean losesPackets(String source, String destination) {
        return hasFault(LinkFault.Kind.DROP, source, destination)
                || hasFault(LinkFault.Kind.NO_ROUTE, source, destination);
    }

    Optional<Endpoint> findListener(String host) {
        return Optional.ofNullable(listeners.get(host));
    }

    Duration drawLatency() {
        return Duration.of(choices.drawMagnitude(100, maxLatencyMicros), ChronoUnit.MICROS);
    }

    /** Runs {@code action} outside any process, as a kernel does even for a paused process. */
    void schedule(Duration delay, Runnable action) {
        simulation.schedule(delay, action);
    }
}
