package io.epochstore.harness.trace;

import io.epochstore.protocol.Routing;

/**
 * The constant properties of a segment in a run.
 *
 * @param payloadSeed distinguishes this segment's payloads from those of all others
 * @param preloadedLength the offset of the run's first append
 * @param retentionMillis the age limit, or 0 if there is none
 * @param payloadFile the gzip file from which payloads are taken, or an empty string for incompressible ones
 */
public record TracedSegment(
        String name, long id, long payloadSeed, long preloadedLength, long retentionMillis, String payloadFile) {
    public TracedSegment(String name, long id, long payloadSeed, long preloadedLength, long retentionMillis) {
        this(name, id, payloadSeed, preloadedLength, retentionMillis, "");
    }

    public int computeContainerId() {
        return Routing.getContainerOfSegment(id);
    }

    /** Computes the bytes of {@code append}. */
    public byte[] createPayload(Append append) {
        byte[] payload = new byte[append.length()];
        fillPayload(append, 0, payload, payload.length);
        return payload;
    }

    void fillPayload(Append append, int position, byte[] target, int length) {
        long key = Payloads.computeKey(payloadSeed, append.writer(), append.sequence());
        if (payloadFile.isEmpty()) {
            Payloads.fillBytes(key, position, target, length);
        } else {
            PayloadFile.load(payloadFile).fillBytes(key, position, target, length);
        }
    }

    @Override
    public String toString() {
        return "segment %s (id %d, container %d)".formatted(name, id, computeContainerId());
    }
}
