package io.epochstore.core.api;

import java.util.UUID;

/** Identifies a writer of one segment. */
public record WriterKey(long segmentId, UUID writerId) {}
