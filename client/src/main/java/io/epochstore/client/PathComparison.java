package io.epochstore.client;

import io.grpc.Status;
import java.time.Duration;

/**
 * Finds out whether a relay reaches an owner much sooner than the client does. A slow owner, or a slow link of the client itself,
 * delays both paths. Confined to the event loop.
 */
final class PathComparison {
    private static final Duration SLOW_DIRECT_DELAY = Duration.ofSeconds(1);
    private static final Duration FAST_RELAY_DELAY = Duration.ofMillis(250);

    private final ProbeCall directProbe;
    private final ProbeCall relayProbe;

    PathComparison(CallDispatcher dispatcher) {
        directProbe = new ProbeCall(dispatcher, SLOW_DIRECT_DELAY);
        relayProbe = new ProbeCall(dispatcher, FAST_RELAY_DELAY);
    }

    boolean isPending() {
        return directProbe.isPending() || relayProbe.isPending();
    }

    void comparePaths(CallTarget direct, CallTarget relay, Runnable onRelayFaster) {
        directProbe.sendPaddedPing(direct, directCode -> {
            if (directCode == Status.Code.DEADLINE_EXCEEDED) {
                relayProbe.sendPaddedPing(relay, relayCode -> {
                    if (relayCode == Status.Code.OK) {
                        onRelayFaster.run();
                    }
                });
            }
        });
    }

    void cancel() {
        directProbe.cancel();
        relayProbe.cancel();
    }
}
