package io.epochstore.client;

import io.epochstore.client.call.UnaryMethod;
import io.epochstore.client.route.OwnerCalls;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.DiscardSegmentRequest;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ListRecoverableRequest;
import io.epochstore.protocol.v1.ListRecoverableResponse;
import io.epochstore.protocol.v1.MeasureRemovedBytesRequest;
import io.epochstore.protocol.v1.MeasureRemovedBytesResponse;
import io.epochstore.protocol.v1.MeasureUsageRequest;
import io.epochstore.protocol.v1.MeasureUsageResponse;
import io.epochstore.protocol.v1.ProtectionResponse;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.ScrubContainerRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Undoes removals, erases segments and measures stored bytes. Thread-safe. Its methods block, throw an {@link EpochstoreException}, and
 * may be repeated after any failure. Do not call them from a callback of the client.
 */
public final class RemovalClient {
    private static final int MAX_PENDING_CONTAINERS = 32;
    private static final int MAX_PENDING_SEGMENTS = 1024;

    private static final UnaryMethod<ListRecoverableRequest, ListRecoverableResponse> LIST =
            UnaryMethod.ofQuery(ProtectionServiceGrpc.getListRecoverableMethod(), ListRecoverableResponse::getError);
    private static final UnaryMethod<DiscardSegmentRequest, ProtectionResponse> DISCARD =
            UnaryMethod.ofMutation(ProtectionServiceGrpc.getDiscardSegmentMethod(), ProtectionResponse::getError);
    private static final UnaryMethod<ScrubContainerRequest, ProtectionResponse> SCRUB =
            UnaryMethod.ofMutation(ProtectionServiceGrpc.getScrubContainerMethod(), ProtectionResponse::getError);
    private static final UnaryMethod<MeasureUsageRequest, MeasureUsageResponse> MEASURE_USAGE =
            UnaryMethod.ofQuery(ProtectionServiceGrpc.getMeasureUsageMethod(), MeasureUsageResponse::getError);
    private static final UnaryMethod<MeasureRemovedBytesRequest, MeasureRemovedBytesResponse> MEASURE_REMOVED =
            UnaryMethod.ofQuery(
                    ProtectionServiceGrpc.getMeasureRemovedBytesMethod(), MeasureRemovedBytesResponse::getError);

    private final EpochstoreClient client;
    private final OwnerCalls calls;

    /** A segment that exists or is recoverable, with the number of its bytes that are either. */
    public record ErasedSegment(long segmentId, String name, long byteCount) {}

    /** The segments that an erasure of {@code selectors} will discard, and the containers whose objects it will then rewrite. */
    public record ErasurePlan(
            List<ErasedSegment> segments, List<Integer> containerIds, List<SegmentSelector> selectors) {}

    /**
     * The totals of the segments whose names start with {@code prefix}, without those of a longer prefix in the same result.
     *
     * @param storedBytes the compressed size of the retained and recoverable bytes, and of removed ones that await marking
     */
    public record Usage(String prefix, long segmentCount, long retainedBytes, long recoverableBytes, long storedBytes) {
        public Usage add(Usage other) {
            return new Usage(
                    prefix,
                    segmentCount + other.segmentCount,
                    retainedBytes + other.retainedBytes,
                    recoverableBytes + other.recoverableBytes,
                    storedBytes + other.storedBytes);
        }
    }

    RemovalClient(EpochstoreClient client, OwnerCalls calls) {
        this.client = client;
        this.calls = calls;
    }

    /** Returns the recoverable segments of {@code selector}, by name and then by the time of their last removal. */
    public List<RecoverableSegment> listRecoverable(SegmentSelector selector) {
        return fetchPages(
                        calls.listContainerIds(selector.name(), selector.isPrefix()),
                        (containerId, cursor) -> calls.sendRequest(
                                containerId,
                                LIST,
                                ListRecoverableRequest.newBuilder()
                                        .setContainerId(containerId)
                                        .setNamePrefix(selector.name())
                                        .setCursor(cursor)
                                        .build()),
                        ListRecoverableResponse::getNextCursor)
                .flatMap(page -> page.getSegmentsList().stream())
                .filter(segment -> selector.selects(segment.getName()))
                .map(RecoverableSegment::fromMessage)
                .sorted(Comparator.comparing(RecoverableSegment::name)
                        .thenComparingLong(segment -> segment.getLastRemoval().timeMillis()))
                .toList();
    }

    /** Copies all recoverable and retained bytes of {@code source}; see the other overload. */
    public SegmentInfo recoverSegment(RecoverableSegment source, String newName) {
        return recoverSegment(source, newName, /* removedOnly= */ false, byteCount -> {});
    }

    /**
     * Copies {@code source} into a new, unsealed segment without retention limits, which has the same offsets, commit times,
     * attributes and writers. The copy is readable while it fills, and refuses other changes. The grace period does not end meanwhile.
     * A repeated call continues it.
     *
     * @param removedOnly whether the copy ends with the last removal, and not at the length of {@code source}
     * @throws RequestRefusedException with {@link ErrorReason#SEGMENT_EXISTS} if another segment has {@code newName}
     */
    public SegmentInfo recoverSegment(
            RecoverableSegment source, String newName, boolean removedOnly, LongConsumer onBytesCopied) {
        GraceRenewal renewal = keepRecoverable(source, Duration.ZERO);
        try (renewal) {
            return new SegmentRecovery(client, calls, source, removedOnly).copySegment(newName, onBytesCopied);
        }
    }

    /** Renews the grace periods of {@code source} from {@code delay} on, until the result is closed: for a segment that awaits its recovery. */
    public GraceRenewal keepRecoverable(RecoverableSegment source, Duration delay) {
        var renewal = new GraceRenewal(calls, source.segmentId());
        renewal.scheduleRenewal(delay);
        return renewal;
    }

    /**
     * Finds what an erasure of {@code selectors} removes, and changes nothing.
     *
     * @throws RequestRefusedException with {@link ErrorReason#SEGMENT_HELD} if a hold selects one of the segments
     */
    public ErasurePlan planErasure(List<SegmentSelector> selectors) {
        Map<Long, ErasedSegment> segments = new LinkedHashMap<>();
        Set<Integer> containerIds = new TreeSet<>();
        for (SegmentSelector selector : selectors) {
            containerIds.addAll(calls.listContainerIds(selector.name(), selector.isPrefix()));
            // In this order, a segment that is deleted meanwhile is in one of the results.
            listExisting(selector)
                    .forEach(segment -> segments.put(
                            segment.segmentId(),
                            new ErasedSegment(
                                    segment.segmentId(), segment.name(), segment.length() - segment.startOffset())));
            listRecoverable(selector)
                    .forEach(segment -> segments.put(
                            segment.segmentId(),
                            new ErasedSegment(
                                    segment.segmentId(), segment.name(), segment.length() - segment.startOffset())));
        }
        for (RuleClient.Hold hold : calls.awaitResult(client.getRules().listHolds())) {
            for (ErasedSegment segment : segments.values()) {
                if (hold.selector().selects(segment.name())) {
                    throw new RequestRefusedException(
                            ErrorReason.SEGMENT_HELD,
                            "segment '%s' is under the hold '%s'; nothing was erased"
                                    .formatted(segment.name(), hold.holdName()));
                }
            }
        }
        return new ErasurePlan(List.copyOf(segments.values()), List.copyOf(containerIds), List.copyOf(selectors));
    }

    /**
     * Deletes the segments of {@code plan} without a grace period. Returns only when no object of the store holds a byte, the name
     * or an attribute of one of them, or of an earlier selected segment. Backups are not changed. Each container may take up to the
     * {@linkplain ClientConfig#setMaintenanceTimeout maintenance timeout}.
     *
     * @param onContainerScrubbed runs once for each container of the plan
     * @throws RequestRefusedException afterwards, as {@link #verifyNoCopies(ErasurePlan)} does
     */
    public void eraseSegments(ErasurePlan plan, Runnable onContainerScrubbed) {
        eraseSegments(plan, /* keepsUnidentified= */ false, onContainerScrubbed);
    }

    /** Like the other overload; see {@link #verifyNoCopies(ErasurePlan, boolean)} for {@code keepsUnidentified}. */
    public void eraseSegments(ErasurePlan plan, boolean keepsUnidentified, Runnable onContainerScrubbed) {
        calls.runPipelined(
                plan.segments(),
                MAX_PENDING_SEGMENTS,
                segment -> calls.sendRequest(
                        Routing.getContainerOfSegment(segment.segmentId()),
                        DISCARD,
                        DiscardSegmentRequest.newBuilder()
                                .setSegmentId(segment.segmentId())
                                .build()),
                response -> {});
        calls.runPipelined(
                plan.containerIds(),
                MAX_PENDING_CONTAINERS,
                containerId -> calls.sendMaintenance(
                        containerId,
                        SCRUB,
                        ScrubContainerRequest.newBuilder()
                                .setContainerId(containerId)
                                .setAuditToken(calls.createToken())
                                .build()),
                response -> onContainerScrubbed.run());
        verifyNoCopies(plan, keepsUnidentified);
    }

    /**
     * Searches all containers for existing and recoverable segments outside {@code plan} that a restore or recovery has copied from a selected
     * name, directly or not. An erasure does not delete them, since they may have appends of their own.
     *
     * @throws RequestRefusedException with {@link ErrorReason#SEGMENT_EXISTS} and their names, if there is one, or a segment whose name or origin a repair has lost
     */
    public void verifyNoCopies(ErasurePlan plan) {
        verifyNoCopies(plan, /* keepsUnidentified= */ false);
    }

    /** Like the other overload, but accepts the segments whose name or origin a repair has lost if {@code keepsUnidentified}. */
    public void verifyNoCopies(ErasurePlan plan, boolean keepsUnidentified) {
        CopySearch.Result found = new CopySearch(
                        client, calls, name -> plan.selectors().stream().anyMatch(selector -> selector.selects(name)))
                .findCopies();
        refuseNames(found.copyNames(), "are copies of selected ones, and keep their bytes; erase them too");
        if (!keepsUnidentified) {
            refuseNames(
                    found.unidentifiedNames(),
                    "have lost their name or origin in a repair, and may have selected bytes; erase them too, or check them and pass --keep-unidentified");
        }
    }

    private static void refuseNames(Set<String> names, String description) {
        if (!names.isEmpty()) {
            throw new RequestRefusedException(
                    ErrorReason.SEGMENT_EXISTS,
                    "%s existing or recoverable segments %s: '%s'"
                            .formatted(names.size(), description, String.join("', '", names)));
        }
    }

    /** Sums the segments under {@code prefix}, grouped by their names up to the {@code depth}-th slash that follows it. */
    public List<Usage> measureUsage(String prefix, int depth) {
        OwnerCalls.checkEncodable("name", prefix);
        Map<String, Usage> groups = new TreeMap<>();
        fetchPages(
                        calls.listContainerIds(),
                        (containerId, cursor) -> calls.sendMaintenance(
                                containerId,
                                MEASURE_USAGE,
                                MeasureUsageRequest.newBuilder()
                                        .setContainerId(containerId)
                                        .setNamePrefix(prefix)
                                        .setDepth(depth)
                                        .setCursor(cursor)
                                        .build()),
                        MeasureUsageResponse::getNextCursor)
                .flatMap(page -> page.getGroupsList().stream())
                .forEach(group -> groups.merge(
                        group.getPrefix(),
                        new Usage(
                                group.getPrefix(),
                                group.getSegmentCount(),
                                group.getRetainedBytes(),
                                group.getRecoverableBytes(),
                                group.getStoredBytes()),
                        Usage::add));
        return List.copyOf(groups.values());
    }

    /**
     * Returns the bytes that each of {@code containerIds} stores although no segment retains them. A container whose request fails is
     * passed to {@code onFailure}, and omitted.
     */
    public Map<Integer, MeasureRemovedBytesResponse> measureRemovedBytes(
            List<Integer> containerIds, BiConsumer<Integer, EpochstoreException> onFailure) {
        Map<Integer, MeasureRemovedBytesResponse> results = new TreeMap<>();
        calls.runPipelined(
                containerIds,
                MAX_PENDING_CONTAINERS,
                containerId -> {
                    CompletableFuture<MeasureRemovedBytesResponse> response = calls.sendRequest(
                            containerId,
                            MEASURE_REMOVED,
                            MeasureRemovedBytesRequest.newBuilder()
                                    .setContainerId(containerId)
                                    .build());
                    Runnable collectResult = () -> {
                        try {
                            results.put(containerId, calls.awaitResult(response));
                        } catch (EpochstoreException failure) {
                            onFailure.accept(containerId, failure);
                        }
                    };
                    return response.handle((unusedValue, unusedFailure) -> collectResult);
                },
                Runnable::run);
        return results;
    }

    private Stream<SegmentInfo> listExisting(SegmentSelector selector) {
        try {
            return selector.isPrefix()
                    ? client.listSegments(selector.name()).filter(segment -> selector.selects(segment.name()))
                    : Stream.of(calls.awaitResult(client.getSegmentInfo(selector.name())));
        } catch (RequestRefusedException refusal) {
            if (refusal.getReason() != ErrorReason.SEGMENT_NOT_FOUND) {
                throw refusal;
            }
            return Stream.empty();
        }
    }

    /** Returns all pages of {@code containerIds}. {@code requestPage} takes a container and a cursor. */
    private <R> Stream<R> fetchPages(
            List<Integer> containerIds,
            BiFunction<Integer, Long, CompletableFuture<R>> requestPage,
            ToLongFunction<R> getNextCursor) {
        List<R> pages = new ArrayList<>();
        List<Map.Entry<Integer, Long>> cursors = containerIds.stream()
                .map(containerId -> Map.entry(containerId, 0L))
                .toList();
        while (!cursors.isEmpty()) {
            List<Map.Entry<Integer, Long>> nextCursors = new ArrayList<>();
            calls.runPipelined(
                    cursors,
                    MAX_PENDING_CONTAINERS,
                    cursor -> requestPage
                            .apply(cursor.getKey(), cursor.getValue())
                            .thenApply(page -> Map.entry(cursor.getKey(), page)),
                    result -> {
                        pages.add(result.getValue());
                        nextCursors.add(Map.entry(result.getKey(), getNextCursor.applyAsLong(result.getValue())));
                    });
            cursors = nextCursors.stream()
                    .filter(cursor -> cursor.getValue() != 0)
                    .toList();
        }
        return pages.stream();
    }
}
