package io.epochstore.core.witness;

/**
 * A node's use of the witness since its start.
 *
 * @param batchCount the answered writes of positions
 * @param fallbackCount the commits and ownership probes that proceeded without an answer
 * @param commitCount the commits and probes that have asked the witness
 * @param waitNanos the total time for which they have waited
 */
public record WitnessStatus(long batchCount, long fallbackCount, long commitCount, long waitNanos) {}
