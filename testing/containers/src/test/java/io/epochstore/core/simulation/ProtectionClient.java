package io.epochstore.core.simulation;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import io.epochstore.objectstore.InMemoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Sets holds, recovers removed bytes and erases segments, in the runs that have a grace period. */
record ProtectionClient(RunContext run, RequestRouter router) {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Stands for the id of a name or its tombstone. */
    private static final long ERASED_NAME = -1;

    boolean isEnabled() {
        return getGracePeriod().isPositive();
    }

    /** Sets a hold, observes its segments twice, and releases it. Sometimes a scrub runs meanwhile, which must remove nothing. */
    void runHold() {
        int containerId = run.choices().drawElement(run.cluster().getContainerIds());
        String prefix = run.choices().drawElement(List.of("", "b", "b/"));
        var hold = new SegmentRule.Hold(new SegmentRule.Key("case", prefix, true), "");
        changeRules(containerId, List.of(hold), List.of());
        long startTick = run.history().advanceTick();
        observeSegments(containerId, prefix);
        if (run.choices().drawOneIn(3)) {
            long token = run.choices().random().nextLong(1, Long.MAX_VALUE);
            var _ = router.sendAction(
                    containerId,
                    "scrub",
                    context -> context.callContainer(
                            container -> container.getRemovals().scrubObjects(token)));
        }
        run.scheduler().sleep(run.choices().drawDuration(200, 6000));
        observeSegments(containerId, prefix);
        run.history()
                .addEvent(new History.Held(
                        containerId, prefix, startTick, run.history().advanceTick()));
        changeRules(containerId, List.of(), List.of(hold.key()));
    }

    /** Reads the removed bytes from {@code offset} on, at some time of their grace period. */
    void recoverBytes(long segmentId, long offset, long retainedMillis) {
        long graceMillis = getGracePeriod().toMillis();
        run.scheduler().sleep(Duration.ofMillis(run.choices().random().nextLong(graceMillis)));
        var _ = trySendRequest(SimulatedCluster.getContainerId(segmentId), context -> {
            try {
                long endOffset = context.callContainer(
                                container -> container.getRemovals().listCommitTimes(segmentId, offset))
                        .getLast()
                        .endOffset();
                int length = (int) Math.min(endOffset - offset, 20_000);
                byte[] bytes = context.callContainer(
                        container -> container.getRemovals().readRecoverable(segmentId, offset, length));
                run.history().addEvent(new History.Delivered(segmentId, offset, bytes));
                run.history().countIf(true, RarePath.REMOVED_BYTES_RECOVERED);
            } catch (ContainerException refusal) {
                if (refusal.getCode() == ErrorCode.SEGMENT_NOT_FOUND
                        || refusal.getCode() == ErrorCode.OFFSET_TRUNCATED) {
                    run.history()
                            .addEvent(new History.RecoveryRefused(
                                    segmentId, offset, retainedMillis, graceMillis, context.finishSpan()));
                }
                throw refusal;
            }
        });
    }

    /** Erases the segments under "b", and searches every object for which {@code isCollectable} holds for any that ever had such a name. */
    void eraseAndSearch(RequestContext context, Predicate<ChunkKey> isCollectable) {
        Set<Long> segmentIds = new TreeSet<>();
        context.callContainer(container -> container.listSegments("b", "", Limits.MAX_PAGE_SIZE))
                .forEach(info -> segmentIds.add(info.segmentId()));
        context.callContainer(container -> container.getRemovals().listRecoverable("b", 0))
                .items()
                .forEach(segment -> segmentIds.add(segment.segmentId()));
        segmentIds.forEach(segmentId ->
                context.callContainer(container -> container.getRemovals().discardSegment(segmentId)));
        try {
            long token = run.choices().random().nextLong(1, Long.MAX_VALUE);
            context.callContainer(container -> container.getRemovals().scrubObjects(token));
        } catch (ContainerException refusal) {
            // The collector has quarantined a slot that follows a lost one.
            if (refusal.getCode() == ErrorCode.SEGMENT_HELD
                    && context.callContainer(container -> container.getPins().listPins()).stream()
                            .anyMatch(pin -> pin.holder().equals("quarantine"))) {
                return;
            }
            throw refusal;
        }
        run.history().getEvents(History.Created.class).stream()
                .map(History.Created::info)
                .filter(info -> info.name().startsWith("b"))
                .forEach(info -> segmentIds.add(info.segmentId()));
        searchObjects(context, segmentIds, isCollectable);
        run.history().countIf(true, RarePath.ERASURE_VERIFIED);
    }

    private void searchObjects(RequestContext context, Set<Long> segmentIds, Predicate<ChunkKey> isCollectable) {
        var copy = new InMemoryObjectStore(run.simulation()::getTimeMillis);
        copy.getObjects().putAll(run.store().getBackingStore().getObjects());
        var decoder = new ObjectDecoder(copy, run.cluster().getClusterRecord(), context.getScheduler());
        int containerId = context.getContainer().getStatus().containerId();
        copy.getObjects().keySet().stream()
                .flatMap(key -> ChunkKey.parse(key).stream())
                .filter(key -> key.containerId() == containerId && isCollectable.test(key))
                .forEach(key -> decoder.decodeMetadata(key).stream()
                        .flatMap(ProtectionClient::listSegmentIds)
                        .filter(segmentId -> segmentId == ERASED_NAME || segmentIds.contains(segmentId))
                        .findFirst()
                        .ifPresent(segmentId ->
                                run.history().addEvent(new History.ErasedSegmentFound(segmentId, key.format()))));
    }

    /** Returns the segments whose bytes, name or attributes {@code content} holds. */
    private static Stream<Long> listSegmentIds(Record content) {
        return switch (content) {
            case ObjectDecoder.LogContent log -> log.operations().stream().map(LogOperation::segmentId);
            case ObjectDecoder.ChunkContent chunk -> chunk.extents().stream().map(ChunkExtent::segmentId);
            case ObjectDecoder.TableContent table ->
                table.rows().stream().flatMap(row -> switch (Table.valueOf(row.table())) {
                    case SEGMENT_NAMES ->
                        row.key().getFirst().toString().startsWith("b") ? Stream.of(ERASED_NAME) : Stream.<Long>empty();
                    case SEGMENTS, ATTRIBUTES ->
                        row.value() == null
                                ? Stream.<Long>empty()
                                : Stream.of((Long) row.key().getFirst());
                    default -> Stream.<Long>empty();
                });
            default -> Stream.empty();
        };
    }

    /** Repeats the change until an owner acknowledges it. The version keeps an abandoned attempt from applying later. */
    private void changeRules(int containerId, List<SegmentRule> rules, List<SegmentRule.Key> removedKeys) {
        var version = new AtomicLong();
        while (true) {
            OptionalLong statedVersion = OptionalLong.of(version.get());
            if (trySendRequest(containerId, context -> {
                try {
                    context.callContainer(
                            container -> container.getRules().changeRules(rules, removedKeys, statedVersion));
                } catch (ContainerException refusal) {
                    version.accumulateAndGet(
                            refusal.getCode() == ErrorCode.VERSION_MISMATCH ? refusal.getOffset() : 0, Math::max);
                    throw refusal;
                }
            })) {
                return;
            }
            run.scheduler().sleep(Duration.ofMillis(100));
        }
    }

    private void observeSegments(int containerId, String prefix) {
        var _ = trySendRequest(containerId, context -> {
            context.callContainer(container -> container.listSegments(prefix, "", Limits.MAX_PAGE_SIZE))
                    .forEach(context::recordInfo);
            Map<Long, Long> startOffsets = new TreeMap<>();
            context.callContainer(container -> container.getRemovals().listRecoverable(prefix, 0))
                    .items()
                    .forEach(segment -> startOffsets.put(segment.segmentId(), segment.startOffset()));
            run.history()
                    .addEvent(new History.RecoverableListed(containerId, prefix, startOffsets, context.finishSpan()));
        });
    }

    private boolean trySendRequest(int containerId, Consumer<RequestContext> handler) {
        return RequestRouter.awaitResponse(
                        run.scheduler(), router.sendAction(containerId, "protection", handler), TIMEOUT)
                .isPresent();
    }

    private Duration getGracePeriod() {
        return run.cluster().getConfig().gc().gracePeriod();
    }
}
