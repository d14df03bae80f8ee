package io.epochstore.harness.trace;

/**
 * One generated append. With its segment's seed, it determines the payload.
 *
 * @param writer the writer's number, unique within the segment
 * @param sequence counts the writer's appends from 1
 * @param scheduledMicros its send time in the open-loop schedule; it is never sent earlier
 */
public record Append(int writer, int sequence, int length, long scheduledMicros) {}
