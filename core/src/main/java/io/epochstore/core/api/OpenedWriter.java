package io.epochstore.core.api;

/**
 * The result of opening a writer.
 *
 * @param generation greater than every earlier generation of this writer, but not consecutive
 * @param lastSequence the highest applied sequence, or 0
 */
public record OpenedWriter(long generation, long lastSequence) {}
