package io.epochstore.server.host;

import io.epochstore.core.api.ContainerFactory;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.assignment.Coordinator;
import io.epochstore.server.metrics.NodeMetrics;

/** What the container supervisors of one node share. */
public record HostContext(
        Member self,
        ContainerFactory factory,
        Coordinator coordinator,
        HandoffTransport transport,
        RoutingTable routingTable,
        NodeMetrics metrics,
        Scheduler scheduler,
        Clock clock) {}
