package io.epochstore.verifier.history;

/** Consecutive bytes of one {@link Payload}. Corrupt bytes decode to fragments that match no append. */
public record Fragment(int payloadId, int payloadOffset, int length) {}
