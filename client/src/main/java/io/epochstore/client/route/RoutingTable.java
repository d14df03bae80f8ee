package io.epochstore.client.route;

import static java.util.Objects.requireNonNull;

import io.epochstore.client.call.ExceptionFactory;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.SegmentNames;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.Receipt;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The routes of all containers. The look-ups are thread-safe; the routes are confined to the event loop. */
public final class RoutingTable {
    private final ExceptionFactory exceptions;
    private final String clusterId;
    private final List<ContainerRoute> routes;

    RoutingTable(
            String clusterId,
            int containerCount,
            ExceptionFactory exceptions,
            IntFunction<ContainerRoute> routeFactory) {
        this.exceptions = exceptions;
        this.clusterId = clusterId;
        this.routes = IntStream.range(0, containerCount).mapToObj(routeFactory).toList();
    }

    public String getClusterId() {
        return clusterId;
    }

    public int getContainerCount() {
        return routes.size();
    }

    public ContainerRoute getRoute(int containerId) {
        if (containerId < 0 || containerId >= routes.size()) {
            throw exceptions.createRefusal(
                    ErrorReason.INVALID_ARGUMENT,
                    "container %s is outside the range 0 to %s".formatted(containerId, routes.size() - 1));
        }
        return routes.get(containerId);
    }

    public ContainerRoute getRouteOfSegment(long segmentId) {
        int containerId = Routing.getContainerOfSegment(segmentId);
        if (containerId >= routes.size()) {
            throw exceptions.createRefusal(
                    ErrorReason.SEGMENT_NOT_FOUND, "segment id %s was not issued by this cluster".formatted(segmentId));
        }
        return routes.get(containerId);
    }

    public ContainerRoute getRouteOfName(String name) {
        try {
            SegmentNames.validateName(name);
        } catch (IllegalArgumentException invalid) {
            throw exceptions.createRefusal(ErrorReason.INVALID_ARGUMENT, requireNonNull(invalid.getMessage()));
        }
        return routes.get(Routing.getContainerOfName(name, routes.size()));
    }

    /** Keeps the receipts of a stream's response. Loop only. */
    public void addReceipts(CallDispatcher dispatcher, List<Receipt> receipts) {
        for (Receipt receipt : receipts) {
            if (Receipts.isIntact(receipt)) {
                getRoute(receipt.getContainerId()).getReceipts().addReceipt(dispatcher, receipt);
            }
        }
    }

    Stream<ContainerRoute> streamRoutes() {
        return routes.stream();
    }

    /** Returns the address of every container that has one. Loop only. */
    List<String> getOwnerAddresses() {
        return routes.stream()
                .map(Destination::getAddress)
                .filter(Objects::nonNull)
                .toList();
    }
}
