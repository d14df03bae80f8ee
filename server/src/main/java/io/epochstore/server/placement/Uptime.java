package io.epochstore.server.placement;

/** The history of a member's process, from the best destination of a hot container to the worst. */
public enum Uptime {
    /** Warm, and recently drained and restarted, so a rolling restart will not drain it again. */
    RESTARTED,
    WARM,
    /** Started so recently that its JVM still compiles, and its memory is not yet resident. */
    COLD,
    /** Its compiler threads still compete for all its cores, so placement starts no handoff to it. */
    STARTING
}
