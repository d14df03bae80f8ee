package io.epochstore.client.route;

import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.Route;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owner of one container, as far as the client knows.
 *
 * <p>A serving route is superseded only by one with a higher epoch. A route to a node that has yet to claim its
 * epoch is tentative: the takeover may fail, so a failure at that node restores the last serving route.
 *
 * <p>After ZooKeeper has lost data, the real owner may serve a lower epoch than a process that has ended. So a route yields to an
 * older one if its node has left the cluster, or keeps redirecting to that. If that is wrong, the older owner redirects the client back.
 */
public final class ContainerRoute extends Destination {
    private final Function<String, Optional<Route>> replacementFinder;
    private @Nullable Route servingRoute;
    private @Nullable Route tentativeRoute;
    private boolean handoffPending;

    /** The redirect of the last failure at the serving route's node. */
    private Route lastRedirect = Route.getDefaultInstance();

    /** {@code replacementFinder} returns the container's serving route if the node at the given address has left the cluster. */
    ContainerRoute(Function<String, Optional<Route>> replacementFinder) {
        this.replacementFinder = replacementFinder;
    }

    /** Returns whether the previous owner redirected this route, and may still acknowledge what it has accepted. */
    public boolean isHandoffPending() {
        return handoffPending;
    }

    /** Adopts {@code route} if it is newer than the last serving route. */
    void offerRoute(Route route) {
        if (isNewer(route)) {
            handoffPending = false;
            servingRoute = route.getServing() ? route : servingRoute;
            tentativeRoute = route.getServing() ? null : route;
            publishAddress(route.getAddress());
        }
    }

    Optional<String> findNodeId(String address) {
        return Stream.of(tentativeRoute, servingRoute)
                .filter(Objects::nonNull)
                .filter(route -> route.getAddress().equals(address))
                .map(Route::getNodeId)
                .findFirst();
    }

    /** Moves pending requests back to the serving route, if they wait for a silent node that has not claimed its epoch. */
    void abandonTentativeRoute(String address) {
        if (address.equals(getAddress()) && servingRoute != null && !address.equals(servingRoute.getAddress())) {
            handoffPending = false;
            publishAddress(servingRoute.getAddress());
        }
    }

    @Override
    public void reportFailure(String failedAddress, ErrorDetail error) {
        Route redirect = error.getRedirect();
        if (redirect.getServing() && isNewer(redirect)) {
            offerRoute(redirect);
            return;
        }
        boolean ownerInDoubt =
                error.getReason() == ErrorReason.NOT_OWNER || error.getReason() == ErrorReason.OUTCOME_UNKNOWN;
        if (!ownerInDoubt || !failedAddress.equals(getAddress())) {
            return;
        }
        handoffPending = isNewer(redirect);
        if (!isNewer(redirect)) {
            replaceOrphanedRoute(failedAddress, redirect);
            setAddress(servingRoute == null ? null : servingRoute.getAddress());
        } else if (!redirect.getAddress().equals(failedAddress)) {
            tentativeRoute = redirect;
            publishAddress(redirect.getAddress());
        }
    }

    private void replaceOrphanedRoute(String failedAddress, Route redirect) {
        if (servingRoute == null || !servingRoute.getAddress().equals(failedAddress)) {
            return;
        }
        if (redirect.getServing() && redirect.equals(lastRedirect)) {
            servingRoute = redirect;
        } else {
            servingRoute = replacementFinder.apply(failedAddress).orElse(servingRoute);
        }
        lastRedirect = redirect;
    }

    private boolean isNewer(Route route) {
        return !route.getAddress().isEmpty()
                && (servingRoute == null || Routing.VERSION_ORDER.compare(route, servingRoute) > 0);
    }
}
