package io.epochstore.core.api;

import java.util.OptionalLong;

/**
 * A request to start a generation of a writer.
 *
 * @param expectedGeneration the generation to fence, or 0 for a new writer; empty fences any generation
 */
public record WriterOpening(WriterKey key, OptionalLong expectedGeneration) {}
