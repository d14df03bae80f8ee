package io.epochstore.harness.trace;

/** The timing of one read, or of one part of a long read. */
public record ReadSample(int containerId, long startMicros, long endMicros, long sizeBytes) {}
