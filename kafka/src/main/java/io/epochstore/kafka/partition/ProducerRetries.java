package io.epochstore.kafka.partition;

import io.epochstore.server.memory.EvictingBudget;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Decides, for one connection, whether a batch is the oldest that its producer still has to send. Thread-safe.
 *
 * <p>After a topic's re-creation or a restore, a producer continues at a sequence that the partition does not expect. That looks the same
 * as a batch that has overtaken an earlier one, so it is first refused with a retriable error. Clients resend in order, so if it comes again
 * on the same connection, and no lower sequence has in between, there is no earlier one.
 *
 * <p>librdkafka counts a batch that has timed out as stored, and stops for good if the next one is out of order. That error is therefore
 * reported only for an oldest batch. A connection that has no memory for an entry thus delays an answer, but never ends a producer.
 */
public final class ProducerRetries {
    private static final int ENTRY_BYTES = 512;

    /** The batches of one producer for one partition. */
    public record Key(String topicName, int partitionIndex, long producerId, short producerEpoch) {}

    /**
     * The batches since the producer last returned to an earlier sequence. Those before do not count, since they may have succeeded on
     * another connection.
     */
    private record Round(int lowestSequence, int latestSequence) {
        Round addArrival(int sequence) {
            return new Round(isAtOrBefore(sequence, latestSequence) ? sequence : lowestSequence, sequence);
        }

        Round addFailure(int sequence) {
            return isAtOrBefore(sequence, lowestSequence) ? new Round(sequence, latestSequence) : this;
        }
    }

    private final EvictingBudget.Account heap;

    /** An entry starts with a failure after which the producer will resend its batch. */
    private final Map<Key, Round> rounds = new HashMap<>();

    /** Its entries are charged to {@code heap}, and end with that account. */
    public ProducerRetries(EvictingBudget.Account heap) {
        this.heap = heap;
    }

    /** Call it for every batch in the order of arrival, also for one that fails. Returns whether it is the oldest. */
    public synchronized boolean recordArrival(Key key, int sequence) {
        Round previous = rounds.get(key);
        rounds.computeIfPresent(key, (_, round) -> round.addArrival(sequence));
        return previous != null && previous.lowestSequence() == sequence;
    }

    /** Returns the failure to report. {@code isOldest} is the result of {@link #recordArrival} for this batch. */
    public synchronized Throwable recordFailure(Key key, int sequence, boolean isOldest, Throwable failure) {
        Throwable reported = failure instanceof OutOfOrderSequenceException && !isOldest
                ? new UnprovedSequenceException(failure.getMessage() + ", and may resend an earlier batch")
                : failure;
        boolean isRetriable = reported instanceof RetriableException || !(reported instanceof ApiException);
        if (reported instanceof OutOfOrderSequenceException) {
            removeEntry(key, sequence);
        } else if (isRetriable && (rounds.containsKey(key) || heap.tryChargeSpare(ENTRY_BYTES))) {
            rounds.merge(key, new Round(sequence, sequence), (round, _) -> round.addFailure(sequence));
        }
        return reported;
    }

    public synchronized void recordSuccess(Key key, int sequence) {
        removeEntry(key, sequence);
    }

    /** The batch {@code finalSequence} will not be resent. The entry of a later batch stays. */
    private void removeEntry(Key key, int finalSequence) {
        Round round = rounds.get(key);
        if (round != null && isAtOrBefore(round.lowestSequence(), finalSequence)) {
            rounds.remove(key);
            heap.release(ENTRY_BYTES);
        }
    }

    /** Sequences have 31 bits, and wrap. */
    private static boolean isAtOrBefore(int first, int second) {
        return (first - second) << 1 <= 0;
    }
}
