package io.epochstore.kafka.api;

import static java.util.Objects.requireNonNull;

import io.epochstore.kafka.partition.Partition;
import io.epochstore.kafka.partition.PartitionEpochs;
import io.epochstore.kafka.partition.PartitionReader;
import io.epochstore.kafka.partition.PartitionTail;
import io.epochstore.kafka.partition.PendingLoads;
import io.epochstore.kafka.partition.ReadAhead;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.epochstore.kafka.wire.Request;
import io.epochstore.runtime.Futures;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** One {@code Fetch}: it waits for enough records, and then reads its partitions in parallel. It blocks; single use. */
final class FetchOperation {
    /** Only a single batch can make a response larger. */
    private static final int MAX_RESPONSE_BYTES = 16 << 20;

    private static final Duration MAX_WAIT = Duration.ofMinutes(1);

    /** Extends the wait while a partition's state loads. A fetch that does not wait would otherwise miss existing records. */
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(1);

    /** Leaves time for the response before a client's default request timeout of 30 s. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

    /** A charge is repeated, because it also evicts the clients that have stalled meanwhile. */
    private static final Duration MEMORY_RETRY_DELAY = Duration.ofMillis(10);

    private final BrokerContext context;
    private final Request request;
    private final FetchRequestData body;
    private final List<Item> items = new ArrayList<>();
    private final Deadline arrival = BrokerContext.createDeadline(Duration.ZERO);
    private volatile boolean hasErrors;

    /** Ends the current wait. */
    private volatile CompletableFuture<Void> wakeUp = new CompletableFuture<>();

    /** One partition of the request. */
    private static final class Item {
        final String topicName;
        final FetchPartition query;
        final Partition partition;
        final PartitionData answer;
        Partition.@Nullable State state;

        @Nullable
        PartitionEpochs epochs;

        int maxBytes;

        /** The position after the records of the response, if it has any. */
        OptionalLong nextPosition = OptionalLong.empty();

        @Nullable
        CompletableFuture<Partition.State> load;

        /** Whether the pending load of the state is linearizable. */
        boolean confirming;

        /** Whether an earlier fetch has started the pending load. */
        boolean inherited;

        Item(String topicName, FetchPartition query, Partition partition, PartitionData answer) {
            this.topicName = topicName;
            this.query = query;
            this.partition = partition;
            this.answer = answer;
        }

        PendingLoads.Key getLoadKey() {
            return new PendingLoads.Key(partition.getSegmentName(), query.fetchOffset());
        }

        int getResponseBytes() {
            return answer.records().sizeInBytes();
        }

        Optional<ReadAhead.Backlog> findBacklog() {
            OptionalLong position =
                    nextPosition.isPresent() ? nextPosition : partition.findCachedPosition(query.fetchOffset());
            return state == null || answer.errorCode() != 0 || position.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new ReadAhead.Backlog(
                            partition,
                            state,
                            position.getAsLong(),
                            Math.max(getResponseBytes(), Math.min(query.partitionMaxBytes(), MAX_RESPONSE_BYTES))));
        }

        /** Returns an upper bound on the size of the records from the fetch offset on. */
        long estimateAvailableBytes() {
            if (state == null
                    || answer.errorCode() != 0
                    || query.fetchOffset() >= state.tail().endOffset()) {
                return 0;
            }
            return state.tail().endPosition()
                    - partition.findCachedPosition(query.fetchOffset()).orElse(0);
        }
    }

    FetchOperation(BrokerContext context, Request request) {
        this.context = context;
        this.request = request;
        this.body = request.parseBody(FetchRequestData::new);
    }

    /** The response has the session id 0, which tells the client to name all its partitions in each request. */
    FetchResponseData run() {
        var response = new FetchResponseData();
        if (body.sessionEpoch() > 0) {
            return response.setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
        }
        Deadline waitDeadline =
                Deadline.after(Math.clamp(body.maxWaitMs(), 0, MAX_WAIT.toMillis()), TimeUnit.MILLISECONDS);
        resolvePartitions(response);
        inheritLoads();
        waitForRecords(waitDeadline);
        retainLoads();
        if (!request.getDisconnection().isDone()) {
            readRecords(waitDeadline);
            planReadAhead();
        }
        return response;
    }

    private void resolvePartitions(FetchResponseData response) {
        var resolver = new TopicResolver(
                context,
                request,
                Permission.READ,
                TopicResolver.findMaxPartitionIndexes(
                        body.topics(),
                        FetchTopic::topic,
                        topic -> topic.partitions().stream().mapToInt(FetchPartition::partition)));
        for (FetchTopic topic : body.topics()) {
            FetchableTopicResponse topicResponse = new FetchableTopicResponse().setTopic(topic.topic());
            response.responses().add(topicResponse);
            for (FetchPartition query : topic.partitions()) {
                PartitionData answer = new PartitionData()
                        .setPartitionIndex(query.partition())
                        .setHighWatermark(-1)
                        .setRecords(MemoryRecords.EMPTY);
                topicResponse.partitions().add(answer);
                try {
                    items.add(new Item(
                            topic.topic(), query, resolver.getPartition(topic.topic(), query.partition()), answer));
                } catch (RuntimeException failure) {
                    setError(topic.topic(), answer, failure);
                }
            }
        }
    }

    private void inheritLoads() {
        Map<PendingLoads.Key, PendingLoads.Load> loads =
                request.getSession().pendingLoads().takeLoads();
        for (Item item : items) {
            PendingLoads.Load load = loads.get(item.getLoadKey());
            if (load != null && mayReportError(load, item.query.fetchOffset())) {
                item.load = load.state();
                item.confirming = load.isLinearizable();
                item.inherited = true;
            }
        }
    }

    /** Any other result is no more recent than the state that the partition knows. */
    private static boolean mayReportError(PendingLoads.Load load, long offset) {
        return load.state().state() != Future.State.SUCCESS
                || offset > load.state().resultNow().tail().endOffset();
    }

    private void retainLoads() {
        Map<PendingLoads.Key, PendingLoads.Load> loads = new HashMap<>();
        for (Item item : items) {
            if (item.load != null) {
                loads.put(item.getLoadKey(), new PendingLoads.Load(item.load, item.confirming));
            }
        }
        request.getSession().pendingLoads().replaceLoads(loads);
    }

    /** A partition whose state is still loading counts as empty, so that a takeover of one container delays no other. */
    private void waitForRecords(Deadline deadline) {
        Runnable waker = this::endWait;
        Futures.addListener(request.getDisconnection(), waker);
        items.forEach(item -> item.partition.addWaiter(waker));
        try {
            if (mustWait()) {
                request.waitIfMemoryPermits(() -> {
                    boolean changed;
                    do {
                        changed = awaitChange(deadline);
                    } while (changed && mustWait());
                });
            }
        } finally {
            items.forEach(item -> item.partition.removeWaiter(waker));
        }
    }

    /** Updates the states of the partitions first. */
    private boolean mustWait() {
        wakeUp = new CompletableFuture<>();
        items.forEach(this::updateState);
        return !hasErrors && !request.getDisconnection().isDone() && (needsMoreRecords() || awaitsProof());
    }

    private void endWait() {
        wakeUp.complete(null);
    }

    private boolean needsMoreRecords() {
        long availableBytes =
                items.stream().mapToLong(Item::estimateAvailableBytes).sum();
        // An evicted partition reports no appends, and only a short request may retain it.
        return (availableBytes < body.minBytes() && items.stream().noneMatch(item -> item.partition.isEvicted()))
                || (availableBytes == 0 && isLoading());
    }

    /** Returns whether this fetch has started a read that may prove an offset out of range. */
    private boolean awaitsProof() {
        return items.stream().anyMatch(item -> item.load != null && item.confirming && !item.inherited);
    }

    private boolean isLoading() {
        return items.stream().anyMatch(item -> item.load != null);
    }

    /** Returns false at the deadline. */
    private boolean awaitChange(Deadline deadline) {
        Deadline end = needsMoreRecords() ? deadline : arrival;
        Duration timeout = Duration.ofNanos(end.timeRemaining(TimeUnit.NANOSECONDS))
                .plus(isLoading() ? LOAD_TIMEOUT : Duration.ZERO);
        return timeout.isPositive() && context.environment().scheduler().awaitCompletion(wakeUp, timeout);
    }

    /** Only a linearizable read that began after a request for it proves that an offset is beyond the end. */
    private void updateState(Item item) {
        long offset = item.query.fetchOffset();
        CompletableFuture<Partition.State> load = item.load != null ? item.load : item.partition.getRecentState();
        item.load = load;
        if (!load.isDone()) {
            return;
        }
        if (!item.confirming
                && load.state() == Future.State.SUCCESS
                && offset > load.resultNow().tail().endOffset()) {
            item.confirming = true;
            item.inherited = false;
            item.load = item.partition.readState();
            updateState(item);
            return;
        }
        item.load = null;
        try {
            Partition.State state = Futures.getCompleted(load);
            item.epochs = item.partition.checkLeaderEpoch(state, item.query.currentLeaderEpoch());
            PartitionTail tail = state.tail();
            if (offset >= tail.endOffset()) {
                item.partition.checkEndIsProved(state);
            }
            if (offset > tail.endOffset()) {
                item.partition.checkLeaderEpochBeyondEnd(state, item.query.currentLeaderEpoch());
            }
            if (offset < 0 || offset > tail.endOffset()) {
                throw new OffsetOutOfRangeException(
                        "offset " + offset + " is outside the range 0 to " + tail.endOffset());
            }
            if (offset == tail.endOffset()) {
                item.partition.cachePosition(offset, tail.endPosition());
            }
            item.state = state;
            item.confirming = false;
            item.answer.setHighWatermark(tail.endOffset()).setLastStableOffset(tail.endOffset());
        } catch (RuntimeException failure) {
            setError(item.topicName, item.answer, failure);
        }
    }

    /** The first partition that has records may exceed the limits by one batch, so that a consumer always makes progress. */
    private void readRecords(Deadline waitDeadline) {
        long limitBytes = Math.clamp(body.maxBytes(), 0, MAX_RESPONSE_BYTES);
        long remainingBytes = limitBytes;
        List<Item> selected = new ArrayList<>();
        for (Item item : items) {
            long availableBytes = item.estimateAvailableBytes();
            if (availableBytes > 0 && (selected.isEmpty() || remainingBytes > 0)) {
                item.maxBytes =
                        Math.clamp(item.query.partitionMaxBytes(), 0, (int) Math.min(availableBytes, remainingBytes));
                remainingBytes -= item.maxBytes;
                selected.add(item);
            }
        }
        Deadline readDeadline = BrokerContext.createDeadline(READ_TIMEOUT);
        List<Boolean> results = context.mapInParallel(
                request, selected, item -> tryReadPartition(item, item.equals(selected.getFirst()), readDeadline));
        omitExcessRecords(selected, limitBytes);
        // A smaller response is progress, and the consumer's next request starts with the omitted partitions.
        if (results.contains(false) && !hasErrors && selected.stream().allMatch(item -> item.getResponseBytes() == 0)) {
            request.waitIfMemoryPermits(() -> readWhenMemoryIsFree(selected.getFirst(), waitDeadline));
        }
    }

    /** The partitions are read in parallel, so the others' limits do not reflect an oversized first batch. */
    private static void omitExcessRecords(List<Item> selected, long limitBytes) {
        long totalBytes = 0;
        for (Item item : selected) {
            if (totalBytes > 0 && totalBytes + item.getResponseBytes() > limitBytes) {
                item.answer.setRecords(MemoryRecords.EMPTY);
                item.nextPosition = OptionalLong.empty();
            }
            totalBytes += item.getResponseBytes();
        }
    }

    /** An error would make the consumer request metadata and repeat the fetch without a backoff. */
    private void readWhenMemoryIsFree(Item item, Deadline waitDeadline) {
        boolean isAnswered = false;
        while (!isAnswered
                && !waitDeadline.isExpired()
                && !context.environment().scheduler().awaitCompletion(request.getDisconnection(), MEMORY_RETRY_DELAY)) {
            isAnswered = tryReadPartition(item, /* mayExceedLimit= */ true, BrokerContext.createDeadline(READ_TIMEOUT));
        }
    }

    /** Puts the records or an error into the answer, or returns false if the budget has no room for them. */
    private boolean tryReadPartition(Item item, boolean mayExceedLimit, Deadline deadline) {
        try {
            PartitionReader.Batches batches = context.openReader(request, item.partition, deadline)
                    .readBatches(requireNonNull(item.state), item.query.fetchOffset(), item.maxBytes, mayExceedLimit);
            request.addReleaseAction(() -> request.getSession().deliveries().releaseBuffer(batches.bytes()));
            if (item.query.currentLeaderEpoch() > LeaderEpochs.NONE) {
                requireNonNull(item.epochs).assignEpochs(batches.bytes());
            }
            item.nextPosition = OptionalLong.of(batches.endPosition());
            item.answer.setRecords(
                    MemoryRecords.readableRecords(batches.bytes().nioBuffer().slice()));
        } catch (KafkaStorageException _) {
            return false;
        } catch (RuntimeException failure) {
            setError(item.topicName, item.answer, failure);
        }
        return true;
    }

    /** A consumer moves the partitions that have returned records to the end of its next request. */
    private void planReadAhead() {
        List<ReadAhead.Backlog> backlogs = items.stream()
                .sorted(Comparator.comparing(item -> item.getResponseBytes() > 0))
                .flatMap(item -> item.findBacklog().stream())
                .toList();
        request.getSession()
                .readAhead()
                .planReads(
                        backlogs,
                        items.stream().mapToLong(Item::getResponseBytes).sum());
    }

    private void setError(String topicName, PartitionData answer, RuntimeException failure) {
        hasErrors = true;
        answer.setErrorCode(
                context.mapPartitionFailure(request, topicName, failure).error().code());
    }
}
