package io.epochstore.server.monitoring;

import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.host.ContainerHost;
import io.epochstore.server.host.HostContext;
import io.epochstore.server.storehealth.StoreMonitor;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The parts of a node that the HTTP endpoints read.
 *
 * @param readiness whether the node is admitted and not draining
 * @param reportSource requests a member's report, with a timeout
 */
public record MonitoredNode(
        String clusterId,
        HostContext context,
        ContainerHost host,
        StoreMonitor store,
        EventLoopPool eventLoops,
        BooleanSupplier readiness,
        Function<Member, CompletableFuture<NodeReport>> reportSource) {}
