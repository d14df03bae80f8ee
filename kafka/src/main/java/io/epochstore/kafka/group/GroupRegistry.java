package io.epochstore.kafka.group;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.GroupMaxSizeReachedException;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataDelta;
import org.jspecify.annotations.Nullable;

/**
 * The groups that this node has loaded. They are a cache of their segments, within a share of the heap. Its public methods are
 * thread-safe; everything else is confined to its executor.
 */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
public final class GroupRegistry {
    /** Bounds each wait of a request for a group's segment. It leaves time for the response before a client's default timeout of 30 s. */
    public static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** The principal of groups that the node loads by itself, as of callers without authentication. */
    private static final String NO_PRINCIPAL = "";

    // A principal may hold this multiple of the free capacity, so alone it gets 3/4 for new groups and 7/8 for stored
    // ones.
    private static final int NEW_GROUP_FREE_MULTIPLE = 3;
    private static final int STORED_GROUP_FREE_MULTIPLE = 7;

    /** A snapshot is one append. */
    private static final int MAX_STORED_BYTES = Limits.MAX_APPEND_BYTES - 1024;

    /** The heap of a load, as a multiple of the bytes that it reads. */
    private static final int LOAD_EXPANSION = 4;

    private static final int MAX_CONCURRENT_SCANS = 128;

    private final Function<String, Container> getContainerOfName;
    private final Environment environment;
    private final SerialExecutor executor;
    private final long capacityBytes;

    /** In the order of their latest requests. */
    private final Map<String, Slot> slots = new LinkedHashMap<>();

    private final Set<Container> watchedContainers = new HashSet<>();
    private final AtomicLong usedBytes = new AtomicLong();
    private final Map<String, Long> bytesByPrincipal = new HashMap<>();

    /** The image of all loaded groups that have one, so that the node retains no other. */
    private TopicImage topics = TopicImage.UNKNOWN;

    private static final class Slot {
        final Container container;

        /** Null while it loads. */
        @Nullable
        Group group;

        /** The requests that wait for the load, in arrival order. */
        final Set<CompletableFuture<Group>> waiters = new LinkedHashSet<>();

        long requestNanos;

        Slot(Container container, long requestNanos) {
            this.container = container;
            this.requestNanos = requestNanos;
        }
    }

    /** {@code getContainerOfName} throws if another node owns the segment. */
    public GroupRegistry(Function<String, Container> getContainerOfName, Environment environment, long capacityBytes) {
        this.getContainerOfName = getContainerOfName;
        this.environment = environment;
        this.executor = environment.scheduler().newSerialExecutor();
        this.capacityBytes = capacityBytes;
    }

    /** Loads the group, and runs {@code action} on the executor. Actions run in the order of the calls. A load is charged to {@code principal}. */
    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is composed.
    public <T> CompletableFuture<T> submitAction(String groupId, String principal, Function<Group, T> action) {
        return executor.submit(() -> requestGroup(groupId, principal).thenApply(action))
                .thenCompose(result -> result);
    }

    /** Like {@link #submitAction}, but also waits for the future that {@code operation} returns. */
    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is composed.
    public <T> CompletableFuture<T> submitOperation(
            String groupId, String principal, Function<Group, CompletableFuture<T>> operation) {
        return submitAction(groupId, principal, operation).thenCompose(result -> result);
    }

    /** Passes the groups of {@code container} whose ids pass {@code filter} to {@code action}, without loading them. Blocks. */
    public void forEachStoredGroup(Container container, Predicate<String> filter, Consumer<ListedGroup> action) {
        Scheduler scheduler = environment.scheduler();
        List<SegmentInfo> page = List.of();
        do {
            page = scheduler.await(container.listSegments(
                    GroupNames.SEGMENT_PREFIX,
                    page.isEmpty() ? "" : page.getLast().name(),
                    MAX_CONCURRENT_SCANS));
            page.stream()
                    .flatMap(segment -> GroupNames.findGroupId(segment.name())
                            .filter(filter)
                            .map(groupId -> describeGroup(container, segment, groupId))
                            .stream())
                    .toList()
                    .forEach(listing -> scheduler.await(listing).ifPresent(action));
        } while (page.size() == MAX_CONCURRENT_SCANS);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Loads the group. For a loaded one, it does not count as a request. */
    CompletableFuture<?> preloadGroup(String groupId) {
        return executor.submit(() -> slots.containsKey(groupId))
                .thenCompose(isLoaded -> isLoaded
                        ? CompletableFuture.completedFuture(true)
                        : submitAction(groupId, NO_PRINCIPAL, _ -> true));
    }

    /** Returns whether a group that no client has asked for may be loaded. */
    boolean hasSpareMemory() {
        return getUsedBytes() < capacityBytes / 2;
    }

    /** Runs {@code action} on the executor for each loaded group, with the time since its latest request. */
    <T> CompletableFuture<List<T>> mapGroups(BiFunction<Group, Duration, T> action) {
        return executor.submit(() -> List.copyOf(slots.values()).stream()
                .filter(slot -> slot.group != null)
                .map(slot -> action.apply(
                        requireNonNull(slot.group),
                        Duration.ofNanos(environment.clock().nanoTime() - slot.requestNanos)))
                .toList());
    }

    SerialExecutor getExecutor() {
        return executor;
    }

    Environment getEnvironment() {
        return environment;
    }

    public static CoordinatorNotAvailableException newTimeout() {
        return new CoordinatorNotAvailableException(
                "the group's segment did not answer within " + TIMEOUT.toSeconds() + " s");
    }

    /** Returns {@code wait}, which fails after {@link #TIMEOUT}. That frees what depends on it, however long the store is unavailable. */
    <T> CompletableFuture<T> failAfterTimeout(CompletableFuture<T> wait) {
        if (!wait.isDone()) {
            Cancellable timeout = executor.schedule(TIMEOUT, () -> wait.completeExceptionally(newTimeout()));
            Futures.addListener(wait, timeout::cancel);
        }
        return wait;
    }

    /** Passes {@code image} to all groups that have an earlier one, and returns the latest image. */
    TopicImage publishTopics(TopicImage image) {
        if (image.version() > topics.version()) {
            CoordinatorMetadataDelta delta = topics.computeDeltaTo(image);
            for (Slot slot : slots.values()) {
                if (slot.group != null && slot.group.hasTopics()) {
                    slot.group.installTopics(delta, image);
                }
            }
            topics = image;
        }
        return topics;
    }

    void checkGroupSize(long heapBytes, long storedBytes) {
        if (exceedsGroupSize(heapBytes, storedBytes)) {
            throw new GroupMaxSizeReachedException(
                    "the group would have %d bytes of heap and %d of records; the limits are %d and %d"
                            .formatted(heapBytes, storedBytes, capacityBytes / 2, MAX_STORED_BYTES));
        }
    }

    boolean exceedsGroupSize(long heapBytes, long storedBytes) {
        return heapBytes > capacityBytes / 2 || storedBytes > MAX_STORED_BYTES;
    }

    /** Adds {@code bytes}, which may be negative. A new group gets a smaller share, so that stored ones can load and grow. */
    void chargeBytes(String principal, long bytes, @Nullable Group owner) {
        int freeMultiple = owner == null || owner.hasSegment() ? STORED_GROUP_FREE_MULTIPLE : NEW_GROUP_FREE_MULTIPLE;
        while (bytes > 0 && getHeldBytes(principal) + bytes > freeMultiple * (capacityBytes - getUsedBytes() - bytes)) {
            Group victim = slots.values().stream()
                    .map(slot -> slot.group)
                    .filter(group -> group != null && !group.equals(owner) && group.isIdle())
                    .findFirst()
                    .orElseThrow(() -> new CoordinatorNotAvailableException(
                            "groups use %d of this node's %d bytes for them, and those of the principal %d"
                                    .formatted(getUsedBytes(), capacityBytes, getHeldBytes(principal))));
            evictGroup(victim);
        }
        addCharge(principal, bytes);
    }

    /** Like {@link #chargeBytes}, without a limit. */
    void addCharge(String principal, long bytes) {
        usedBytes.addAndGet(bytes);
        if (bytes != 0) {
            bytesByPrincipal.merge(principal, bytes, (held, added) -> held + added == 0 ? null : held + added);
        }
    }

    private long getHeldBytes(String principal) {
        return bytesByPrincipal.getOrDefault(principal, 0L);
    }

    void removeGroup(Group group) {
        slots.computeIfPresent(group.getId(), (_, slot) -> group.equals(slot.group) ? null : slot);
    }

    /** An unused group is deleted, since nothing would visit it again. */
    static void evictGroup(Group group) {
        if (group.hasSegment() && group.isUnused()) {
            var _ = group.discard();
        } else {
            group.unload();
        }
    }

    private CompletableFuture<Optional<ListedGroup>> describeGroup(
            Container container, SegmentInfo segment, String groupId) {
        return executor.submit(() -> Optional.ofNullable(slots.get(groupId))
                        .filter(slot -> slot.container.equals(container))
                        .map(slot -> slot.group)
                        .flatMap(Group::findListing))
                .thenCompose(listing -> listing.isPresent()
                        ? CompletableFuture.completedFuture(listing)
                        : GroupLog.scanHeader(container, CompletableFuture.completedFuture(segment))
                                .thenApply(scan -> scan.flatMap(GroupHeader::decode)
                                        .map(header -> header.summary().toListing(groupId))));
    }

    private CompletableFuture<Group> requestGroup(String groupId, String principal) {
        Container container = getContainerOfName.apply(GroupNames.getSegmentName(groupId));
        long nowNanos = environment.clock().nanoTime();
        Slot slot = slots.remove(groupId);
        if (slot == null || !slot.container.equals(container)) {
            if (slot != null && slot.group != null) {
                slot.group.unload();
            }
            slot = new Slot(container, nowNanos);
            startLoad(groupId, principal, slot);
        }
        slot.requestNanos = nowNanos;
        slots.put(groupId, slot);
        if (slot.group != null) {
            return CompletableFuture.completedFuture(slot.group);
        }
        Set<CompletableFuture<Group>> waiters = slot.waiters;
        var waiter = new CompletableFuture<Group>();
        waiters.add(waiter);
        Futures.addListener(waiter, () -> waiters.remove(waiter));
        return failAfterTimeout(waiter);
    }

    private void startLoad(String groupId, String principal, Slot slot) {
        var reservedBytes = new AtomicLong();
        LongConsumer reserveBytes = bytes -> {
            chargeBytes(principal, bytes, null);
            reservedBytes.addAndGet(bytes);
        };
        reserveBytes.accept(Group.BASE_HEAP_BYTES);
        watchContainer(slot.container);
        Scheduler scheduler = environment.scheduler();
        var log = new GroupLog(slot.container, GroupNames.getSegmentName(groupId), executor);
        var _ = scheduler
                .forkAction(
                        "kafka-group-load",
                        () -> log.loadRecords(
                                scheduler,
                                bytes -> scheduler.await(CompletableFuture.runAsync(
                                        () -> reserveBytes.accept(
                                                Math.min(bytes * LOAD_EXPANSION, Math.max(bytes, capacityBytes / 2))),
                                        executor))))
                .whenCompleteAsync(
                        (_, failure) -> {
                            addCharge(principal, -reservedBytes.get());
                            if (failure == null) {
                                finishLoad(groupId, principal, slot, log);
                            } else {
                                failLoad(groupId, slot, failure);
                            }
                        },
                        executor);
    }

    private void finishLoad(String groupId, String principal, Slot slot, GroupLog log) {
        Group group = null;
        try {
            if (!slot.equals(slots.get(groupId))
                    || slot.container.getTermination().isDone()) {
                throw new NotCoordinatorException("the group's container has moved");
            }
            group = new Group(groupId, principal, slot.container, log, this);
            group.updateCharge();
        } catch (RuntimeException failure) {
            if (group != null) {
                group.unload();
            }
            failLoad(groupId, slot, failure);
            return;
        }
        slot.group = group;
        for (CompletableFuture<Group> waiter : List.copyOf(slot.waiters)) {
            waiter.complete(group);
        }
    }

    private void failLoad(String groupId, Slot slot, Throwable failure) {
        slots.remove(groupId, slot);
        List.copyOf(slot.waiters).forEach(waiter -> waiter.completeExceptionally(Futures.unwrap(failure)));
    }

    /** Members that wait for a rebalance then look for the next coordinator at once. */
    private void watchContainer(Container container) {
        if (watchedContainers.add(container)) {
            Futures.addListener(
                    container.getTermination(),
                    () -> executor.execute(() -> {
                        watchedContainers.remove(container);
                        for (Slot slot : List.copyOf(slots.values())) {
                            if (slot.group != null && slot.container.equals(container)) {
                                slot.group.unload();
                            }
                        }
                    }));
        }
    }
}
