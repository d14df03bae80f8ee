package io.epochstore.kafka.partition;

import io.epochstore.server.memory.EvictingBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Decides, for one connection, whether a batch is the oldest that its producer still has to send. Thread-safe.
 *
 * <p>After a topic's re-creation or a restore, a producer continues at a sequence that the partition does not expect. That looks the same
 * as a batch that has overtaken an earlier one, so it is first refused with a retriable error. Clients resend in order, so if it comes again
 * on the same connection, and no lower sequence has, there is no earlier one.
 *
 * <p>librdkafka counts a batch that has timed out as stored, and stops for good if the next one is out of order. A gap behind a batch
 * that the producer will resend therefore gets the retriable error too.
 */
public final class ProducerRetries {
    private static final int ENTRY_BYTES = 512;

    /** The batches of one producer for one partition. */
    public record Key(String topicName, int partitionIndex, long producerId, short producerEpoch) {}

    private final EvictingBudget.Account heap;
    private final Map<Key, Integer> lowestSequences = new HashMap<>();

    /** The first batch since the last success that has failed, and that its producer will resend. */
    private final Map<Key, Integer> failedSequences = new HashMap<>();

    /** Its entries are charged to {@code heap}, and end with that account. */
    public ProducerRetries(EvictingBudget.Account heap) {
        this.heap = heap;
    }

    /** Call it for every batch in the order of arrival, also for one that fails. Returns whether it is the oldest. */
    public synchronized boolean recordArrival(Key key, int sequence) {
        Integer lowestSequence = lowestSequences.get(key);
        lowestSequences.computeIfPresent(key, (_, lowest) -> Math.min(lowest, sequence));
        return lowestSequence != null && lowestSequence == sequence;
    }

    /** Returns the failure to report. Without spare memory it records nothing, and waits for a later failure. */
    public synchronized Throwable recordFailure(Key key, int sequence, Throwable failure) {
        if (failure instanceof OutOfOrderSequenceException) {
            return failedSequences.getOrDefault(key, sequence) < sequence
                    ? new UnprovedSequenceException("an earlier batch of the producer has failed")
                    : failure;
        }
        if (failure instanceof UnprovedSequenceException) {
            recordLowest(lowestSequences, key, sequence);
        } else if (failure instanceof RetriableException || !(failure instanceof ApiException)) {
            recordLowest(failedSequences, key, sequence);
        }
        return failure;
    }

    public synchronized void recordSuccess(Key key) {
        for (Map<Key, Integer> sequences : List.of(lowestSequences, failedSequences)) {
            if (sequences.remove(key) != null) {
                heap.release(ENTRY_BYTES);
            }
        }
    }

    private void recordLowest(Map<Key, Integer> sequences, Key key, int sequence) {
        if (sequences.containsKey(key) || heap.tryChargeSpare(ENTRY_BYTES)) {
            sequences.merge(key, sequence, Math::min);
        }
    }
}
