package io.epochstore.verifier.history;

/** The faults that scenarios inject. */
public enum FaultKind {
    KILL,
    RESTART,
    PAUSE,
    PARTITION,
    MOVE,
    ZOOKEEPER_OUTAGE,
    ZOOKEEPER_DATA_LOSS,
    STORE_ERRORS,
    STORE_LOST_RESPONSES,
    STORE_UNREACHABLE,
    STORE_LATE_WRITES,
    STORE_SHORT_READS,
    STORE_CORRUPT_READS,
    BUCKET_ERRORS,
    BUCKET_UNREACHABLE,
    BUCKET_LATE_REQUESTS,
    BUCKET_SLOWDOWN,
    /** The permanent loss of a log bucket, while all nodes are killed and restarted. */
    LOG_BUCKET_LOSS,
    /** A pause during which the node loses all containers. It owns none until it is restarted for the read-back. */
    ZOMBIE_PAUSE,
    NODE_CLOCK_STEP,
    STORE_CLOCK_STEP,
    /** A pause of all nodes during which their monotonic clocks stand still. */
    CLUSTER_SUSPENSION,
    /** An interval throughout which an operator's pause of retention was in effect. */
    RETENTION_PAUSE
}
