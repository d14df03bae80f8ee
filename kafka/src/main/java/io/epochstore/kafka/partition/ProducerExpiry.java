package io.epochstore.kafka.partition;

import com.google.common.collect.Lists;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Limits;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Removes the stored states of a partition's former producers, in one generation of its writer. Only appends add states, so only they
 * start a removal. Confined to the writer's executor, except for the task of a removal.
 *
 * <p>A state has no time. An attribute instead has the partition's end offset at one time, and the states below it expire together.
 */
final class ProducerExpiry {
    /** A retry that is delayed by longer can be stored again. */
    static final Duration RETENTION = Duration.ofDays(7);

    /** A state also stays for this long on the monotonic clock, so neither a step of a clock nor a restore removes one in use. */
    static final Duration CHECK_INTERVAL = Duration.ofHours(1);

    /** Has an end offset, and the wall-clock time at which the partition had reached it. */
    private static final AttributeKey KEY = new AttributeKey(1, 2);

    private static final int STATES_PER_UPDATE = Limits.MAX_ATTRIBUTE_UPDATE_BYTES / ProducerState.MAX_ENCODED_BYTES;

    private final Partition partition;
    private final Environment environment;
    private final long segmentId;

    private long checkNanos;
    private long checkedEndOffset;
    private CompletableFuture<?> removal = CompletableFuture.allOf();

    ProducerExpiry(Partition partition, Environment environment, Partition.State state) {
        this.partition = partition;
        this.environment = environment;
        this.segmentId = state.segmentId();
        this.checkNanos = environment.clock().nanoTime();
        this.checkedEndOffset = state.tail().endOffset();
    }

    /** Call it for each durable batch. The next check repeats a removal that has failed. */
    void recordAppend(long endOffset) {
        long nowNanos = environment.clock().nanoTime();
        if (nowNanos - checkNanos < CHECK_INTERVAL.toNanos() || !removal.isDone()) {
            return;
        }
        long maxOffset = checkedEndOffset;
        if (partition
                .getLoads()
                .tryStartPrefetch(Limits.MAX_ATTRIBUTE_PAGE_SIZE * StoredProducers.SCANNED_STATE_BYTES, () -> {
                    removal = environment
                            .scheduler()
                            .forkAction("kafka-producer-expiry", () -> removeIfDue(maxOffset, endOffset));
                    return removal;
                })) {
            checkNanos = nowNanos;
            checkedEndOffset = endOffset;
        }
    }

    private void removeIfDue(long maxOffset, long endOffset) {
        long nowMillis = environment.clock().currentTimeMillis();
        // A time in the future comes from a wrong clock, and is replaced.
        Optional<AttributeValue> earlierEnd = scanAttributes(KEY.toRange()).stream()
                .map(Attribute::value)
                .filter(value -> value.getLong(1) <= nowMillis)
                .findFirst();
        if (earlierEnd.isPresent()) {
            if (nowMillis - earlierEnd.get().getLong(1) < RETENTION.toMillis()) {
                return;
            }
            removeStatesBelow(Math.min(maxOffset, earlierEnd.get().getLong(0)));
        }
        var _ = environment
                .scheduler()
                .await(partition
                        .getContainer()
                        .updateAttributes(
                                segmentId,
                                AttributeUpdate.ofPuts(List.of(
                                        new AttributeUpdate.Put(KEY, AttributeValue.ofLongs(endOffset, nowMillis))))));
    }

    private void removeStatesBelow(long offset) {
        long lastId = Long.MAX_VALUE;
        while (lastId >= 0) {
            List<Attribute> page = scanAttributes(new AttributeRange(PartitionTail.PRODUCER_NAMESPACE, 0, lastId));
            List<Attribute> expired = page.stream()
                    .filter(state -> ProducerState.decode(state.value())
                                    .batches()
                                    .getLast()
                                    .receipt()
                                    .baseOffset()
                            < offset)
                    .toList();
            Lists.partition(expired, STATES_PER_UPDATE).stream()
                    .map(this::startRemoval)
                    .toList()
                    .forEach(environment.scheduler()::awaitCompletion);
            lastId = page.size() < Limits.MAX_ATTRIBUTE_PAGE_SIZE
                    ? -1
                    : page.getLast().key().index() - 1;
        }
    }

    /** Fails if one of the producers has stored a batch since the scan. The others then stay for another period. */
    private CompletableFuture<?> startRemoval(List<Attribute> states) {
        return partition
                .getContainer()
                .updateAttributes(
                        segmentId,
                        new AttributeUpdate(
                                Lists.transform(
                                        states,
                                        state ->
                                                new AttributeUpdate.Condition(state.key(), Optional.of(state.value()))),
                                Lists.transform(states, state -> state.key().toRange()),
                                List.of()));
    }

    private List<Attribute> scanAttributes(AttributeRange range) {
        return environment
                .scheduler()
                .await(partition.getContainer().scanAttributes(segmentId, range, Limits.MAX_ATTRIBUTE_PAGE_SIZE))
                .attributes();
    }
}
