package io.epochstore.server.listener;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the costly steps of TLS handshakes, a few at a time and round-robin among the clients' IP addresses. A client that opens connections
 * faster than the node can sign thus delays only its own. Thread-safe.
 */
final class HandshakeScheduler {
    private final Executor workers;

    /** The least recently served address is first, and no map is empty. A handshake has one step at a time. */
    @GuardedBy("this")
    private final SequencedMap<Object, SequencedMap<Channel, Runnable>> stepsByAddress = new LinkedHashMap<>();

    @GuardedBy("this")
    private int permitCount;

    HandshakeScheduler(Executor workers, int maxConcurrentSteps) {
        this.workers = workers;
        this.permitCount = maxConcurrentSteps;
    }

    /** Returns the executor for the delegated tasks of the TLS engine of {@code channel}. It drops them when that closes. */
    Executor createExecutor(Channel channel) {
        Object address = channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : channel;
        channel.closeFuture().addListener(_ -> removeStep(address, channel));
        return step -> {
            addStep(address, channel, step);
            startNextStep();
        };
    }

    private synchronized void addStep(Object address, Channel channel, Runnable step) {
        stepsByAddress.computeIfAbsent(address, _ -> new LinkedHashMap<>()).put(channel, step);
    }

    private synchronized void removeStep(Object address, Channel channel) {
        SequencedMap<Channel, Runnable> steps = stepsByAddress.get(address);
        if (steps != null && steps.remove(channel) != null && steps.isEmpty()) {
            stepsByAddress.remove(address);
        }
    }

    /** Takes a permit for the step, or returns null if there is no permit or no step. */
    private synchronized Map.@Nullable Entry<Channel, Runnable> pollStep() {
        if (permitCount == 0 || stepsByAddress.isEmpty()) {
            return null;
        }
        permitCount--;
        Map.Entry<Object, SequencedMap<Channel, Runnable>> next = stepsByAddress.pollFirstEntry();
        Map.Entry<Channel, Runnable> step = next.getValue().pollFirstEntry();
        if (!next.getValue().isEmpty()) {
            stepsByAddress.put(next.getKey(), next.getValue());
        }
        return step;
    }

    private void startNextStep() {
        Map.Entry<Channel, Runnable> step = pollStep();
        if (step != null) {
            workers.execute(() -> runStep(step.getKey(), step.getValue()));
        }
    }

    /** BoringSSL signs in the continuation that {@code step} queues on the event loop, so the permit is held until that has run. */
    private void runStep(Channel channel, Runnable step) {
        try {
            step.run();
        } finally {
            try {
                channel.eventLoop().execute(this::releasePermit);
            } catch (RejectedExecutionException _) {
                // The node has stopped.
            }
        }
    }

    private void releasePermit() {
        synchronized (this) {
            permitCount++;
        }
        startNextStep();
    }
}
