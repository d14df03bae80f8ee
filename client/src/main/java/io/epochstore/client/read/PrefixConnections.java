package io.epochstore.client.read;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.client.call.Connection;
import io.epochstore.client.loop.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** What the prefix subscriptions of one client share. Confined to the event loop. */
final class PrefixConnections {
    /** gRPC queues the calls beyond a node's limit, by default 4,096, without a timeout. A relay carries those of several owners. */
    private static final int MAX_CALLS_PER_CONNECTION = 256;

    /** The node may have been upgraded after this time. */
    private static final Duration OLD_NODE_TIMEOUT = Duration.ofMinutes(1);

    private final EventLoop loop;
    private final Multiset<Connection> calls = HashMultiset.create();
    private final Set<String> oldNodeAddresses = new HashSet<>();

    PrefixConnections(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns the connection for one more call. */
    Connection acquireConnection(String address) {
        for (int index = Connection.FIRST_PREFIX_INDEX; ; index++) {
            var connection = new Connection(address, index);
            if (calls.count(connection) < MAX_CALLS_PER_CONNECTION) {
                calls.add(connection);
                return connection;
            }
        }
    }

    void releaseConnection(Connection connection) {
        calls.remove(connection);
    }

    /** Returns whether the node lacks {@code SubscribePrefixes}. */
    boolean isOldNode(String address) {
        return oldNodeAddresses.contains(address);
    }

    void addOldNode(String address) {
        if (oldNodeAddresses.add(address)) {
            loop.schedule(OLD_NODE_TIMEOUT, () -> oldNodeAddresses.remove(address));
        }
    }
}
