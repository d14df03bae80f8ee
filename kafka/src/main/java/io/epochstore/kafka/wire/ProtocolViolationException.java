package io.epochstore.kafka.wire;

/** Ends a connection. Kafka's protocol has no response to a request that is malformed, oversized or not authenticated. */
public final class ProtocolViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ProtocolViolationException(String message) {
        super(message, null, false, false);
    }
}
