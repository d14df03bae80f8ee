package io.epochstore.kafka.partition;

import io.epochstore.server.memory.EvictingBudget;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides, for one connection, whether a batch is the oldest that its producer still has to send. Thread-safe.
 *
 * <p>After a topic's re-creation or a restore, a producer continues at a sequence that the partition does not expect. That looks the same
 * as a batch that has overtaken an earlier one, so it is first refused with a retriable error. Clients resend in order, so if it comes again
 * on the same connection, and no lower sequence has, there is no earlier one.
 */
public final class ProducerRetries {
    private static final int ENTRY_BYTES = 512;

    /** The batches of one producer for one partition. */
    public record Key(String topicName, int partitionIndex, long producerId, short producerEpoch) {}

    private final EvictingBudget.Account heap;
    private final Map<Key, Integer> lowestSequences = new HashMap<>();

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

    /** Records a {@link UnprovedSequenceException}. Without spare memory, it waits for a later one. */
    public synchronized void recordRefusal(Key key, int sequence) {
        if (lowestSequences.containsKey(key) || heap.tryChargeSpare(ENTRY_BYTES)) {
            lowestSequences.merge(key, sequence, Math::min);
        }
    }

    public synchronized void recordSuccess(Key key) {
        if (lowestSequences.remove(key) != null) {
            heap.release(ENTRY_BYTES);
        }
    }
}
