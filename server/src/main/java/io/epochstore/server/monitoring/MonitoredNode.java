package io.epochstore.server.monitoring;

import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.server.host.ContainerHost;
import io.epochstore.server.host.HostContext;
import io.epochstore.server.storehealth.StoreMonitor;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The parts of a node that the HTTP endpoints read.
 *
 * @param responsiveness completes once every event loop and the cluster agent have run a task
 * @param readiness whether the node is admitted, and neither draining, excluded nor stalled
 * @param reportSource requests a member's report, with a timeout
 */
public record MonitoredNode(
        String clusterId,
        HostContext context,
        ContainerHost host,
        StoreMonitor store,
        Supplier<CompletableFuture<?>> responsiveness,
        BooleanSupplier readiness,
        Function<Member, CompletableFuture<NodeReport>> reportSource) {}
