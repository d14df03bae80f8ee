package io.epochstore.client;

import io.epochstore.client.route.OwnerCalls;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ExportAttributesRequest;
import io.epochstore.protocol.v1.ExportAttributesResponse;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Finds the segments that have a {@link CopyOrigin} with a selected name, or that may have had such a name. Its methods block. */
record CopySearch(EpochstoreClient client, OwnerCalls calls, Predicate<String> isSelected) {
    private static final int MAX_PENDING_SEGMENTS = 64;

    /** A repair gives such a name to a segment whose own is lost. */
    private static final String SUBSTITUTE_PREFIX = "lost+found/";

    private record Candidate(long segmentId, String name, long length) {}

    /** Returns the sorted names of the existing and recoverable copies, unless those are selected too. */
    List<String> findCopyNames() {
        List<Candidate> candidates = listCandidates();
        // An export reads only the tables, and only its first page follows a checkpoint.
        Map<Integer, Candidate> byContainerId = new LinkedHashMap<>();
        candidates.forEach(
                candidate -> byContainerId.put(Routing.getContainerOfSegment(candidate.segmentId()), candidate));
        exportPages(List.copyOf(byContainerId.values()), UnaryOperator.identity(), (candidate, page) -> {});
        SortedSet<String> names = new TreeSet<>();
        exportPages(candidates, request -> request.setPrevious(CopyOrigin.PRECEDING_KEY), (candidate, page) -> {
            if (page.getAttributesList().stream()
                    .flatMap(attribute -> CopyOrigin.parseAttribute(attribute).stream())
                    .anyMatch(origin -> isSelected.test(origin.sourceName()))) {
                names.add(candidate.name());
            }
        });
        return List.copyOf(names);
    }

    /** Returns the sorted substitute names of the existing and recoverable segments in {@code containerIds}, unless those are selected. */
    List<String> findSubstituteNames(Set<Integer> containerIds) {
        Map<Long, String> namesById = new HashMap<>();
        client.listSegments(SUBSTITUTE_PREFIX).forEach(segment -> namesById.put(segment.segmentId(), segment.name()));
        client.getRemovals()
                .listRecoverable(SegmentSelector.ofPrefix(SUBSTITUTE_PREFIX))
                .forEach(segment -> namesById.put(segment.segmentId(), segment.name()));
        namesById.keySet().removeIf(segmentId -> !containerIds.contains(Routing.getContainerOfSegment(segmentId)));
        return namesById.values().stream().filter(isSelected.negate()).sorted().toList();
    }

    /** The end of an import sets a retention policy, so a segment that still has the policy of its creation is no finished copy. */
    private List<Candidate> listCandidates() {
        Map<Long, Candidate> candidates = new LinkedHashMap<>();
        // In this order, a segment that is deleted meanwhile is in one of the results.
        client.listSegments("")
                .filter(segment ->
                        segment.importOpen() || segment.retentionVersion() > SegmentImport.FIRST_RETENTION_VERSION)
                .forEach(segment -> candidates.put(
                        segment.segmentId(), new Candidate(segment.segmentId(), segment.name(), segment.length())));
        client.getRemovals().listRecoverable(SegmentSelector.ofPrefix("")).stream()
                .filter(segment -> segment.importOpen() || segment.copyToken() != 0)
                .forEach(segment -> candidates.put(
                        segment.segmentId(), new Candidate(segment.segmentId(), segment.name(), segment.length())));
        return candidates.values().stream()
                .filter(candidate -> !isSelected.test(candidate.name()))
                .toList();
    }

    /** Passes one page of attributes to {@code onPage} for each of {@code candidates} that is still stored. */
    private void exportPages(
            List<Candidate> candidates,
            UnaryOperator<ExportAttributesRequest.Builder> selectPage,
            BiConsumer<Candidate, ExportAttributesResponse> onPage) {
        calls.runPipelined(
                candidates,
                MAX_PENDING_SEGMENTS,
                candidate -> {
                    ExportAttributesRequest.Builder request = selectPage.apply(ExportAttributesRequest.newBuilder()
                            .setSegmentId(candidate.segmentId())
                            .setEndOffset(candidate.length()));
                    CompletableFuture<ExportAttributesResponse> response = sendRequest(request);
                    Runnable collectPage = () -> {
                        try {
                            onPage.accept(candidate, awaitPage(request, response));
                        } catch (RequestRefusedException refusal) {
                            if (refusal.getReason() != ErrorReason.SEGMENT_NOT_FOUND) {
                                throw refusal;
                            }
                        }
                    };
                    return response.handle((unusedValue, unusedFailure) -> collectPage);
                },
                Runnable::run);
    }

    /** Repeats the request if retention has passed the listed length. */
    private ExportAttributesResponse awaitPage(
            ExportAttributesRequest.Builder request, CompletableFuture<ExportAttributesResponse> response) {
        try {
            return calls.awaitResult(response);
        } catch (RequestRefusedException refusal) {
            if (refusal.getReason() != ErrorReason.OFFSET_TRUNCATED) {
                throw refusal;
            }
            long length = calls.awaitResult(client.getSegmentInfo(request.getSegmentId()))
                    .length();
            return calls.awaitResult(sendRequest(request.setEndOffset(length)));
        }
    }

    private CompletableFuture<ExportAttributesResponse> sendRequest(ExportAttributesRequest.Builder request) {
        return calls.sendRequest(
                Routing.getContainerOfSegment(request.getSegmentId()),
                SegmentRecovery.EXPORT_ATTRIBUTES,
                request.build());
    }
}
