package io.epochstore.server.simulation;

import java.util.EnumSet;
import java.util.List;

/** The faults that {@link FaultInjector} injects. The victim is one node, in half of the cases the controller. */
enum FaultKind {
    /** The victim is killed, and restarts when the fault ends. */
    CRASH,
    /** As {@link #CRASH}, for all nodes but one. */
    MASS_CRASH,
    /** As {@link #CRASH}, but its host resets no connection until then. */
    POWER_LOSS,
    /** The victim drains and exits, as after SIGTERM. */
    TERMINATION,
    /** An operator drains the victim, and restarts it when the fault ends. */
    DRAIN,
    PAUSE,
    /** A pause during which the victim's clocks stop. */
    SUSPENSION,
    /** A second process with the victim's node id runs on another host, and may be drained. At the end both are killed. */
    DUPLICATE_NODE_ID,
    /** The victim is killed or paused as a handoff's target while the owner seals, and the owner's replies are delayed. */
    ABORTED_HANDOFF,
    NODE_ISOLATED,
    NODE_WITHOUT_PEERS,
    NODE_WITHOUT_ONE_PEER,
    NODE_WITHOUT_CLIENTS,
    NODE_WITHOUT_ONE_CLIENT,
    /** The victim refuses the credentials of one client, or of all. */
    CREDENTIALS_REFUSED,
    NODE_WITHOUT_ZOOKEEPER,
    NODE_WITHOUT_STORE,
    /** The victim loses its links to a random subset of all hosts. */
    NODE_WITHOUT_SOME_HOSTS,
    /** The controller loses only ZooKeeper, and then another node crashes. */
    CRASH_WITH_CONTROLLER_WITHOUT_ZOOKEEPER,
    /** The victim resolves no peer's name, and its connections are reset. */
    NAME_RESOLUTION_FAILURE,
    /** The victim's connections are reset every few seconds. */
    CONNECTION_RESETS,
    /** Some of the victim's established connections lose their packets, while new connections work. */
    CONNECTION_STALLS,
    /** Of the victim's store requests, only the PUTs of log chunks fail or hang. */
    LOG_PUT_FAILURE,
    /** Of all store requests, 5% fail or lose their response. */
    STORE_ERRORS,
    /** A further node starts on a copy of the store. */
    NODE_ON_STORE_COPY,
    /** A further node starts on the same store, with a ZooKeeper of its own. */
    SECOND_CLUSTER,
    CLIENT_ISOLATED,
    CLIENT_PAUSE,
    ZOOKEEPER_OUTAGE,
    ZOOKEEPER_DATA_LOSS,
    /** ZooKeeper restarts from an older snapshot. */
    ZOOKEEPER_ROLLBACK,
    /** Two random sets of hosts lose their links. */
    RANDOM_PARTITION,
    STORE_OUTAGE;

    /** Returns whether the victim may lose its containers without a handoff. */
    boolean justifiesFailover() {
        return switch (this) {
            case NODE_WITHOUT_ONE_PEER,
                    NODE_WITHOUT_ZOOKEEPER,
                    STORE_ERRORS,
                    NODE_ON_STORE_COPY,
                    SECOND_CLUSTER,
                    CLIENT_ISOLATED,
                    CLIENT_PAUSE,
                    ZOOKEEPER_OUTAGE,
                    ZOOKEEPER_DATA_LOSS,
                    ZOOKEEPER_ROLLBACK -> false;
            default -> true;
        };
    }

    /** Returns the size of the smallest cluster that tolerates this fault. */
    int getMinNodeCount() {
        // The first impairs two nodes. In the second, two nodes without a link cannot compare their other links.
        return this == CRASH_WITH_CONTROLLER_WITHOUT_ZOOKEEPER || this == NODE_WITHOUT_SOME_HOSTS ? 3 : 2;
    }

    /** Omits the misconfigurations, which are tolerated only while a correctly configured node works. */
    static List<FaultKind> listOverlappingFaults() {
        return List.copyOf(EnumSet.complementOf(EnumSet.of(CREDENTIALS_REFUSED, NODE_ON_STORE_COPY, SECOND_CLUSTER)));
    }

    /** Returns the kinds that, alone, leave a healthy node that every client, the store and ZooKeeper can reach. */
    static List<FaultKind> listSingleFaults() {
        return List.copyOf(EnumSet.complementOf(EnumSet.of(RANDOM_PARTITION, STORE_OUTAGE)));
    }
}
