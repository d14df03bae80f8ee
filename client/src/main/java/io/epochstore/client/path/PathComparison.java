package io.epochstore.client.path;

import io.epochstore.client.call.CallStarter;
import io.epochstore.client.call.CallTarget;
import io.epochstore.protocol.ProtocolLimits;
import io.grpc.Status;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds out whether a relay reaches an owner much sooner than the client does. A slow owner, or a slow link of the client itself,
 * delays both paths. Confined to the event loop.
 *
 * <p>A path can limit the rate without delaying a small probe. Some probes therefore carry what the path has recently delivered
 * in twice their timeout.
 */
final class PathComparison {
    private static final Duration MAX_DIRECT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration MIN_DIRECT_TIMEOUT = Duration.ofMillis(400);
    private static final int MIN_RELAY_SPEEDUP = 4;
    private static final int TIMEOUTS_PER_TRANSFER = 2;

    /** Bounds what large probes add to the load of an owner that is slow itself. */
    private static final Duration LARGE_PROBE_INTERVAL = Duration.ofSeconds(10);

    private final CallStarter dispatcher;
    private long nextLargeProbeNanos;
    private ProbeCall probe;

    PathComparison(CallStarter dispatcher) {
        this.dispatcher = dispatcher;
        nextLargeProbeNanos = dispatcher.getLoop().nanoTime();
        probe = new ProbeCall(dispatcher, MAX_DIRECT_TIMEOUT);
    }

    boolean isPending() {
        return probe.isPending();
    }

    /** {@code bytesPerSecond} is the recent rate of acknowledgements on the {@code direct} path. */
    void comparePaths(
            CallTarget direct, List<CallTarget> relays, double bytesPerSecond, Consumer<CallTarget> onRelayFaster) {
        double transferBytes = tryStartLargeProbe() ? TIMEOUTS_PER_TRANSFER * bytesPerSecond : 0;
        int paddingBytes =
                (int) Math.max(ProbeCall.PADDING_BYTES, Math.min(ProtocolLimits.MAX_PING_PADDING_BYTES, transferBytes));
        Duration timeout = Duration.ofMillis((long) Math.max(
                (double) MIN_DIRECT_TIMEOUT.toMillis(),
                (double) MAX_DIRECT_TIMEOUT.toMillis() * paddingBytes / Math.max(paddingBytes, transferBytes)));
        probe = new ProbeCall(dispatcher, timeout);
        probe.sendPaddedPing(direct, paddingBytes, directCode -> {
            if (directCode == Status.Code.DEADLINE_EXCEEDED) {
                probeRelays(relays.iterator(), paddingBytes, timeout.dividedBy(MIN_RELAY_SPEEDUP), onRelayFaster);
            }
        });
    }

    void cancel() {
        probe.cancel();
    }

    /** A relay that cannot reach the owner says nothing about the path, so the next one is tried. One that is slow too does. */
    private void probeRelays(
            Iterator<CallTarget> relays, int paddingBytes, Duration timeout, Consumer<CallTarget> onRelayFaster) {
        CallTarget relay = relays.next();
        probe = new ProbeCall(dispatcher, timeout);
        probe.sendPaddedPing(relay, paddingBytes, code -> {
            if (code == Status.Code.OK) {
                onRelayFaster.accept(relay);
            } else if (code != Status.Code.DEADLINE_EXCEEDED && relays.hasNext()) {
                probeRelays(relays, paddingBytes, timeout, onRelayFaster);
            }
        });
    }

    private boolean tryStartLargeProbe() {
        long nowNanos = dispatcher.getLoop().nanoTime();
        if (nowNanos - nextLargeProbeNanos < 0) {
            return false;
        }
        nextLargeProbeNanos = nowNanos + LARGE_PROBE_INTERVAL.toNanos();
        return true;
    }
}
