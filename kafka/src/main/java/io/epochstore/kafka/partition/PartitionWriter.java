package io.epochstore.kafka.partition;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.kafka.batch.BatchView;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the record offsets of one partition, and appends its batches without waiting for earlier commits. Thread-safe; its state
 * is confined to its executor.
 *
 * <p>It decides each batch against the state after all earlier ones, committed or not. That is safe because they are the consecutive
 * sequences of one generation of a segment writer, at expected positions: a batch is stored only if all earlier ones are, and nothing
 * else has been. After any failure, a new generation fences the old one before the state is read again.
 */
public final class PartitionWriter {
    /** How long the batches of former leaders enlarge a producer's state. The Java client stops resending after 2 minutes by default. */
    private static final Duration INHERITED_BATCH_RETENTION = Duration.ofMinutes(5);

    private static final Duration REFUSAL_RETRY_DELAY = Duration.ofMillis(100);

    /** A container that takes no batch for this long is stalled. Its batches then fail, so that their frames delay no other container's. */
    private static final Duration MAX_REFUSAL_DURATION = Duration.ofSeconds(5);

    private final Partition partition;
    private final Environment environment;
    private final Clock clock;
    private final SerialExecutor executor;
    private final ProducerCache producerCache;

    /** The batches that wait for the generation, for their producers' states or for room in the container, in arrival order. */
    private final Deque<PendingBatch> queue = new ArrayDeque<>();

    private @Nullable Generation generation;

    /** Null unless a generation is being opened. */
    private LoadLimiter.@Nullable Load<Generation> opening;

    /** Null until the first generation. */
    private @Nullable Inheritance inheritance;

    /** The end of the batches that former leaders have stored, and the time until which their retries are expected. */
    private record Inheritance(long endOffset, long expiryNanos) {}

    private static final class PendingBatch {
        final BatchView batch;
        final boolean isOldest;
        final BatchMemory memory;
        final CompletableFuture<AppendReceipt> result = new CompletableFuture<>();

        @Nullable
        ActiveProducer producer;

        boolean expeditesCommit;

        PendingBatch(BatchView batch, boolean isOldest, BatchMemory memory) {
            this.batch = batch;
            this.isOldest = isOldest;
            this.memory = memory;
        }
    }

    /** A producer that has queued or uncommitted batches. */
    private static final class ActiveProducer {
        final long id;
        int batchCount;

        /** Null while it loads. */
        @Nullable
        ProducerState state;

        LoadLimiter.@Nullable Load<ProducerState> load;

        ActiveProducer(long id) {
            this.id = id;
        }
    }

    private static final class Generation {
        final SegmentAppender appender;
        final StoredProducers storedProducers;
        final ProducerExpiry expiry;
        final Map<Long, ActiveProducer> producers = new HashMap<>();
        Partition.State state;

        /** Succeeds when all appends so far have committed. */
        CompletableFuture<?> lastAppend = CompletableFuture.allOf();

        /** The consecutive refusals by the container. */
        int refusalCount;

        boolean isRetryScheduled;

        Generation(
                SegmentAppender appender,
                StoredProducers storedProducers,
                ProducerExpiry expiry,
                Partition.State state) {
            this.expiry = expiry;
            this.appender = appender;
            this.storedProducers = storedProducers;
            this.state = state;
        }
    }

    PartitionWriter(Partition partition, Environment environment, ProducerCache producerCache) {
        this.partition = partition;
        this.environment = environment;
        this.clock = environment.clock();
        this.executor = environment.scheduler().newSerialExecutor();
        this.producerCache = producerCache;
    }

    /**
     * Stores a valid batch, unless it is a retry. The result succeeds when the batch or its original is durable. If the caller
     * completes it first, a batch that is still queued is dropped.
     *
     * @param isOldest the result of {@link ProducerRetries#recordArrival}
     */
    public CompletableFuture<AppendReceipt> appendBatch(BatchView batch, boolean isOldest, BatchMemory memory) {
        var pending = new PendingBatch(batch, isOldest, memory);
        executor.execute(() -> {
            queue.addLast(pending);
            if (generation == null) {
                openGeneration();
            } else {
                acquireProducer(generation, pending);
                applyQueuedBatches();
            }
            var _ = pending.result.whenComplete((_, failure) -> {
                if (failure != null) {
                    executor.execute(() -> dropBatch(pending));
                }
            });
        });
        return pending.result;
    }

    /** Returns a future that completes when the earlier batches have reached the container. Those that wait for a load expedite their own commit. */
    CompletableFuture<?> prepareExpeditedCommit() {
        return CompletableFuture.runAsync(
                () -> {
                    if (!queue.isEmpty()) {
                        queue.getLast().expeditesCommit = true;
                    }
                },
                executor);
    }

    private void dropBatch(PendingBatch pending) {
        if (queue.remove(pending)) {
            pending.memory.releaseBatch();
            if (generation != null) {
                releaseProducer(generation, pending.producer);
                applyQueuedBatches();
            } else if (opening != null && queue.isEmpty()) {
                opening.withdrawIfQueued();
            }
        }
    }

    private void openGeneration() {
        if (opening != null) {
            return;
        }
        opening = partition
                .getLoads()
                .submitQuery(LoadLimiter.Kind.WRITER, () -> partition.useSegmentId(this::startGeneration));
        executeAfter(
                opening.result(),
                result -> {
                    opening = null;
                    generation = result;
                    if (inheritance == null) {
                        inheritance = new Inheritance(
                                result.state.tail().endOffset(),
                                clock.nanoTime() + INHERITED_BATCH_RETENTION.toNanos());
                    }
                    queue.forEach(pending -> acquireProducer(result, pending));
                    applyQueuedBatches();
                },
                failure -> {
                    opening = null;
                    failQueuedBatches(failure);
                });
    }

    /** The commit of the new generation proves ownership, so the state after it needs no other proof. */
    private CompletableFuture<Generation> startGeneration(long segmentId) {
        CompletableFuture<SegmentAppender> opened = SegmentAppender.open(partition.getContainer(), segmentId, executor);
        partition.getContainer().expediteCommit();
        return opened.thenCompose(appender -> partition.readUnconfirmedState().thenApply(state -> {
            Partition.checkSameSegment(segmentId, state.segmentId());
            partition.installState(state);
            partition.checkEndIsProved(state);
            return new Generation(
                    appender,
                    new StoredProducers(partition, segmentId, producerCache, executor),
                    new ProducerExpiry(partition, environment, state),
                    state);
        }));
    }

    /** Starts to load the state of an unknown producer, so that the loads of queued batches overlap. */
    private void acquireProducer(Generation current, PendingBatch pending) {
        long producerId = pending.batch.getProducerId();
        if (producerId == BatchView.NO_PRODUCER_ID) {
            return;
        }
        pending.producer = current.producers.computeIfAbsent(producerId, _ -> {
            var producer = new ActiveProducer(producerId);
            producer.state = current.storedProducers.findCachedState(producerId).orElse(null);
            if (producer.state == null) {
                loadProducer(current, producer);
            }
            return producer;
        });
        pending.producer.batchCount++;
    }

    private void loadProducer(Generation current, ActiveProducer producer) {
        producer.load = current.storedProducers.loadState(producer.id);
        executeAfter(
                producer.load.result(),
                state -> {
                    producer.state = state;
                    applyQueuedBatches();
                },
                failure -> {
                    if (producer.batchCount > 0) {
                        endGeneration(current, failure);
                    }
                });
    }

    /** A state leaves its generation only when it is durable, so that a load after its eviction restores it. */
    private void releaseProducer(Generation current, @Nullable ActiveProducer producer) {
        if (producer != null && --producer.batchCount == 0) {
            current.producers.remove(producer.id);
            if (producer.load != null) {
                producer.load.withdrawIfQueued();
            }
            if (producer.state != null && current.equals(generation)) {
                current.storedProducers.putState(producer.id, producer.state);
            }
        }
    }

    private void applyQueuedBatches() {
        while (generation != null && !generation.isRetryScheduled && !queue.isEmpty()) {
            PendingBatch pending = queue.getFirst();
            if (pending.producer != null && pending.producer.state == null) {
                return;
            }
            Generation current = generation;
            CompletableFuture<AppendReceipt> result;
            try {
                result = applyBatch(current, pending);
            } catch (ContainerException refusal) {
                scheduleRetry(current, refusal);
                return;
            }
            queue.removeFirst();
            executeAfter(
                    result,
                    receipt -> {
                        releaseProducer(current, pending.producer);
                        pending.result.complete(receipt);
                    },
                    failure -> {
                        if (!(failure instanceof ApiException)) {
                            endGeneration(current, failure);
                        }
                        releaseProducer(current, pending.producer);
                        pending.result.completeExceptionally(failure);
                    });
            pending.memory.releaseBatch();
            if (pending.expeditesCommit) {
                partition.getContainer().expediteCommit();
            }
        }
    }

    private void scheduleRetry(Generation current, ContainerException refusal) {
        if (++current.refusalCount > MAX_REFUSAL_DURATION.dividedBy(REFUSAL_RETRY_DELAY)) {
            endGeneration(current, refusal);
            return;
        }
        queue.forEach(pending -> pending.memory.recordRefusal());
        current.isRetryScheduled = true;
        var _ = executor.schedule(REFUSAL_RETRY_DELAY, () -> {
            current.isRetryScheduled = false;
            applyQueuedBatches();
        });
    }

    /** A retry waits for its original. Throws as {@link SegmentAppender#appendBytes} does, and has then changed nothing. */
    private CompletableFuture<AppendReceipt> applyBatch(Generation current, PendingBatch pending) {
        BatchView batch = pending.batch;
        ActiveProducer producer = pending.producer;
        var receipt = new AppendReceipt(
                current.state.tail().endOffset(),
                batch.hasLogAppendTime() ? batch.getMaxTimestamp() : BatchView.NO_TIMESTAMP);
        List<AttributeUpdate.Put> puts = new ArrayList<>();
        ProducerState nextState = null;
        if (producer != null) {
            ProducerState state = requireNonNull(producer.state);
            Optional<AppendReceipt> original = state.findOriginal(batch);
            if (original.isPresent()) {
                return current.lastAppend.thenApply(_ -> original.get());
            }
            Optional<ApiException> violation = state.findViolation(
                    batch,
                    current.state.findOrigin().map(PartitionOrigin::firstOffset).orElse(receipt.baseOffset()),
                    pending.isOldest);
            if (violation.isPresent()) {
                return confirmRefusal(current, batch.getProducerId(), state, violation.get());
            }
            nextState = state.appendBatch(batch, receipt, getInheritedEndOffset(current));
            puts.add(new AttributeUpdate.Put(
                    new AttributeKey(PartitionTail.PRODUCER_NAMESPACE, batch.getProducerId()), nextState.encode()));
        }
        CompletableFuture<?> append = submitAppend(current, pending, puts);
        if (producer != null) {
            producer.state = nextState;
        }
        return append.thenApply(_ -> receipt);
    }

    /** Returns 0 once they have expired. The result is at most the end of {@code current}, which a restore can lower. */
    private long getInheritedEndOffset(Generation current) {
        return inheritance == null || clock.nanoTime() - inheritance.expiryNanos() > 0
                ? 0
                : Math.min(inheritance.endOffset(), current.state.tail().endOffset());
    }

    /**
     * A client may treat {@code refusal} as fatal, and a generation that is fenced without knowing it has an outdated state. The
     * refusal therefore stands only if {@code decidingState} is also the durable one.
     */
    private CompletableFuture<AppendReceipt> confirmRefusal(
            Generation current, long producerId, ProducerState decidingState, ApiException refusal) {
        return current.lastAppend
                .thenCompose(_ -> current.storedProducers.readConfirmedState(producerId))
                .thenCompose(durableState -> CompletableFuture.failedFuture(
                        durableState.equals(decidingState)
                                ? refusal
                                : new ContainerException(
                                        ErrorCode.WRITER_FENCED,
                                        "the state of producer " + producerId + " has changed")));
    }

    private CompletableFuture<?> submitAppend(
            Generation current, PendingBatch pending, List<AttributeUpdate.Put> puts) {
        BatchView batch = pending.batch;
        Partition.State previous = current.state;
        PartitionTail tail = previous.tail().appendBatch(batch, puts);
        PartitionOrigins origins = previous.origins();
        if (previous.findOrigin().isEmpty()) {
            origins = partition.addOrigin(previous);
            puts.add(origins.toPut());
        }
        var next = new Partition.State(
                previous.segmentId(), previous.startPosition(), tail, origins, /* endProved= */ true);
        batch.assignBaseOffset(previous.tail().endOffset());
        current.lastAppend = current.appender
                .appendBytes(
                        previous.tail().endPosition(),
                        batch.buffer(),
                        batch.index(),
                        batch.getSizeBytes(),
                        batch.computePayloadChecksum(),
                        pending.memory.getReservedBytes(),
                        puts)
                .thenRun(() -> {
                    partition.installState(next);
                    current.expiry.recordAppend(tail.endOffset());
                });
        current.state = next;
        current.refusalCount = 0;
        return current.lastAppend;
    }

    private void endGeneration(Generation failed, Throwable failure) {
        if (failed.equals(generation)) {
            generation = null;
            failQueuedBatches(failure);
        }
    }

    private void failQueuedBatches(Throwable failure) {
        partition.installState(null);
        while (!queue.isEmpty()) {
            PendingBatch pending = queue.removeFirst();
            pending.memory.releaseBatch();
            if (pending.producer != null && pending.producer.load != null) {
                pending.producer.load.withdrawIfQueued();
            }
            pending.result.completeExceptionally(failure);
        }
    }

    private <T> void executeAfter(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        Futures.addCallback(
                future,
                result -> executor.execute(() -> onSuccess.accept(result)),
                failure -> executor.execute(() -> onFailure.accept(failure)));
    }
}
