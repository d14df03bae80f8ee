package io.epochstore.kafka.partition;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.kafka.topic.CatalogedPartition;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.epochstore.kafka.topic.SegmentAccess;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.jspecify.annotations.Nullable;

/**
 * A partition in one instance of its container. Every append passes its {@link PartitionWriter}, so it knows the durable tail
 * without a query. Thread-safe.
 *
 * <p>The known tail is outdated if another node has taken the container over. That only delays a consumer. Every answer that
 * could misdirect one, such as an offset out of range, rests on {@link #readState}.
 */
public final class Partition {
    /** The attributes of the {@link PartitionTail} and the {@link PartitionOrigins}. */
    static final AttributeRange STATE_RANGE =
            new AttributeRange(PartitionTail.KEY.namespace(), PartitionTail.KEY.index(), PartitionOrigins.KEY.index());

    static final int STATE_ATTRIBUTE_COUNT = 2;

    /** Bounds how long the consumers of an idle partition wait at a node that is fenced without knowing it. */
    private static final long MAX_TAIL_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    /** The ends of recent fetches, from which consumers continue without an index lookup. */
    private static final int CACHED_POSITION_COUNT = 16;

    private final Container container;
    private final String segmentName;
    private final CatalogedPartition listing;
    private final Environment environment;
    private final PartitionWriter writer;
    private final LoadLimiter loads;

    // Guarded by this.
    private final Set<Runnable> waiters = new HashSet<>();
    private final long[] cachedOffsets = new long[CACHED_POSITION_COUNT];
    private final long[] cachedPositions = new long[CACHED_POSITION_COUNT];
    private int nextCacheIndex;
    private @Nullable State state;
    private long confirmedNanos;
    private @Nullable StateRead refresh;

    /** The id of the latest known state, and the time at which this instance first saw it. */
    private long loadedSegmentId = -1;

    private long loadMillis;

    /** The read that has not started, which all callers share until it does. */
    private @Nullable StateRead queuedRead;

    private volatile boolean evicted;

    /** The catalog's answer for the latest segment that had no append under its id. */
    private volatile boolean mayFollowLostRecords;

    private static final class StateRead {
        final CompletableFuture<State> result = new CompletableFuture<>();

        /** False if it only renews a known state, whose waiters then need no notification. */
        volatile boolean isAwaited;

        volatile LoadLimiter.@Nullable Load<State> load;
    }

    /**
     * The segment and the tail at one instant.
     *
     * @param endProved false if a repair has suspended the segment, or if its length is not the end of its last batch
     */
    public record State(
            long segmentId, long startPosition, PartitionTail tail, PartitionOrigins origins, boolean endProved) {
        static State decode(AttributeScan scan) {
            SegmentInfo segment = scan.segment();
            SegmentAccess.checkImportFinished(segment.name(), segment.importOpen());
            Map<Long, AttributeValue> values = scan.attributes().stream()
                    .collect(Collectors.toMap(attribute -> attribute.key().index(), Attribute::value));
            PartitionTail tail = PartitionTail.findIn(values);
            PartitionOrigins origins = PartitionOrigins.findIn(values);
            if (origins.origins().isEmpty()
                    && segment.length() == 0
                    && segment.fork().isPresent()) {
                // Consumers may have read records of the previous id, whose origin was lost with them.
                origins = origins.addLatest(
                        new PartitionOrigin(segment.fork().get().previousId(), 0, 0));
            }
            return new State(
                    segment.segmentId(),
                    segment.startOffset(),
                    tail,
                    origins,
                    !segment.suspended() && segment.length() == tail.endPosition());
        }

        /** Returns empty if nothing was appended under {@code segmentId}. */
        Optional<PartitionOrigin> findOrigin() {
            return origins.findCurrent(segmentId);
        }
    }

    Partition(
            Container container,
            String segmentName,
            CatalogedPartition listing,
            Environment environment,
            ProducerCache producerCache,
            LoadLimiter loads) {
        this.loads = loads;
        this.container = container;
        this.segmentName = segmentName;
        this.listing = listing;
        this.environment = environment;
        this.writer = new PartitionWriter(this, environment, producerCache);
    }

    public PartitionWriter getWriter() {
        return writer;
    }

    /** Reads the current state linearizably. The waiters run after the result has completed. */
    public CompletableFuture<State> readState() {
        return awaitRead(requestRead());
    }

    private static CompletableFuture<State> awaitRead(StateRead read) {
        read.isAwaited = true;
        return read.result;
    }

    /** Returns a read that starts during or after this call. */
    private StateRead requestRead() {
        var read = new StateRead();
        synchronized (this) {
            if (queuedRead != null) {
                return queuedRead;
            }
            queuedRead = read;
            refresh = read;
        }
        LoadLimiter.Load<State> load = loads.submitQuery(LoadLimiter.Kind.STATE, () -> {
            dequeueRead(read);
            return useSegmentId(segmentId -> container.scanAttributes(segmentId, STATE_RANGE, STATE_ATTRIBUTE_COUNT))
                    .thenApply(State::decode)
                    .whenComplete((result, _) -> installState(result));
        });
        read.load = load;
        Futures.addCallback(load.result(), read.result::complete, failure -> {
            dequeueRead(read);
            read.result.completeExceptionally(failure);
        });
        Futures.addListener(read.result, () -> {
            if (read.isAwaited) {
                notifyWaiters();
            }
        });
        return read;
    }

    private synchronized void dequeueRead(StateRead read) {
        if (read.equals(queuedRead)) {
            queuedRead = null;
        }
    }

    /** Reads a durable state that includes all commits of this instance of the container. */
    CompletableFuture<State> readUnconfirmedState() {
        return container
                .scanUnconfirmedAttributes(segmentName, STATE_RANGE, STATE_ATTRIBUTE_COUNT)
                .thenApply(State::decode);
    }

    static void checkSameSegment(long expectedId, long actualId) {
        if (actualId != expectedId) {
            throw new ContainerException(
                    ErrorCode.WRITER_FENCED, "segment %d has replaced segment %d".formatted(actualId, expectedId));
        }
    }

    /** Throws unless an answer may state where the partition ends. A consumer that is told a wrong end resets its offset. */
    public void checkEndIsProved(State current) {
        if (!current.endProved()) {
            throw new PolicyViolationException(
                    "segment %s is suspended, or does not end with its last batch at %d; it was changed by another API or a repair"
                            .formatted(segmentName, current.tail().endPosition()));
        }
    }

    /**
     * Returns the epochs of {@code current}, or throws if {@code clientEpoch} precedes the latest. That client's position may be beyond
     * records that it has not read, so it must get a later epoch from {@code Metadata}, and then validate the position.
     */
    public PartitionEpochs checkLeaderEpoch(State current, int clientEpoch) {
        PartitionEpochs epochs = PartitionEpochs.ofOrigins(current.origins());
        checkMinEpoch(clientEpoch, epochs.getCurrentEpoch());
        return epochs;
    }

    /**
     * Like {@link #checkLeaderEpoch}, for a client whose position is beyond the end. Before the first append under a new id, it
     * would otherwise reset its position, and could skip the records that precede that reset.
     */
    public void checkLeaderEpochBeyondEnd(State current, int clientEpoch) {
        if (current.findOrigin().isEmpty()) {
            long timeMillis;
            synchronized (this) {
                timeMillis = loadMillis;
            }
            int lastEpoch = PartitionEpochs.ofOrigins(current.origins()).getCurrentEpoch();
            checkMinEpoch(clientEpoch, LeaderEpochs.computeNextEpoch(lastEpoch, timeMillis));
        }
    }

    private void checkMinEpoch(int clientEpoch, int minEpoch) {
        if (clientEpoch > LeaderEpochs.NONE && clientEpoch < minEpoch) {
            listing.raiseLeaderEpoch(minEpoch);
            throw new FencedLeaderEpochException("segment %s was restored or repaired after the leader epoch %d"
                    .formatted(segmentName, clientEpoch));
        }
    }

    /** Returns the origins of {@code previous} with that of a first append under its id. */
    PartitionOrigins addOrigin(State previous) {
        boolean needsPredecessor = mayFollowLostRecords
                && previous.origins().origins().isEmpty()
                && previous.tail().endOffset() == 0;
        PartitionOrigins origins =
                needsPredecessor ? previous.origins().addLatest(PartitionOrigin.UNKNOWN) : previous.origins();
        return origins.addLatest(new PartitionOrigin(
                previous.segmentId(),
                previous.tail().endOffset(),
                environment.clock().currentTimeMillis()));
    }

    /** Returns a recent durable state. The future is incomplete only while no state is known, and the waiters then run after it. */
    public CompletableFuture<State> getRecentState() {
        State known;
        synchronized (this) {
            known = state;
            boolean isRefreshing = refresh != null && !refresh.result.isDone();
            if (known == null && isRefreshing) {
                return awaitRead(requireNonNull(refresh));
            }
            if (known != null
                    && (isRefreshing || environment.clock().nanoTime() - confirmedNanos <= MAX_TAIL_AGE_NANOS)) {
                return CompletableFuture.completedFuture(known);
            }
        }
        StateRead read = requestRead();
        return known == null ? awaitRead(read) : CompletableFuture.completedFuture(known);
    }

    /** Returns whether the node's cache has dropped this instance, which then learns of no further appends. */
    public boolean isEvicted() {
        return evicted;
    }

    void markEvicted() {
        evicted = true;
        notifyWaiters();
        withdrawUnusedRead();
    }

    /** A queued read would otherwise retain an instance that neither the cache nor a request is charged for. */
    private void withdrawUnusedRead() {
        LoadLimiter.Load<State> load;
        synchronized (this) {
            load = evicted && waiters.isEmpty() && queuedRead != null ? queuedRead.load : null;
        }
        if (load != null) {
            load.withdrawIfQueued();
        }
    }

    /** Runs {@code waiter}, which must not block, whenever the known state changes, and at an eviction. The caller removes it. */
    public synchronized void addWaiter(Runnable waiter) {
        waiters.add(waiter);
    }

    public void removeWaiter(Runnable waiter) {
        synchronized (this) {
            waiters.remove(waiter);
        }
        withdrawUnusedRead();
    }

    /** Returns the position of the batch that starts at {@code offset}, if it is known without a read. Offset 0 always is. */
    public synchronized OptionalLong findCachedPosition(long offset) {
        if (offset == 0) {
            return OptionalLong.of(0);
        }
        int index = Longs.indexOf(cachedOffsets, offset);
        return index < 0 ? OptionalLong.empty() : OptionalLong.of(cachedPositions[index]);
    }

    /** Records the position of {@code offset}. */
    public synchronized void cachePosition(long offset, long position) {
        if (findCachedPosition(offset).isEmpty()) {
            cachedOffsets[nextCacheIndex] = offset;
            cachedPositions[nextCacheIndex] = position;
            nextCacheIndex = (nextCacheIndex + 1) % CACHED_POSITION_COUNT;
        }
    }

    Container getContainer() {
        return container;
    }

    LoadLimiter getLoads() {
        return loads;
    }

    public String getSegmentName() {
        return segmentName;
    }

    /** Runs {@code use}, which is linearizable and fails if the id is outdated. It is repeated if another segment has the name by then. */
    <T> CompletableFuture<T> useSegmentId(LongFunction<CompletableFuture<T>> use) {
        State known;
        synchronized (this) {
            known = state;
        }
        CompletableFuture<Long> segmentId =
                known == null ? lookUpSegmentId() : CompletableFuture.completedFuture(known.segmentId());
        return recoverFromAbsence(segmentId.thenCompose(use::apply), () -> {
            installState(null);
            return lookUpSegmentId().thenCompose(use::apply);
        });
    }

    /**
     * The name alone does not prove that an active topic lists the segment, which may be the copy of a deleted partition. An origin under its
     * id does, and so does a later read of the catalog: the topic's deletion then ends that id.
     */
    private CompletableFuture<Long> lookUpSegmentId() {
        return recoverFromAbsence(readUnconfirmedState(), this::createSegment)
                .thenCompose(found -> found.findOrigin().isPresent()
                        ? CompletableFuture.completedFuture(found.segmentId())
                        : listing.confirmListing().thenApply(hasLoss -> {
                            mayFollowLostRecords = hasLoss;
                            return found.segmentId();
                        }));
    }

    /** The container's linearizable read keeps a fenced owner from reporting a segment as missing. */
    private CompletableFuture<State> createSegment() {
        return listing.createSegment()
                .thenCompose(_ -> recoverFromAbsence(
                        container.getSegmentInfo(segmentName).thenCompose(_ -> readUnconfirmedState()),
                        () -> CompletableFuture.failedFuture(new KafkaStorageException(
                                "segment %s was deleted; run 'epochstore segment recover' for it, or delete its topic"
                                        .formatted(segmentName)))));
    }

    private static <T> CompletableFuture<T> recoverFromAbsence(
            CompletableFuture<T> attempt, Supplier<CompletableFuture<T>> fallback) {
        return attempt.exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ContainerException refusal
                        && refusal.getCode() == ErrorCode.SEGMENT_NOT_FOUND
                ? fallback.get()
                : CompletableFuture.failedFuture(failure));
    }

    /** Advances the known state to {@code durable}. Null, after a failure, makes the next request read the state again. */
    void installState(@Nullable State durable) {
        synchronized (this) {
            confirmedNanos = environment.clock().nanoTime();
            if (durable != null
                    && state != null
                    && durable.segmentId() == state.segmentId()
                    && (durable.tail().endOffset() < state.tail().endOffset() || durable.equals(state))) {
                return;
            }
            if (durable == null || state == null || durable.segmentId() != state.segmentId()) {
                // The name may now belong to a restored segment, whose batches have other positions.
                Arrays.fill(cachedOffsets, 0);
            }
            if (durable != null && durable.segmentId() != loadedSegmentId) {
                loadedSegmentId = durable.segmentId();
                loadMillis = environment.clock().currentTimeMillis();
            }
            state = durable;
        }
        notifyWaiters();
    }

    private void notifyWaiters() {
        List<Runnable> notified;
        synchronized (this) {
            notified = List.copyOf(waiters);
        }
        notified.forEach(Runnable::run);
    }
}
