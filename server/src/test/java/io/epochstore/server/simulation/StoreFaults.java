package io.epochstore.server.simulation;

import static io.epochstore.server.simulation.SimulatedCluster.STORE_HOST;

import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Cancellable;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Makes store requests follow the link faults of the network, and injects the store's own faults. */
final class StoreFaults {
    /** The stall timeout of the production store client. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

    private static final StoreFault FAILURE = new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT);

    private final SimulatedNetwork network;
    private final RandomChoices choices;
    private final Map<String, Duration> logFailureDelaysByHost = new HashMap<>();
    private int randomFaultCount;

    StoreFaults(SimulatedNetwork network, RandomChoices choices) {
        this.choices = choices;
        this.network = network;
    }

    /** Returns the fault of one request that gets no response, and so fails at the attempt's timeout. */
    static StoreFault failAfterTimeout(SimulatedNetwork network) {
        var outcome = new CompletableFuture<StoreFault>();
        network.schedule(ATTEMPT_TIMEOUT, () -> outcome.complete(FAILURE));
        return new StoreFault.Defer(outcome);
    }

    /** Fails the log PUTs of {@code host} until the result is cancelled. */
    Cancellable failLogPuts(String host, boolean byTimeout) {
        logFailureDelaysByHost.put(host, byTimeout ? ATTEMPT_TIMEOUT : Duration.ZERO);
        return () -> logFailureDelaysByHost.remove(host);
    }

    /** Fails some requests of every host until the result is cancelled. */
    Cancellable failRandomRequests() {
        randomFaultCount++;
        return () -> randomFaultCount--;
    }

    StoreFault chooseFault(StoreRequest request) {
        String host = request.clientName();
        if (network.hasFault(LinkFault.Kind.REJECT, host, STORE_HOST)
                || network.hasFault(LinkFault.Kind.NO_ROUTE, host, STORE_HOST)) {
            return FAILURE;
        }
        var outcome = new CompletableFuture<StoreFault>();
        if (losesPackets(host)) {
            retransmitRequest(host, Duration.ZERO, outcome);
            return new StoreFault.Defer(outcome);
        }
        boolean logPut = request.operation() == StoreRequest.Operation.CREATE
                && request.key().contains("/log/");
        if (logPut && logFailureDelaysByHost.containsKey(host)) {
            network.schedule(logFailureDelaysByHost.get(host), () -> outcome.complete(FAILURE));
            return new StoreFault.Defer(outcome);
        }
        if (randomFaultCount > 0 && choices.drawOneIn(20)) {
            return choices.drawOneIn(2) ? FAILURE : new StoreFault.LoseResponse();
        }
        return new StoreFault.None();
    }

    /** Completes {@code outcome} at the first retransmission after the link has healed, or at the attempt's timeout. */
    private void retransmitRequest(String host, Duration elapsed, CompletableFuture<StoreFault> outcome) {
        Duration delay = elapsed.plus(Connection.RETRANSMISSION_TIMEOUT);
        if (!losesPackets(host)) {
            outcome.complete(new StoreFault.None());
        } else if (elapsed.plus(delay).compareTo(ATTEMPT_TIMEOUT) < 0) {
            network.schedule(delay, () -> retransmitRequest(host, elapsed.plus(delay), outcome));
        } else {
            StoreFault fault = network.losesPackets(host, STORE_HOST) ? FAILURE : new StoreFault.LoseResponse();
            network.schedule(ATTEMPT_TIMEOUT.minus(elapsed), () -> outcome.complete(fault));
        }
    }

    private boolean losesPackets(String host) {
        return network.losesPackets(host, STORE_HOST) || network.losesPackets(STORE_HOST, host);
    }
}
