package io.epochstore.core.api;

/**
 * A period in which a node's wall clock had no forward step. It begins at the end of the previous one.
 *
 * @param endAgeMillis the monotonic time since its end, or 0 if it continues
 * @param timeMillis what the wall clock would read now without the later steps
 */
public record ClockPeriod(long endAgeMillis, long timeMillis) {}
