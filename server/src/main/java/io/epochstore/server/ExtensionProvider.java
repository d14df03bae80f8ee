package io.epochstore.server;

import io.epochstore.server.host.HostContext;
import io.epochstore.server.listener.ExtensionProtocol;
import io.epochstore.server.rpc.append.AppendMethod;

/** Starts the node's {@link ExtensionProtocol}. A node finds it with {@link java.util.ServiceLoader}. */
public interface ExtensionProvider {
    ExtensionProtocol startProtocol(NodeServices node);

    /** The parts of a node that an extension uses. {@code appends} has the router of the local containers. */
    record NodeServices(
            String clusterId, HostContext context, NodePlatform platform, AppendMethod appends, long heapBytes) {}
}
