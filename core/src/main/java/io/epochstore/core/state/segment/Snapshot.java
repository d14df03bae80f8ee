package io.epochstore.core.state.segment;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Ordering;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Streams;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.core.format.metadata.SegmentRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The container's state at one committed log position. Immutable and thread-safe; lookups block on table reads.
 *
 * <p>A lookup reads a row from the tables and replays the headers over it. Takeover therefore replays nothing, and
 * queries, cache loads and checkpoints all derive rows in this one way.
 *
 * @param log the committed chunks that directly follow the checkpoint of {@code tables}, oldest first
 */
public record Snapshot(MetadataView tables, List<LiveChunk> log) {
    private static final int SCAN_PAGE_SIZE = 1024;

    public Snapshot {
        log = List.copyOf(log);
    }

    /** The container-wide values that the log advances. */
    public record Counters(long nextSerial, long lastCommitTimeMillis) {}

    /** One segment's part of a live log chunk. */
    public record Section(LiveChunk chunk, SegmentOperations operations) {}

    /** Returns the sections of a segment, oldest first. */
    public List<Section> findSections(long segmentId) {
        List<Section> sections = new ArrayList<>();
        for (LiveChunk chunk : log) {
            chunk.getHeader().findSegment(segmentId).ifPresent(found -> sections.add(new Section(chunk, found)));
        }
        return sections;
    }

    /** Returns the segment, or throws {@code SEGMENT_NOT_FOUND}. */
    public SegmentState requireSegment(long segmentId, NameScope scope) {
        SegmentState segment = requireSegment(segmentId);
        segment.checkAccess(scope);
        return segment;
    }

    public SegmentState requireSegment(long segmentId) {
        return Rejections.requireSegment(
                segmentId, loadSegments(List.of(segmentId)).get(segmentId));
    }

    /** Returns those of the segments that have a row, deleted ones included. */
    public Map<Long, SegmentState> loadSegments(List<Long> segmentIds) {
        Map<Long, SegmentState> segments = loadStoredSegments(segmentIds);
        forEachSection(
                segmentIds.stream().mapToLong(Long::longValue).distinct().toArray(),
                section -> replaySegment(section, segments));
        return segments;
    }

    /** Visits the sections of {@code segmentIds} in log order, which keeps one header at a time in the processor's cache. */
    private void forEachSection(long[] segmentIds, Consumer<SegmentOperations> action) {
        for (LiveChunk chunk : log) {
            LogHeader header = chunk.getHeader();
            for (long segmentId : segmentIds) {
                header.findSegment(segmentId).ifPresent(action);
            }
        }
    }

    /** Scans all segments in the order of their ids, deleted ones included. */
    public Stream<SegmentRow> scanSegments() {
        return scanSegments(0);
    }

    /** Like {@link #scanSegments()}, from {@code firstSegmentId} on. It holds one page of the segments that the log changes. */
    public Stream<SegmentRow> scanSegments(long firstSegmentId) {
        Comparator<SegmentRow> idOrder = Comparator.comparingLong(SegmentRow::segmentId);
        Iterator<SegmentRow> changed = Iterators.concat(Iterators.transform(
                Iterators.partition(iterateChangedIds(firstSegmentId), SCAN_PAGE_SIZE),
                segmentIds -> loadSegments(segmentIds).values().stream()
                        .map(SegmentState::toRow)
                        .sorted(idOrder)
                        .iterator()));
        PeekingIterator<Long> changedIds = Iterators.peekingIterator(iterateChangedIds(firstSegmentId));
        Iterator<SegmentRow> unchanged =
                Iterators.filter(tables.scanSegments(firstSegmentId).iterator(), row -> {
                    while (changedIds.hasNext() && requireNonNull(changedIds.peek()) < row.segmentId()) {
                        changedIds.next();
                    }
                    return !changedIds.hasNext() || requireNonNull(changedIds.peek()) != row.segmentId();
                });
        return Streams.stream(Iterators.mergeSorted(List.of(unchanged, changed), idOrder));
    }

    /** Returns the distinct ids of the segments in the log from {@code firstSegmentId} on, in ascending order. */
    private Iterator<Long> iterateChangedIds(long firstSegmentId) {
        Iterator<Long> segmentIds = Iterators.mergeSorted(
                log.stream()
                        .map(chunk -> Iterators.transform(
                                chunk.getHeader()
                                        .sliceSegments(firstSegmentId, Long.MAX_VALUE)
                                        .iterator(),
                                SegmentOperations::segmentId))
                        .toList(),
                Comparator.naturalOrder());
        var previousId = new AtomicLong(-1);
        return Iterators.filter(segmentIds, segmentId -> previousId.getAndSet(segmentId) != segmentId);
    }

    Map<Long, SegmentState> loadStoredSegments(List<Long> segmentIds) {
        Map<Long, SegmentState> segments = new LinkedHashMap<>();
        tables.forEachSegment(
                Ordering.natural().isOrdered(segmentIds)
                        ? segmentIds
                        : Ordering.natural().sortedCopy(segmentIds),
                row -> segments.put(row.segmentId(), new SegmentState(row)));
        return segments;
    }

    static void replaySegment(SegmentOperations section, Map<Long, SegmentState> segments) {
        List<LogOperation> controls = section.getControlOperations();
        if (!controls.isEmpty() && controls.getFirst() instanceof LogOperation.CreateSegment create) {
            segments.put(section.segmentId(), new SegmentState(create));
        }
        SegmentState segment = segments.get(section.segmentId());
        checkState(
                segment != null,
                "%s changes the unknown segment %s",
                section.header().key(),
                section.segmentId());
        segment.replay(section);
    }

    /** Returns the existing segments that have one of the distinct {@code names}. */
    public Map<String, SegmentState> loadSegmentsByName(List<String> names) {
        Map<String, SegmentState> segments = new LinkedHashMap<>();
        if (!names.isEmpty()) {
            List<Optional<Long>> storedIds = tables.getSegmentIds(names);
            Map<String, Optional<Long>> changes = getNameChanges(Set.copyOf(names)::contains);
            List<Long> segmentIds = new ArrayList<>();
            for (int index = 0; index < names.size(); index++) {
                changes.getOrDefault(names.get(index), storedIds.get(index)).ifPresent(segmentIds::add);
            }
            loadSegments(segmentIds).values().forEach(segment -> segments.put(segment.getName(), segment));
        }
        return segments;
    }

    /** Returns the final segment id of each selected name that the log changes; empty if the name ends up free. */
    public Map<String, Optional<Long>> getNameChanges(Predicate<String> isSelected) {
        Map<String, Optional<Long>> changes = new LinkedHashMap<>();
        for (LiveChunk chunk : log) {
            for (LogOperation operation : chunk.getHeader().getNameChanges()) {
                if (operation instanceof LogOperation.DeleteSegment delete && isSelected.test(delete.name())) {
                    changes.put(delete.name(), Optional.empty());
                } else if (operation instanceof LogOperation.CreateSegment create && isSelected.test(create.name())) {
                    changes.put(create.name(), Optional.of(create.segmentId()));
                }
            }
        }
        return changes;
    }

    public boolean isDeletedInLog(long segmentId) {
        return findSections(segmentId).stream()
                .flatMap(section -> section.operations().getControlOperations().stream())
                .anyMatch(LogOperation.DeleteSegment.class::isInstance);
    }

    /** Returns those of the writers that exist. */
    public Map<WriterKey, WriterState> loadWriters(List<WriterKey> keys) {
        Map<WriterKey, WriterState> writers = new LinkedHashMap<>();
        keys.forEach(key -> writers.put(key, new WriterState()));
        forEachSection(keys.stream().mapToLong(WriterKey::segmentId).distinct().toArray(), section -> {
            for (LogOperation operation : section.decodeOperations()) {
                if (operation instanceof LogOperation.WriterOperation change
                        && writers.containsKey(change.getWriterKey())) {
                    requireNonNull(writers.get(change.getWriterKey())).replay(change);
                }
            }
        });
        tables.forEachWriter(
                writers.keySet(), (key, row) -> row.ifPresent(requireNonNull(writers.get(key))::mergeStoredRow));
        writers.values().removeIf(writer -> writer.getGeneration() == 0);
        return writers;
    }

    public RuleSet loadRules() {
        return applyRuleChanges(
                tables.loadRules(),
                log.stream()
                        .flatMap(chunk -> chunk.getHeader().getRuleChanges().stream())
                        .toList());
    }

    /** Returns the version of {@link #loadRules} without reading the rules. */
    public long loadRulesVersion() {
        return log.reversed().stream()
                .flatMap(chunk -> chunk.getHeader().getRuleChanges().reversed().stream())
                .map(LogOperation.ChangeRule::version)
                .findFirst()
                .orElseGet(() -> Math.max(RuleSet.FIRST_VERSION, tables.getCounter(Counter.RULES_VERSION)));
    }

    /** Returns {@code base} after {@code changes}, which are in commit order. */
    public static RuleSet applyRuleChanges(RuleSet base, List<LogOperation.ChangeRule> changes) {
        if (changes.isEmpty()) {
            return base;
        }
        Map<Long, SegmentRule> rules = base.getRulesById();
        changes.forEach(
                change -> rules.compute(change.ruleId(), (_, _) -> change.rule().orElse(null)));
        return new RuleSet(changes.getLast().version(), rules);
    }

    /** Returns whether an unreleased repair may have lost a hold. A restore copies the counter, but not the pin. */
    public boolean mayLackHold() {
        return tables.getCounter(Counter.RULES_UNPROVED) != 0
                && tables.scanPins().anyMatch(pin -> pin.holder() == PinRow.Holder.REPAIR && !pin.released());
    }

    public Counters loadCounters() {
        long nextSerial = Math.max(1, tables.getCounter(Counter.NEXT_SERIAL));
        long lastCommitTimeMillis = tables.getCounter(Counter.LAST_COMMIT_TIME);
        for (LiveChunk chunk : log) {
            LogHeader header = chunk.getHeader();
            lastCommitTimeMillis = header.commitTimeMillis();
            if (!header.segments().isEmpty()) {
                nextSerial = Math.max(nextSerial, header.segments().getLast().segmentId() / Format.MAX_CONTAINERS + 1);
            }
            for (LogOperation operation : header.getControlOperations()) {
                if (operation instanceof LogOperation.OpenWriter open) {
                    nextSerial = Math.max(nextSerial, open.generation() + 1);
                } else if (operation instanceof LogOperation.ImportWriter imported) {
                    nextSerial = Math.max(nextSerial, imported.generation() + 1);
                }
            }
        }
        return new Counters(nextSerial, lastCommitTimeMillis);
    }
}
