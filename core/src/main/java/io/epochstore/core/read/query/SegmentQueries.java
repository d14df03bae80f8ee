package io.epochstore.core.read.query;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.read.range.SegmentReader;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OwnershipConfirmer;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Answers the read-only requests of {@link io.epochstore.core.api.SegmentStore}. Thread-safe; methods block.
 *
 * <p>A query takes its snapshot after the request arrived, so it sees all that this owner has acknowledged. Its answer,
 * a rejection included, waits for a confirmation that no successor could have acknowledged more by then.
 */
public final class SegmentQueries {
    private static final Comparator<String> UTF8_ORDER =
            Comparator.comparing(name -> name.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    private final EpochContext context;
    private final CommittedState state;
    private final OwnershipConfirmer confirmer;
    private final SegmentReaders readers;

    public SegmentQueries(
            EpochContext context, CommittedState state, OwnershipConfirmer confirmer, SegmentReaders readers) {
        this.context = context;
        this.state = state;
        this.confirmer = confirmer;
        this.readers = readers;
    }

    public SegmentInfo getSegmentInfo(long segmentId, NameScope scope) {
        return readLinearizably(
                snapshot -> snapshot.requireSegment(segmentId, scope).toInfo());
    }

    public SegmentInfo getSegmentInfo(String name, NameScope scope) {
        Rejections.checkName(name);
        Rejections.checkAccess(name, scope);
        return readLinearizably(snapshot -> {
            SegmentState segment = snapshot.loadSegmentsByName(List.of(name)).get(name);
            if (segment == null) {
                throw new ContainerException(ErrorCode.SEGMENT_NOT_FOUND, "segment '" + name + "' does not exist");
            }
            return segment.toInfo();
        });
    }

    public List<SegmentInfo> listSegments(String prefix, String afterName, int limit, NameScope scope) {
        Rejections.checkNamePart("prefix", prefix);
        Rejections.checkAccess(prefix, scope);
        Rejections.checkNamePart("afterName", afterName);
        Rejections.checkAtLeast("limit", limit, 1);
        Rejections.checkAtMost("limit", limit, Limits.MAX_PAGE_SIZE);
        return readLinearizably(snapshot -> listPage(snapshot, prefix, afterName, limit));
    }

    private static List<SegmentInfo> listPage(Snapshot snapshot, String prefix, String afterName, int limit) {
        Map<String, Optional<Long>> changes = snapshot.getNameChanges();
        changes.keySet().removeIf(name -> !name.startsWith(prefix) || UTF8_ORDER.compare(name, afterName) <= 0);
        int deletedCount = Collections.frequency(changes.values(), Optional.empty());
        Map<Long, SegmentState> segments = new LinkedHashMap<>();
        for (SegmentRow row : snapshot.tables().listSegments(prefix, afterName, limit + deletedCount)) {
            if (!changes.containsKey(row.name())) {
                segments.put(row.segmentId(), new SegmentState(row));
            }
        }
        // The blocks of a page may not fit in the cache, so only the rows that the log changes are loaded again.
        segments.putAll(snapshot.loadSegments(Stream.concat(
                        segments.keySet().stream()
                                .filter(id -> !snapshot.findSections(id).isEmpty()),
                        changes.values().stream().flatMap(Optional::stream))
                .toList()));
        return segments.values().stream()
                .sorted(Comparator.comparing(SegmentState::getName, UTF8_ORDER))
                .limit(limit)
                .map(SegmentState::toInfo)
                .toList();
    }

    public long findOffset(long segmentId, long timeMillis, NameScope scope) {
        return readLinearizably(snapshot -> {
            SegmentState segment = snapshot.requireSegment(segmentId, scope);
            long startOffset = segment.getStartOffset();
            long minCommitMillis = snapshot.tables().findMinCommitTimeMillis(timeMillis);
            return snapshot.tables()
                    .findOffsetByTime(segmentId, startOffset, minCommitMillis)
                    .orElseGet(() -> snapshot.findSections(segmentId).stream()
                            .filter(section -> section.chunk().getEffectiveCommitTimeMillis() >= minCommitMillis
                                    && section.operations().getEndOffset() > startOffset)
                            .mapToLong(section ->
                                    Math.max(startOffset, section.operations().startOffset()))
                            .findFirst()
                            .orElse(segment.getLength()));
        });
    }

    public RangeRead openRead(long segmentId, long offset, long maxLength, NameScope scope, String tenant) {
        Rejections.checkAtLeast("maxLength", maxLength, 0);
        return readLinearizably(
                snapshot -> {
                    SegmentState segment = snapshot.requireSegment(segmentId, scope);
                    Rejections.checkReadable(segment, offset);
                    long endOffset = offset + Math.min(maxLength, segment.getLength() - offset);
                    SegmentReader reader = readers.openReader(tenant, segmentId, offset, endOffset);
                    // The first fetch overlaps the ownership confirmation.
                    reader.prefetch();
                    return new SegmentRangeRead(context, readers, segment.toInfo(), endOffset, reader);
                },
                RangeRead::close);
    }

    private <T> T readLinearizably(Function<Snapshot, T> query) {
        return readLinearizably(query, _ -> {});
    }

    private <T> T readLinearizably(Function<Snapshot, T> query, Consumer<T> discardResult) {
        CompletableFuture<Void> confirmation = confirmer.confirmRead();
        T result;
        try {
            result = state.read(query);
        } catch (ContainerException rejection) {
            context.getScheduler().await(confirmation);
            throw rejection;
        }
        try {
            context.getScheduler().await(confirmation);
        } catch (CancellationException stopped) {
            discardResult.accept(result);
            throw stopped;
        }
        return result;
    }
}
