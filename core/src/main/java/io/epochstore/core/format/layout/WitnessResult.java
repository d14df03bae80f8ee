package io.epochstore.core.format.layout;

/** Why a position no longer waits for the witness. */
public enum WitnessResult {
    /** The witness has the position, or the cluster has no witness. */
    ACCEPTED,
    /** A request has failed or is late, and a quorum of other nodes has the position in memory. */
    HELD_BY_PEERS,
    /** Those nodes have not answered either, so only the store may know the position. */
    UNAVAILABLE
}
