package io.epochstore.client.path;

import io.epochstore.client.call.CallStarter;
import io.epochstore.client.call.CallTarget;
import io.epochstore.client.call.NodeCall;
import io.epochstore.protocol.v1.ErrorDetail;
import io.grpc.Status;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Detects that the calls to one owner on one connection get no response, and that a ping beside them gets none either. It
 * counts ticks instead of time, so that a pause of the client is not taken for silence. Confined to the event loop.
 */
final class ConnectionMonitor implements NodeCall.Observer {
    static final Duration TICK = Duration.ofMillis(500);

    private static final int PING_TICKS = 3;
    private static final int MIN_STALL_TICKS = 6;
    private static final int MAX_STALL_TICKS = 60;
    private static final int RATE_SMOOTHING_TICKS = 10;

    private final CallTarget target;
    private final NodeCall.Observer owner;
    private final ProbeCall ping;
    private final Set<NodeCall<?, ?>> calls = new LinkedHashSet<>();
    private int silentTicks;
    private int pendingPingTicks;
    private long lateTicks;
    private double bytesPerTick;

    /** A response that is arriving prevents a stall, but not the pings, without which the node's keepalive would time out behind it. */
    private long ticksWithoutInput;

    /** Grows on a slow link, where a ping waits behind appends that a replacement of the connection would only resend. */
    private int stallTicks = MIN_STALL_TICKS;

    /** {@code owner} receives the status of each call that ends while its handler expects responses. */
    ConnectionMonitor(CallStarter dispatcher, CallTarget target, NodeCall.Observer owner) {
        this.target = target;
        this.owner = owner;
        this.ping = new ProbeCall(dispatcher, TICK.multipliedBy(MAX_STALL_TICKS));
    }

    CallTarget getTarget() {
        return target;
    }

    void addCall(NodeCall<?, ?> call) {
        calls.add(call);
    }

    boolean hasCalls() {
        return !calls.isEmpty();
    }

    boolean isAwaitingResponse() {
        return calls.stream().anyMatch(NodeCall::isAwaitingResponse);
    }

    boolean isStalled() {
        return Math.min(silentTicks, ticksWithoutInput) >= stallTicks;
    }

    /** Returns whether responses are late and a ping is too, so that the cause may be the path rather than the store. */
    boolean isLagging() {
        return pendingPingTicks > 0 && lateTicks > 0;
    }

    /** Returns the recent rate of acknowledged appends. */
    double getBytesPerSecond() {
        return bytesPerTick * 1000 / (double) TICK.toMillis();
    }

    void onTick() {
        ticksWithoutInput++;
        bytesPerTick -= bytesPerTick / RATE_SMOOTHING_TICKS;
        for (NodeCall<?, ?> call : calls) {
            bytesPerTick += (double) call.pollAnsweredBytes() / RATE_SMOOTHING_TICKS;
            if (call.pollInput()) {
                ticksWithoutInput = 1;
            }
        }
        if (silentTicks == 0) {
            stallTicks = Math.max(MIN_STALL_TICKS, stallTicks - 1);
        }
        silentTicks = isAwaitingResponse() ? silentTicks + 1 : 0;
        pendingPingTicks = ping.isPending() ? pendingPingTicks + 1 : 0;
        lateTicks = calls.stream().anyMatch(NodeCall::isLate) ? lateTicks + 1 : 0;
        if (!ping.isPending() && (silentTicks >= PING_TICKS || lateTicks % PING_TICKS == 1)) {
            ping.sendPing(target, code -> {
                if (ProbeCall.isAccepted(code)) {
                    raiseStallTicks(Math.min(stallTicks, silentTicks - PING_TICKS));
                    silentTicks = 0;
                }
            });
        }
    }

    /** Ends the calls of a stalled connection that is being replaced. */
    void onReplacement(ErrorDetail error) {
        raiseStallTicks(stallTicks);
        abortCalls(error);
    }

    void abortCalls(ErrorDetail error) {
        cancelPing();
        silentTicks = 0;
        List.copyOf(calls).forEach(call -> call.abort(error));
    }

    void cancelPing() {
        ping.cancel();
    }

    @Override
    public void onResponse() {
        silentTicks = 0;
    }

    @Override
    public void onStatus(NodeCall<?, ?> call, Status status) {
        owner.onStatus(call, status);
    }

    @Override
    public void onEnd(NodeCall<?, ?> call) {
        calls.remove(call);
    }

    private void raiseStallTicks(int delayTicks) {
        stallTicks = Math.min(MAX_STALL_TICKS, Math.max(stallTicks, PING_TICKS + 2 * delayTicks));
    }
}
