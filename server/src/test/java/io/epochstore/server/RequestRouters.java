package io.epochstore.server;

import io.epochstore.server.monitoring.MonitoredNode;
import io.epochstore.server.rpc.call.RequestRouter;

/** Lets tests of other packages reach a node's containers without a transport. */
public final class RequestRouters {
    private RequestRouters() {}

    @SuppressWarnings("NullAway") // Only the liveness probe uses the event loops.
    public static RequestRouter createRouter(NodeAssembly assembly) {
        MonitoredNode node = assembly.createMonitoredNode(/* eventLoops= */ null);
        return new RequestRouter(node.host(), node.context().routingTable());
    }
}
