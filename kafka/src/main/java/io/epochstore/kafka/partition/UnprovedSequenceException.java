package io.epochstore.kafka.partition;

import org.apache.kafka.common.errors.NotEnoughReplicasException;

/** Makes a producer send a batch again; see {@link ProducerRetries}. All clients retry this error, and know that nothing was stored. */
public final class UnprovedSequenceException extends NotEnoughReplicasException {
    private static final long serialVersionUID = 1;

    UnprovedSequenceException(String message) {
        super(message);
    }
}
