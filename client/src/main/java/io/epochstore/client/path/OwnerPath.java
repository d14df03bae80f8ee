package io.epochstore.client.path;

import io.epochstore.client.call.CallStarter;
import io.epochstore.client.call.CallTarget;
import io.epochstore.client.call.Connection;
import io.epochstore.client.call.Errors;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.loop.ScheduledTask;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ReportUnusableNodeRequest;
import io.epochstore.protocol.v1.ReportUnusableNodeRequest.Cause;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the calls to one owner, directly or through a relay: another node that forwards them. Confined to the event loop.
 *
 * <p>When a call fails or a connection stalls, a padded ping on a new connection decides:
 *
 * <ul>
 *   <li>If the owner accepts it, calls go directly, and stalled connections are replaced.
 *   <li>Otherwise the owner is reported to another node, which becomes the relay once a ping through it succeeds. A dead
 *       or paused owner thus never causes forwarding. The check repeats every second while there are calls.
 * </ul>
 *
 * <p>A connection that only lags is left if a {@link PathComparison} finds a faster relay. That is no fault of the owner.
 */
public final class OwnerPath {
    private static final Logger LOG = LoggerFactory.getLogger(OwnerPath.class);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final long TICKS_PER_CHECK =
            ProtocolLimits.UNUSABLE_NODE_REPORT_MILLIS / ConnectionMonitor.TICK.toMillis();

    /** Longer than the backoff between two attempts of a call. */
    private static final int MAX_IDLE_TICKS = 4;

    /** Each needs a new connection, so a client of a large cluster must not probe all nodes at once. */
    private static final int UNWATCHED_PROBE_COUNT = 3;

    /** A slow path answers probes once its calls have left it, so they return only after this long. */
    private static final int FASTER_RELAY_TICKS = 60;

    private final CallStarter dispatcher;
    private final ClusterView cluster;
    private final String address;
    private final Map<Integer, ConnectionMonitor> monitors = new TreeMap<>();
    private final ProbeCall directProbe;
    private final ProbeCall report;
    private final PathComparison comparison;

    /** By the relay's address. A relay that cannot reach the owner may be silent, and must not delay the others. */
    private final Map<String, ProbeCall> relayProbes = new TreeMap<>();

    /** Calls that were denied access. They fail permanently, unless the owner refuses credentials that another node accepts. */
    private final List<Denial> denials = new ArrayList<>();

    private @Nullable ScheduledTask tickTimer;
    private long tickCount;
    private long fasterRelayEndTick;
    private int idleTicks;
    private int probeTimeoutCount;
    private int peerIndex;
    private int unwatchedPeerIndex;
    private boolean callFailed;

    /** Why the last direct probe failed, or null if it did not. */
    private @Nullable Cause cause;

    /** The shared connection to the relay, or null if calls go directly. */
    private @Nullable CallTarget relay;

    public OwnerPath(CallStarter dispatcher, ClusterView cluster, String address) {
        this.dispatcher = dispatcher;
        this.cluster = cluster;
        this.address = address;
        this.peerIndex = dispatcher.getLoop().getRandom().nextInt();
        this.unwatchedPeerIndex = peerIndex;
        this.directProbe = new ProbeCall(dispatcher, PROBE_TIMEOUT);
        this.report = new ProbeCall(dispatcher, PROBE_TIMEOUT);
        this.comparison = new PathComparison(dispatcher);
    }

    public <Q, R> NodeCall<Q, R> startCall(
            int connectionIndex, MethodDescriptor<Q, R> method, NodeCall.Handler<R> handler) {
        ConnectionMonitor monitor = monitors.computeIfAbsent(connectionIndex, this::createMonitor);
        NodeCall<Q, R> call = dispatcher.startCall(monitor.getTarget(), method, handler, monitor);
        monitor.addCall(call);
        idleTicks = 0;
        scheduleTick();
        return call;
    }

    public boolean isActive() {
        return tickTimer != null;
    }

    public boolean isAwaitingResponseOn(Connection connection) {
        return monitors.values().stream()
                .anyMatch(
                        monitor -> monitor.getTarget().connection().equals(connection) && monitor.isAwaitingResponse());
    }

    /** Cancels the timer and the probes. The next call starts them again. */
    public void stopMonitoring() {
        if (tickTimer != null) {
            tickTimer.cancel();
            tickTimer = null;
        }
        directProbe.cancel();
        cancelPeerCalls();
        monitors.values().forEach(ConnectionMonitor::cancelPing);
    }

    private ConnectionMonitor createMonitor(int connectionIndex) {
        CallTarget target = relay == null
                ? CallTarget.ofNode(address, connectionIndex)
                : new CallTarget(
                        new Connection(relay.connection().address(), connectionIndex), relay.forwardedNodeId());
        return new ConnectionMonitor(dispatcher, target, this::onCallFailure);
    }

    private void onCallFailure(NodeCall<?, ?> call, Status status) {
        callFailed = true;
        ErrorDetail error = call.toError(status);
        // A denied client receives no routes, so it would never learn that an absent node has left.
        Optional<ErrorDetail> clusterDenial = cluster.findClusterDenial();
        if (clusterDenial.isPresent() && !Errors.isAmbiguous(error)) {
            call.abort(clusterDenial.get());
            return;
        }
        if (error.getReason() != ErrorReason.ACCESS_DENIED) {
            call.abort(error);
            return;
        }
        denials.add(new Denial(call, error));
        if (cause == null) {
            probeOwner();
        }
    }

    private void scheduleTick() {
        if (tickTimer == null) {
            tickTimer = dispatcher.getLoop().schedule(ConnectionMonitor.TICK, this::onTick);
        }
    }

    private void onTick() {
        tickTimer = null;
        scheduleTick();
        monitors.values().forEach(ConnectionMonitor::onTick);
        boolean awaited =
                !denials.isEmpty() || monitors.values().stream().anyMatch(ConnectionMonitor::isAwaitingResponse);
        idleTicks = awaited ? 0 : Math.min(idleTicks + 1, MAX_IDLE_TICKS);
        if (idleTicks == MAX_IDLE_TICKS) {
            cause = null;
            cancelPeerCalls();
            if (monitors.values().stream().noneMatch(ConnectionMonitor::hasCalls)) {
                stopMonitoring();
            }
        } else if (++tickCount % TICKS_PER_CHECK == 0
                && ((relay != null && tickCount >= fasterRelayEndTick) || cause != null || isFailing())) {
            probeOwner();
            reportOwner();
        } else if (relay == null
                && cause == null
                && !comparison.isPending()
                && !isFailing()
                && monitors.values().stream().anyMatch(ConnectionMonitor::isLagging)) {
            cluster.findNodeId(address).ifPresent(this::compareWithRelay);
        }
    }

    private void compareWithRelay(String nodeId) {
        List<String> peers = listResponsivePeers();
        if (peers.isEmpty()) {
            return;
        }
        List<CallTarget> relays = new ArrayList<>();
        peers.forEach(peer -> relays.add(new CallTarget(new Connection(peer, Connection.SHARED_INDEX), nodeId)));
        Collections.rotate(relays, -Math.floorMod(peerIndex++, peers.size()));
        double bytesPerSecond = monitors.values().stream()
                .mapToDouble(ConnectionMonitor::getBytesPerSecond)
                .sum();
        comparison.comparePaths(
                CallTarget.ofNode(address, Connection.PROBE_INDEX), relays, bytesPerSecond, candidate -> {
                    fasterRelayEndTick = tickCount + FASTER_RELAY_TICKS;
                    usePath(candidate);
                });
    }

    private List<String> listResponsivePeers() {
        return cluster.getResponsiveAddresses().stream()
                .filter(peer -> !peer.equals(address))
                .toList();
    }

    /** Returns whether the current path has had a failure since the last successful probe, or has a stalled connection. */
    private boolean isFailing() {
        return callFailed || monitors.values().stream().anyMatch(ConnectionMonitor::isStalled);
    }

    private void probeOwner() {
        if (!directProbe.isPending()) {
            directProbe.sendPaddedPing(CallTarget.ofNode(address, Connection.PROBE_INDEX), this::onDirectProbeResult);
        }
    }

    private void onDirectProbeResult(Status.Code code) {
        boolean timedOut = code == Status.Code.DEADLINE_EXCEEDED;
        // A silent connection gets a second probe, since its handshake may only be slow.
        if (ProbeCall.isAccepted(code) || (timedOut && ++probeTimeoutCount % 2 == 0)) {
            probeTimeoutCount = 0;
            dispatcher.resetConnection(new Connection(address, Connection.PROBE_INDEX));
        }
        if (ProbeCall.isAccepted(code)) {
            // A denial by the relay, or from before the owner learned the credentials, does not recur.
            resolveDenials(/* permanent= */ relay == null && cause == null);
            cause = null;
            cancelPeerCalls();
            usePath(null);
            return;
        }
        boolean firstFailure = cause == null;
        cause = ProbeCall.isDenied(code) ? Cause.ACCESS_DENIED : timedOut ? Cause.SILENT : Cause.UNREACHABLE;
        if (firstFailure) {
            reportOwner();
        }
    }

    private void reportOwner() {
        if (cause == null || report.isPending()) {
            return;
        }
        Optional<String> nodeId = cluster.findNodeId(address);
        List<String> peers = listResponsivePeers();
        if (nodeId.isEmpty() || peers.isEmpty()) {
            // The watches may only be reconnecting.
            resolveDenials(/* permanent= */ cluster.isDeniedByAllExcept(address));
            return;
        }
        sendReport(nodeId.get(), peers.get(Math.floorMod(peerIndex, peers.size())), new HashSet<>());
    }

    /** After a denial, all other nodes get the report in turn until one accepts it. {@code failedPeers} did not. */
    private void sendReport(String nodeId, String peer, Set<String> failedPeers) {
        sendReport(report, nodeId, peer, code -> onReportResult(nodeId, peer, failedPeers, code));
    }

    private void sendReport(ProbeCall call, String nodeId, String peer, Consumer<Status.Code> listener) {
        ReportUnusableNodeRequest request = ReportUnusableNodeRequest.newBuilder()
                .setNodeId(nodeId)
                .setCause(Objects.requireNonNull(cause))
                .build();
        call.sendRequest(
                CallTarget.ofNode(peer, Connection.SHARED_INDEX),
                RoutingServiceGrpc.getReportUnusableNodeMethod(),
                request,
                listener);
    }

    private void onReportResult(String nodeId, String peer, Set<String> failedPeers, Status.Code code) {
        List<String> otherPeers = cluster.getLiveAddresses().stream()
                .filter(node -> !node.equals(address) && !node.equals(peer) && !failedPeers.contains(node))
                .toList();
        if (ProbeCall.isAccepted(code)) {
            probeRelay(peer, nodeId, () -> onRelayProbeFailure(nodeId));
            if (relay == null) {
                listResponsivePeers().forEach(other -> probeFurtherRelay(other, nodeId));
            }
            return;
        }
        boolean denied = ProbeCall.isDenied(code) || !failedPeers.isEmpty();
        if (denied && !otherPeers.isEmpty()) {
            failedPeers.add(peer);
            sendReport(nodeId, otherPeers.get(0), failedPeers);
        } else {
            peerIndex++;
            resolveDenials(/* permanent= */ denied);
        }
    }

    private void probeFurtherRelay(String peer, String nodeId) {
        if (isFailing() && !relayProbes.containsKey(peer)) {
            var call = new ProbeCall(dispatcher, PROBE_TIMEOUT);
            relayProbes.put(peer, call);
            sendReport(call, nodeId, peer, code -> {
                relayProbes.remove(peer);
                if (ProbeCall.isAccepted(code)) {
                    probeRelay(peer, nodeId, () -> {});
                }
            });
        }
    }

    private void probeRelay(String peer, String nodeId, Runnable failureListener) {
        if (!isFailing() || relayProbes.containsKey(peer)) {
            return;
        }
        var probe = new ProbeCall(dispatcher, PROBE_TIMEOUT);
        relayProbes.put(peer, probe);
        var candidate = new CallTarget(new Connection(peer, Connection.SHARED_INDEX), nodeId);
        probe.sendPaddedPing(candidate, code -> {
            relayProbes.remove(peer);
            if (code != Status.Code.OK) {
                failureListener.run();
                return;
            }
            cancelPeerCalls();
            resolveDenials(/* permanent= */ candidate.equals(relay));
            usePath(candidate);
        });
    }

    private void onRelayProbeFailure(String nodeId) {
        peerIndex++;
        cluster.abandonTentativeRoutes(address);
        // The reports rotate over the responsive nodes only, all of which may be partitioned from the owner.
        List<String> unwatchedPeers = cluster.getLiveAddresses().stream()
                .filter(node -> !node.equals(address)
                        && !cluster.getResponsiveAddresses().contains(node))
                .toList();
        if (unwatchedPeers.isEmpty()) {
            resolveDenials(/* permanent= */ false);
            return;
        }
        // A denial is permanent only if the same relay is chosen again, so candidates do not race against an existing
        // one.
        for (int offset = 0; offset < (relay == null ? UNWATCHED_PROBE_COUNT : 1); offset++) {
            String peer = unwatchedPeers.get(Math.floorMod(unwatchedPeerIndex + offset, unwatchedPeers.size()));
            probeRelay(peer, nodeId, () -> {
                unwatchedPeerIndex++;
                resolveDenials(/* permanent= */ false);
            });
        }
    }

    private void cancelPeerCalls() {
        report.cancel();
        comparison.cancel();
        relayProbes.values().forEach(ProbeCall::cancel);
        relayProbes.clear();
    }

    /** Moves all calls to the path on which a probe has just succeeded. They end as if their connection had failed. */
    private void usePath(@Nullable CallTarget newRelay) {
        callFailed = false;
        ErrorDetail error = Errors.createError(
                ErrorReason.OUTCOME_UNKNOWN, "call to %s was moved to another connection".formatted(address));
        List<ConnectionMonitor> previous = List.copyOf(monitors.values());
        List<ConnectionMonitor> stalled =
                previous.stream().filter(ConnectionMonitor::isStalled).toList();
        stalled.forEach(
                monitor -> dispatcher.resetConnection(monitor.getTarget().connection()));
        if (Objects.equals(newRelay, relay)) {
            stalled.forEach(monitor -> monitor.onReplacement(error));
            return;
        }
        if (newRelay == null) {
            LOG.info("Calls to {} go directly again", address);
        } else {
            LOG.warn(
                    "Node {} is unusable ({}); {} forwards its calls",
                    address,
                    cause == null ? "slow path" : cause,
                    newRelay.connection().address());
        }
        relay = newRelay;
        monitors.clear();
        previous.forEach(monitor -> monitor.abortCalls(error));
    }

    private void resolveDenials(boolean permanent) {
        List<Denial> resolved = List.copyOf(denials);
        denials.clear();
        for (Denial denial : resolved) {
            ErrorReason reason = permanent ? ErrorReason.ACCESS_DENIED : ErrorReason.NOT_OWNER;
            denial.call().abort(Errors.createError(reason, denial.error().getMessage()));
        }
    }

    private record Denial(NodeCall<?, ?> call, ErrorDetail error) {}
}
