package io.epochstore.server.simulation;

import java.util.List;

/** A fault of the packets that any of the hosts in {@code sources} sends to any of those in {@code destinations}. */
record LinkFault(Kind kind, List<String> sources, List<String> destinations) {
    enum Kind {
        /** Packets are lost without notice. */
        DROP,
        /** Packets are lost, and a new connection fails at once. */
        NO_ROUTE,
        /** A firewall refuses each new connection, and resets each established one on its next packet. */
        REJECT,
        /** Each connection delivers one packet a second. */
        SLOW,
        /** The destination's name does not resolve. Established connections are not affected. */
        UNRESOLVED
    }

    boolean affects(String source, String destination) {
        return !source.equals(destination) && sources.contains(source) && destinations.contains(destination);
    }
}
