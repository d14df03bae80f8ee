package io.epochstore.cli.client;

import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.RecoverableSegment;
import io.epochstore.core.api.NameScope;
import java.util.List;
import java.util.stream.Collectors;

/** Chooses among the recoverable segments that have had one name, without omitting bytes that the user may expect. */
final class RecoverySources {
    private static final List<String> KAFKA_PREFIXES = List.of("kafka/", NameScope.INTERNAL_PREFIX);

    private RecoverySources() {}

    /**
     * Returns the source for the name of {@code segments}, which are in the order of their removals.
     *
     * @param selectedById whether the user has named each of them
     * @throws CommandFailedException if the user must choose
     */
    static RecoverableSegment chooseSource(List<RecoverableSegment> segments, boolean selectedById) {
        List<RecoverableSegment> candidates = selectedById ? segments : listCandidates(segments);
        if (candidates.size() == 1) {
            return candidates.getFirst();
        }
        throw new CommandFailedException(
                ExitCodes.CONFLICT,
                "%s '%s'; choose one with --id: %s"
                        .formatted(
                                candidates.isEmpty()
                                        ? "only unfinished copies have had the name"
                                        : "several recoverable segments have had the name",
                                segments.getFirst().name(),
                                (candidates.isEmpty() ? segments : candidates)
                                        .stream()
                                                .map(segment -> "%s (offsets %s to %s)"
                                                        .formatted(
                                                                segment.segmentId(),
                                                                segment.startOffset(),
                                                                segment.length()))
                                                .collect(Collectors.joining(", "))));
    }

    /** Omits unfinished copies, segments whose bytes another has, and all empty ones but the last. */
    private static List<RecoverableSegment> listCandidates(List<RecoverableSegment> segments) {
        List<RecoverableSegment> finished =
                segments.stream().filter(segment -> !segment.importOpen()).toList();
        // The partitions, groups and catalog of Kafka refer to each other, and agree only in their last state.
        if (!finished.isEmpty()
                && KAFKA_PREFIXES.stream().anyMatch(finished.getLast().name()::startsWith)) {
            return List.of(finished.getLast());
        }
        List<RecoverableSegment> withOwnBytes = finished.stream()
                .filter(segment -> segment.length() > segment.startOffset()
                        && finished.stream().noneMatch(other -> other.isCompleteCopyOf(segment)))
                .toList();
        return withOwnBytes.isEmpty() && !finished.isEmpty() ? List.of(finished.getLast()) : withOwnBytes;
    }
}
