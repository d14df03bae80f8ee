package io.epochstore.core.format.layout;

/** Why a position no longer waits for the witness. */
public enum WitnessResult {
    /** The witness has the position, or the cluster has no witness. */
    ACCEPTED,
    /** A request has failed or is late, so only the store may know the position. */
    UNAVAILABLE
}
