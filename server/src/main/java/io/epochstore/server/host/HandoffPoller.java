package io.epochstore.server.host;

import io.epochstore.runtime.SerialExecutor;
import io.epochstore.runtime.TickInput;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Reads the node's sockets between commit ticks while it is the owner or the target of a handoff. Thread-safe.
 *
 * <p>Otherwise a handoff would meet three waits for a tick: appends that the owner could have committed, its redirect, and the
 * resent appends at the target. The owner's last store responses are read sooner too. Each read also
 * expedites the commits of the moving containers, since clients wait for the owner's last PUT, which is faster if it is small.
 */
final class HandoffPoller {
    static final Duration INTERVAL = Duration.ofMillis(10);

    private final TickInput input;
    private final SerialExecutor executor;
    private final IntConsumer commitExpediter;

    // Confined to the executor.
    private final Set<Integer> movingContainerIds = new LinkedHashSet<>();
    private boolean polling;

    HandoffPoller(TickInput input, SerialExecutor executor, IntConsumer commitExpediter) {
        this.input = input;
        this.executor = executor;
        this.commitExpediter = commitExpediter;
    }

    void setMoving(int containerId, boolean moving) {
        executor.execute(() -> {
            if (!moving) {
                movingContainerIds.remove(containerId);
            } else if (movingContainerIds.add(containerId) && !polling) {
                pollSockets();
            }
        });
    }

    private void pollSockets() {
        polling = !movingContainerIds.isEmpty();
        if (polling) {
            movingContainerIds.forEach(commitExpediter::accept);
            input.readSockets(() -> executor.schedule(INTERVAL, this::pollSockets));
        } else {
            // A node without an active container has no tick that would read a deferred socket.
            input.resumeReadingOnArrival();
        }
    }
}
