package io.epochstore.server.host;

import io.epochstore.runtime.SerialExecutor;
import io.epochstore.runtime.TickInput;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Reads the node's sockets between commit ticks while it is the owner or the target of a handoff. Thread-safe.
 *
 * <p>Otherwise a handoff would meet three waits for a tick: appends that the owner could have committed, its redirect, and the
 * resent appends at the target. The owner's last store responses are read sooner too.
 */
final class HandoffPoller {
    static final Duration INTERVAL = Duration.ofMillis(10);

    private final TickInput input;
    private final SerialExecutor executor;

    // Confined to the executor.
    private final Set<Integer> movingContainerIds = new HashSet<>();
    private boolean polling;

    HandoffPoller(TickInput input, SerialExecutor executor) {
        this.input = input;
        this.executor = executor;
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
            input.readSockets(() -> executor.schedule(INTERVAL, this::pollSockets));
        } else {
            // A node without an active container has no tick that would read a deferred socket.
            input.resumeReadingOnArrival();
        }
    }
}
