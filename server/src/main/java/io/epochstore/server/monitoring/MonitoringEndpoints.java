package io.epochstore.server.monitoring;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.server.monitoring.Endpoint.Access;
import io.epochstore.server.monitoring.Endpoint.Response;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The paths that a node serves over HTTP. Confined to the listener's thread. */
public final class MonitoringEndpoints {
    private static final long LIVENESS_TIMEOUT_SECONDS = 5;
    /** The status page calls every node, so its cost must not grow with the number of viewers. */
    private static final Duration PAGE_CACHE_DURATION = Duration.ofSeconds(2);

    private final MonitoredNode node;
    private final PrometheusMeterRegistry registry;
    /** Created by the first scrape, because the JVM's management beans are slow to load. */
    private final Supplier<StateMetrics> stateMetrics;

    public MonitoringEndpoints(MonitoredNode node, PrometheusMeterRegistry registry) {
        this.node = node;
        this.registry = registry;
        this.stateMetrics = Suppliers.memoize(() -> new StateMetrics(node, registry));
    }

    public void startServing(HttpListener listener) {
        listener.startEndpoints(Map.of(
                "/",
                        new Endpoint(
                                Access.CLUSTER_READER,
                                Suppliers.memoizeWithExpiration(this::renderPage, PAGE_CACHE_DURATION)),
                "/metrics", new Endpoint(Access.CLUSTER_READER, this::scrapeMetrics),
                "/livez", new Endpoint(Access.ANONYMOUS, this::checkLiveness),
                "/readyz", new Endpoint(Access.ANONYMOUS, this::checkReadiness)));
    }

    private CompletableFuture<Response> renderPage() {
        // The last report arrives on an event loop, which must not spend time on rendering.
        return node.context()
                .scheduler()
                .fork(
                        "status-page",
                        () -> new Response(
                                OK,
                                "text/html; charset=utf-8",
                                StatusPage.renderPage(ClusterSnapshot.collectSnapshot(node))));
    }

    private CompletableFuture<Response> scrapeMetrics() {
        stateMetrics.get().refreshContainers();
        return completedFuture(new Response(OK, "text/plain; version=0.0.4; charset=utf-8", registry.scrape()));
    }

    /** Ignores ZooKeeper, and a stall until another node has served the container, since a restart repairs neither. */
    private CompletableFuture<Response> checkLiveness() {
        if (node.context().coordinator().getView().getExclusion(node.context().self()) == Exclusion.STALLED) {
            return completedFuture(Response.ofText(SERVICE_UNAVAILABLE, "a container stalled only on this node"));
        }
        return node.responsiveness()
                .get()
                .thenApply(_ -> Response.ofText(OK, "live"))
                .completeOnTimeout(
                        Response.ofText(SERVICE_UNAVAILABLE, "an event loop or the cluster agent is blocked"),
                        LIVENESS_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
    }

    private CompletableFuture<Response> checkReadiness() {
        return completedFuture(
                node.readiness().getAsBoolean()
                        ? Response.ofText(OK, "ready")
                        : Response.ofText(
                                SERVICE_UNAVAILABLE,
                                "the node is draining, excluded or stalled, or is not a live member"));
    }
}
