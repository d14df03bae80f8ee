package io.epochstore.client.route;

import static java.util.Objects.requireNonNull;

import io.epochstore.client.call.CallTarget;
import io.epochstore.client.call.Connection;
import io.epochstore.client.call.Errors;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.loop.Backoff;
import io.epochstore.client.loop.EventLoop;
import io.epochstore.client.loop.ScheduledTask;
import io.epochstore.client.path.ClusterView;
import io.epochstore.client.path.WatchTimeout;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.RoutingUpdate;
import io.epochstore.protocol.v1.WatchRoutesRequest;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the routing table current. It watches two different nodes at once, so that the failure of one delays no route,
 * and it replaces a watch whose node is silent or disconnected from ZooKeeper. Confined to the event loop.
 */
public final class RouteWatcher implements ClusterView {
    private static final int WATCH_COUNT = 2;

    /** While no node answers, there is one further watch for this many candidates, so that all are tried within 9 s. */
    private static final int CANDIDATES_PER_SEARCH_WATCH = 7;

    private final CallDispatcher dispatcher;
    private final EventLoop loop;
    private final List<String> bootstrapAddresses;
    private final Duration connectTimeout;
    private final ClusterOutage outage;

    /** Those after the first {@link #WATCH_COUNT} are search watches, which end when any node answers. */
    private final List<Watch> watches = new CopyOnWriteArrayList<>(
            Stream.generate(Watch::new).limit(WATCH_COUNT).toList());

    private final Destination responsiveNode = new Destination();
    private final CompletableFuture<RoutingTable> firstTable = new CompletableFuture<>();

    /** The addresses to watch, least recently tried first. */
    private final Set<String> candidates = new LinkedHashSet<>();

    /** The addresses whose shared connection has delivered an update, and has therefore completed its handshake. */
    private final Set<String> connectedAddresses = new HashSet<>();

    /** The addresses that have denied a watch, and have sent no update since. */
    private final Set<String> denyingAddresses = new HashSet<>();

    /** The latest result of each address whose watch has failed to start since the last update from any node. */
    private final Map<String, ErrorDetail> failuresSinceUpdate = new TreeMap<>();

    /** The known addresses that any update has listed as live. A proxy, or a node that has just joined, is not among them. */
    private final Set<String> memberAddresses = new HashSet<>();

    private List<String> liveAddresses = List.of();
    private ScheduledTask connectTimer = ScheduledTask.NONE;
    private @Nullable RoutingTable table;
    private @Nullable ErrorDetail lastError;

    /** The bootstrap addresses whose watch has failed, and the last refusal of the credentials among them. */
    private final Set<String> failedBootstrapAddresses = new HashSet<>();

    private @Nullable ErrorDetail accessDenial;

    public RouteWatcher(CallDispatcher dispatcher, List<String> bootstrapAddresses, Duration connectTimeout) {
        this.dispatcher = dispatcher;
        this.loop = dispatcher.getLoop();
        this.bootstrapAddresses = bootstrapAddresses;
        this.connectTimeout = connectTimeout;
        this.outage = new ClusterOutage(loop, dispatcher.getExceptions(), connectTimeout);
        candidates.addAll(bootstrapAddresses);
    }

    /** Starts the watches and returns the table after the first update. Thread-safe. */
    public CompletableFuture<RoutingTable> start() {
        loop.execute(() -> {
            connectTimer = loop.schedule(connectTimeout, this::failConnection);
            dispatcher.addPendingWork(this::resetWatches);
            watches.forEach(Watch::connectIfIdle);
        });
        return firstTable;
    }

    /** Returns the destination for requests that any node can serve. */
    public Destination getResponsiveNode() {
        return responsiveNode;
    }

    /** See {@link ClusterOutage#setReplacementListener}. */
    public void setReplacementListener(Consumer<RuntimeException> listener) {
        outage.setReplacementListener(listener);
    }

    @Override
    public Optional<String> findNodeId(String address) {
        return requireNonNull(table)
                .streamRoutes()
                .flatMap(route -> route.findNodeId(address).stream())
                .findFirst();
    }

    @Override
    public List<String> getResponsiveAddresses() {
        return watches.stream()
                .filter(watch -> watch.responsive)
                .map(watch -> requireNonNull(watch.address))
                .toList();
    }

    @Override
    public List<String> getLiveAddresses() {
        return liveAddresses;
    }

    @Override
    public boolean isDeniedByAllExcept(String address) {
        return liveAddresses.stream().allMatch(node -> node.equals(address) || denyingAddresses.contains(node));
    }

    @Override
    public Optional<ErrorDetail> findClusterDenial() {
        return failuresSinceUpdate.keySet().containsAll(liveAddresses)
                ? failuresSinceUpdate.values().stream()
                        .filter(error -> error.getReason() == ErrorReason.ACCESS_DENIED)
                        .skip(1)
                        .findFirst()
                : Optional.empty();
    }

    @Override
    public void abandonTentativeRoutes(String address) {
        requireNonNull(table).streamRoutes().forEach(route -> route.abandonTentativeRoute(address));
    }

    private void failConnection() {
        firstTable.completeExceptionally(
                accessDenial != null
                        ? dispatcher.getExceptions().createRefusal(accessDenial)
                        : dispatcher
                                .getExceptions()
                                .createTimeout(
                                        "connection to " + String.join(",", bootstrapAddresses),
                                        connectTimeout,
                                        lastError));
    }

    private void recordWatchFailure(String address, String description) {
        if (table != null) {
            outage.recordFailure(description);
            return;
        }
        // One node may lack credentials that the others accept.
        failedBootstrapAddresses.add(address);
        if (accessDenial != null && failedBootstrapAddresses.containsAll(bootstrapAddresses)) {
            failConnection();
        }
    }

    /** A refused certificate denies only the first connection. A connected client retries, since a rotation may end the refusal. */
    private void onWatchStatus(NodeCall<?, ?> call, Status status) {
        ErrorDetail error = call.toError(status);
        call.abort(
                table == null && Errors.isCertificateRefusal(status)
                        ? Errors.createError(
                                ErrorReason.ACCESS_DENIED,
                                "the node refused the client's certificate: " + error.getMessage())
                        : error);
    }

    private void resetWatches(RuntimeException cause) {
        connectTimer.cancel();
        firstTable.completeExceptionally(cause);
        watches.forEach(dispatcher.isClosed() ? Watch::disconnect : Watch::reconnectAfterBackoff);
    }

    private void updateCandidates(List<String> nodeAddresses, RoutingTable routes) {
        // The shuffle spreads the watches of many clients over the nodes.
        List<String> shuffled = new ArrayList<>(nodeAddresses);
        Collections.shuffle(shuffled, new Random(loop.getRandom().nextLong()));
        Set<String> known = new LinkedHashSet<>(shuffled);
        known.addAll(routes.getOwnerAddresses());
        known.addAll(bootstrapAddresses);
        List<String> previous = candidates.stream().filter(known::contains).toList();
        List<String> added =
                known.stream().filter(address -> !candidates.contains(address)).toList();
        candidates.clear();
        candidates.addAll(added);
        candidates.addAll(previous);
        liveAddresses = nodeAddresses;
        memberAddresses.addAll(nodeAddresses);
        memberAddresses.retainAll(known);
        connectedAddresses.retainAll(known);
        denyingAddresses.retainAll(known);
        dispatcher.retainConnections(known);
        watches.forEach(Watch::connectIfIdle);
    }

    /** Returns the serving route of a container according to a watched node for which {@code ownerAddress} has left the cluster. */
    private Optional<Route> findReplacementRoute(int containerId, String ownerAddress) {
        if (!memberAddresses.contains(ownerAddress)) {
            return Optional.empty();
        }
        return watches.stream()
                .filter(watch -> !watch.stale && !watch.nodeAddresses.contains(ownerAddress))
                .flatMap(watch -> Stream.ofNullable(watch.latestRoutes.get(containerId))
                        .filter(route -> route.getServing() && watch.nodeAddresses.contains(route.getAddress())))
                .max(Routing.VERSION_ORDER);
    }

    private void startSearchWatches() {
        while (watches.size() < WATCH_COUNT + candidates.size() / CANDIDATES_PER_SEARCH_WATCH) {
            var watch = new Watch();
            watches.add(watch);
            watch.connectIfIdle();
        }
    }

    private void removeSurplusWatches(Watch responsiveWatch) {
        for (int index = watches.size() - 1; watches.size() > WATCH_COUNT; index--) {
            if (watches.get(index) != responsiveWatch) {
                watches.remove(index).disconnect();
            }
        }
    }

    private boolean isWatched(String address) {
        return watches.stream().anyMatch(watch -> address.equals(watch.address));
    }

    /** A node without ZooKeeper refuses administrative calls. */
    private boolean isStale(String address) {
        return watches.stream().anyMatch(watch -> watch.stale && address.equals(watch.address));
    }

    private final class Watch implements NodeCall.Handler<RoutingUpdate> {
        private final Backoff backoff = new Backoff();
        private final WatchTimeout timeout = new WatchTimeout();

        /** By container, the routes of this call's node. The table may have higher versions from other nodes. */
        private final Map<Integer, Route> latestRoutes = new HashMap<>();

        private List<String> nodeAddresses = List.of();
        private ScheduledTask reconnectTimer = ScheduledTask.NONE;
        private @Nullable String address;
        private boolean responsive;
        private boolean stale;
        private @Nullable NodeCall<WatchRoutesRequest, RoutingUpdate> call;

        /** Connects to the first candidate without a watch. If there is none, waits for the candidates to change. */
        void connectIfIdle() {
            Optional<String> candidate =
                    candidates.stream().filter(node -> !isWatched(node)).findFirst();
            if (call != null || candidate.isEmpty()) {
                return;
            }
            address = candidate.get();
            candidates.remove(address);
            candidates.add(address);
            call = dispatcher.startCall(
                    CallTarget.ofNode(address, Connection.SHARED_INDEX),
                    RoutingServiceGrpc.getWatchRoutesMethod(),
                    this,
                    RouteWatcher.this::onWatchStatus);
            call.requestResponses(1);
            call.sendLast(WatchRoutesRequest.getDefaultInstance());
            scheduleReconnect(timeout.getDuration());
        }

        void disconnect() {
            reconnectTimer.cancel();
            if (call != null) {
                call.cancel();
            }
            if (Objects.equals(address, responsiveNode.getAddress())) {
                responsiveNode.setAddress(null);
            }
            call = null;
            address = null;
            responsive = false;
            stale = false;
            latestRoutes.clear();
            nodeAddresses = List.of();
        }

        @Override
        public void onResponse(RoutingUpdate update) {
            if (table == null) {
                table = new RoutingTable(
                        update.getClusterId(),
                        update.getContainerCount(),
                        dispatcher.getExceptions(),
                        containerId -> new ContainerRoute(owner -> findReplacementRoute(containerId, owner)));
                dispatcher.setCluster(update.getClusterId(), RouteWatcher.this);
                connectTimer.cancel();
            }
            RoutingTable routes = table;
            if (!update.getClusterId().isEmpty() && !update.getClusterId().equals(routes.getClusterId())) {
                // No further update is requested, so the heartbeat timeout replaces this watch.
                outage.recordForeignNode(requireNonNull(address), update.getClusterId(), routes.getClusterId());
                return;
            }
            requireNonNull(call).requestResponses(1);
            timeout.recordUpdate();
            outage.recordUpdate();
            failuresSinceUpdate.clear();
            responsive = true;
            removeSurplusWatches(this);
            stale = update.getStale();
            connectedAddresses.add(requireNonNull(address));
            denyingAddresses.remove(address);
            if (!update.getStale()) {
                backoff.recordSuccess();
                scheduleReconnect(timeout.getDuration());
            }
            if (responsiveNode.getAddress() == null || (!stale && isStale(responsiveNode.getAddress()))) {
                responsiveNode.publishAddress(requireNonNull(address));
            }
            for (Route route : update.getRoutesList()) {
                latestRoutes.put(route.getContainerId(), route);
                routes.getRoute(route.getContainerId()).offerRoute(route);
            }
            if (update.getNodeAddressesCount() > 0) {
                nodeAddresses = update.getNodeAddressesList();
                updateCandidates(update.getNodeAddressesList(), routes);
            }
            firstTable.complete(routes);
        }

        @Override
        public void onClose(ErrorDetail error) {
            lastError = error;
            if (error.getReason() == ErrorReason.ACCESS_DENIED) {
                accessDenial = error;
                denyingAddresses.add(requireNonNull(address));
            }
            if (!responsive) {
                failuresSinceUpdate.put(requireNonNull(address), error);
            }
            recordWatchFailure(requireNonNull(address), error.getMessage());
            reconnectAfterBackoff();
        }

        void reconnectAfterBackoff() {
            disconnect();
            scheduleReconnect(backoff.recordFailure(loop));
        }

        private void recordTimeout(String silentAddress) {
            if (watches.indexOf(this) < WATCH_COUNT) {
                timeout.recordTimeout();
            }
            if (getResponsiveAddresses().isEmpty()) {
                startSearchWatches();
            }
            // A silent node may only be slow, and accept the credentials that others refuse.
            if (table != null) {
                outage.recordFailure("no routing update from " + silentAddress);
            }
            // After a partition, TCP's retransmission backoff keeps a connection silent for up to as long again.
            if (!stale && connectedAddresses.remove(silentAddress)) {
                dispatcher.resetIdleConnection(new Connection(silentAddress, Connection.SHARED_INDEX));
                dispatcher.resetIdleConnection(new Connection(silentAddress, Connection.APPEND_INDEX));
            }
        }

        private void scheduleReconnect(Duration delay) {
            reconnectTimer.cancel();
            reconnectTimer = loop.schedule(delay, () -> {
                if (call != null) {
                    recordTimeout(requireNonNull(address));
                }
                disconnect();
                connectIfIdle();
            });
        }
    }
}
