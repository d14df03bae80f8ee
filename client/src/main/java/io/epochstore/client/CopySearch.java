package io.epochstore.client;

import io.epochstore.client.route.OwnerCalls;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ExportAttributesRequest;
import io.epochstore.protocol.v1.ExportAttributesResponse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Finds the segments that have a {@link CopyOrigin} with a selected name, or may have had one. Its methods block. */
record CopySearch(EpochstoreClient client, OwnerCalls calls, Predicate<String> isSelected) {
    private static final int MAX_PENDING_SEGMENTS = 64;

    /** The name that a repair gives to a segment whose own is lost. */
    private static final Pattern SUBSTITUTE_NAME = Pattern.compile("lost\\+found/[0-9]+-[0-9]+");

    private record Candidate(long segmentId, String name, long length) {}

    /**
     * The sorted names of existing and recoverable segments that are not selected.
     *
     * @param unidentifiedNames the segments whose name or origin a repair has lost
     */
    record Result(NavigableSet<String> copyNames, NavigableSet<String> unidentifiedNames) {}

    Result findCopies() {
        var result = new Result(new TreeSet<>(), new TreeSet<>());
        List<Candidate> candidates = listCandidates();
        candidates.stream()
                .map(Candidate::name)
                .filter(CopySearch::isSubstituteName)
                .forEach(result.unidentifiedNames()::add);
        // An export reads only the tables, and only its first page follows a checkpoint.
        Map<Integer, Candidate> byContainerId = new LinkedHashMap<>();
        candidates.forEach(
                candidate -> byContainerId.put(Routing.getContainerOfSegment(candidate.segmentId()), candidate));
        exportPages(List.copyOf(byContainerId.values()), UnaryOperator.identity(), (candidate, page) -> {});
        exportPages(
                candidates,
                request -> request.setPrevious(CopyOrigin.PRECEDING_KEY),
                (candidate, page) -> page.getAttributesList().stream()
                        .flatMap(attribute -> CopyOrigin.parseAttribute(attribute).stream())
                        .forEach(origin -> {
                            if (origin.isLost()) {
                                result.unidentifiedNames().add(candidate.name());
                            } else if (isSelected.test(origin.sourceName())) {
                                result.copyNames().add(candidate.name());
                            }
                        }));
        return result;
    }

    private static boolean isSubstituteName(String name) {
        return SUBSTITUTE_NAME.matcher(name).matches();
    }

    /** The end of an import sets a retention policy, so a segment that still has the policy of its creation is no finished copy. */
    private List<Candidate> listCandidates() {
        Map<Long, Candidate> candidates = new LinkedHashMap<>();
        // In this order, a segment that is deleted meanwhile is in one of the results.
        client.listSegments("")
                .filter(segment -> segment.importOpen()
                        || segment.retentionVersion() > SegmentImport.FIRST_RETENTION_VERSION
                        || isSubstituteName(segment.name()))
                .forEach(segment -> candidates.put(
                        segment.segmentId(), new Candidate(segment.segmentId(), segment.name(), segment.length())));
        client.getRemovals().listRecoverable(SegmentSelector.ofPrefix("")).stream()
                .filter(segment -> segment.importOpen() || segment.copyToken() != 0 || isSubstituteName(segment.name()))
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
