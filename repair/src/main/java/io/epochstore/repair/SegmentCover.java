package io.epochstore.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.primitives.Longs;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.tools.inspect.StoredRange;
import io.epochstore.repair.ByteSource.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses extents that cover one segment from its start offset to its length, without overlap. Each references a source,
 * references a copy, or records a loss. Makes no request; not thread-safe.
 */
final class SegmentCover {
    static final int TARGET_COPY_BYTES = 8 << 20;

    /** Receives the decisions. */
    interface Output {
        /** Schedules a copy of the consecutive {@code parts}, and returns its key. */
        SegmentChunkKey scheduleCopy(long segmentId, List<ByteSource> parts);

        /** Takes the next extent. {@code newLoss} is true if it is lost and no earlier repair has reported that. */
        void addExtent(ExtentRow extent, boolean newLoss);

        /** Notes that the next extent references {@code key}, although no exact row does. */
        void addInexactReference(ChunkKey key);

        /** Counts bytes that replace a loss which an earlier repair has reported. */
        void countRecoveredBytes(long byteCount);
    }

    private final SegmentDraft segment;
    private final Output output;
    private final ChunkKey defaultLossCause;
    private final long timeMillis;
    private final long copiedLength;

    /** The sources that end above {@code offset}, by start offset. */
    private List<ByteSource> sources = List.of();

    /** Derived from {@code sources} when an extent needs it. */
    private @Nullable NavigableMap<Long, Long> timesByEndOffset;

    /** The offsets at which a row or a log header shows the end of an append. Derived with {@code timesByEndOffset}. */
    private Set<Long> appendEnds = Set.of();

    /** The ends of the sources that have neither. Derived with {@code timesByEndOffset}. */
    private Set<Long> undescribedEnds = Set.of();

    private final List<ByteSource> pendingCopy = new ArrayList<>();
    private OptionalLong nextRowTimeMillis = OptionalLong.empty();
    private long offset;
    private long lastTimeMillis;

    /** Creates a cover that attributes to {@code defaultLossCause} each loss that no source explains. See {@link SurvivingRows#findCopiedLength}. */
    SegmentCover(SegmentDraft segment, Output output, ChunkKey defaultLossCause, long timeMillis, long copiedLength) {
        this.copiedLength = copiedLength;
        this.segment = segment;
        this.output = output;
        this.defaultLossCause = segment.findLossCause().orElse(defaultLossCause);
        this.timeMillis = timeMillis;
        this.offset = segment.getStoredStartOffset();
    }

    /** Covers as much as no later page can affect. {@code added} are the sources of {@code page}. */
    void addPage(SourcePages.Page page, List<ByteSource> added) {
        nextRowTimeMillis = page.nextRowTimeMillis();
        mergeSources(added);
        long limitOffset = Math.min(page.endOffset(), segment.getLength());
        for (ByteSource source : sources) {
            if (source.endOffset() > page.endOffset()) {
                limitOffset = Math.min(limitOffset, source.startOffset());
            }
        }
        coverUpTo(limitOffset);
        segment.raiseLastCommitTime(lastTimeMillis);
        sources = sources.stream().filter(source -> source.endOffset() > offset).toList();
        timesByEndOffset = null;
    }

    /** A footer repeats what a row says, without its commit times. */
    private void mergeSources(List<ByteSource> added) {
        Map<List<?>, ByteSource> distinct = new LinkedHashMap<>();
        for (ByteSource source : Iterables.concat(sources, added)) {
            distinct.merge(
                    List.of(source.range(), source.startOffset(), source.isReadable()),
                    source,
                    (first, second) -> first.timeIndex().isPresent() ? first : second);
        }
        sources = distinct.values().stream()
                .sorted(Comparator.comparingLong(ByteSource::startOffset))
                .toList();
    }

    private void coverUpTo(long limitOffset) {
        PeekingIterator<ByteSource> upcoming = Iterators.peekingIterator(sources.iterator());
        Set<StoredRange> duplicated = findDuplicatedRanges();
        List<ByteSource> active = new ArrayList<>();
        while (offset < limitOffset) {
            while (upcoming.hasNext() && requireNonNull(upcoming.peek()).startOffset() <= offset) {
                active.add(upcoming.next());
            }
            active.removeIf(source -> source.endOffset() <= offset);
            long nextOffset = upcoming.hasNext()
                    ? Math.min(limitOffset, requireNonNull(upcoming.peek()).startOffset())
                    : limitOffset;
            long startOffset = offset;
            ByteSource best =
                    active.stream().min(Comparator.comparing(ByteSource::role)).orElse(null);
            if (best == null) {
                addLoss(nextOffset, defaultLossCause, /* newLoss= */ true);
            } else if (!best.isReadable()) {
                addLoss(Math.min(nextOffset, best.endOffset()), best.getKey(), best.role() == Role.DAMAGED);
            } else if (canReference(best, duplicated)
                    && best.range() instanceof StoredRange.Checkpointed(ChunkExtent extent)) {
                addReference(best, extent);
            } else {
                addCopy(best.slice(offset, Longs.min(nextOffset, best.endOffset(), offset + TARGET_COPY_BYTES)));
            }
            if (best != null && best.isReadable() && active.stream().anyMatch(source -> source.role() == Role.LOST)) {
                output.countRecoveredBytes(offset - startOffset);
            }
        }
        finishCopy();
    }

    /**
     * Of two unmarked sources of the same bytes, a lost object may have marked either, and a paused owner may delete that
     * one at any time. Neither may be referenced.
     */
    private Set<StoredRange> findDuplicatedRanges() {
        Set<StoredRange> duplicated = new HashSet<>();
        ByteSource furthest = null;
        for (ByteSource source : sources) {
            if (!source.isLive()) {
                continue;
            }
            if (furthest != null && source.startOffset() < furthest.endOffset()) {
                duplicated.add(source.range());
                duplicated.add(furthest.range());
            }
            if (furthest == null || source.endOffset() > furthest.endOffset()) {
                furthest = source;
            }
        }
        return duplicated;
    }

    private boolean canReference(ByteSource source, Set<StoredRange> duplicated) {
        return (source.startOffset() == offset || offset == segment.getStoredStartOffset())
                && (source.role() == Role.REFERENCED
                        || (source.role() == Role.UNMARKED && !duplicated.contains(source.range())));
    }

    private void addReference(ByteSource source, ChunkExtent extent) {
        finishCopy();
        if (source.role() != Role.REFERENCED) {
            output.addInexactReference(extent.chunk());
        }
        TimeIndex times = source.timeIndex()
                .filter(stored -> stored.samples().getFirst().timeMillis() >= lastTimeMillis)
                .orElseGet(() -> estimateTimes(extent.startOffset(), extent.getEndOffset()));
        emitExtent(ExtentRow.of(extent, times), /* newLoss= */ false);
    }

    private void addCopy(ByteSource part) {
        pendingCopy.add(part);
        offset = part.endOffset();
        // Retention truncates at the end of an extent, so a copy ends only where its source does, between two appends.
        if (offset == part.range().getEndOffset()
                && offset - pendingCopy.getFirst().startOffset() >= TARGET_COPY_BYTES) {
            finishCopy();
        }
    }

    private void finishCopy() {
        if (!pendingCopy.isEmpty()) {
            SegmentChunkKey key = output.scheduleCopy(segment.getId(), List.copyOf(pendingCopy));
            pendingCopy.clear();
            ChunkExtent extent = ChunkExtent.ofSegmentChunk(key, Math.toIntExact(offset - key.startOffset()));
            emitExtent(ExtentRow.of(extent, estimateTimes(key.startOffset(), offset)), /* newLoss= */ false);
        }
    }

    private void addLoss(long endOffset, ChunkKey cause, boolean newLoss) {
        finishCopy();
        int length = (int) Math.min(endOffset - offset, ChunkExtent.MAX_END_POSITION);
        emitExtent(
                ExtentRow.ofLostRange(segment.getId(), offset, length, cause, estimateTimes(offset, offset + length)),
                newLoss);
    }

    private void emitExtent(ExtentRow extent, boolean newLoss) {
        output.addExtent(extent, newLoss);
        offset = extent.getEndOffset();
        lastTimeMillis = extent.getLastCommitTimeMillis();
    }

    /** An unknown time becomes the next known one, so retention removes nothing early and a lookup skips nothing. */
    private TimeIndex estimateTimes(long startOffset, long endOffset) {
        if (timesByEndOffset == null) {
            timesByEndOffset = sources.stream()
                    .flatMap(source -> source.timeIndex().stream())
                    .flatMap(index -> index.samples().stream())
                    .collect(Collectors.toMap(
                            TimeIndex.Sample::endOffset, TimeIndex.Sample::timeMillis, Math::min, TreeMap::new));
            // The appends in the log of an import are not those of its original.
            appendEnds = sources.stream()
                    .filter(source ->
                            source.startOffset() >= copiedLength || !(source.range() instanceof StoredRange.Logged))
                    .flatMap(source -> source.timeIndex().stream())
                    .flatMap(index -> index.listAppendEnds().stream())
                    .map(TimeIndex.Sample::endOffset)
                    .collect(Collectors.toSet());
            undescribedEnds = sources.stream()
                    .filter(source -> source.timeIndex().isEmpty())
                    .map(source -> source.range().getEndOffset())
                    .collect(Collectors.toSet());
        }
        SortedMap<Long, Long> times = new TreeMap<>(timesByEndOffset.subMap(startOffset + 1, endOffset));
        times.keySet().retainAll(appendEnds);
        Map.Entry<Long, Long> next = timesByEndOffset.ceilingEntry(endOffset);
        times.put(
                endOffset,
                next != null
                        ? next.getValue()
                        : nextRowTimeMillis.orElseGet(() -> segment.getMaxCommitTimeMillis(endOffset, timeMillis)));
        List<TimeIndex.Sample> samples = new ArrayList<>();
        long minTimeMillis = lastTimeMillis;
        for (Map.Entry<Long, Long> time : times.entrySet()) {
            minTimeMillis = Math.max(minTimeMillis, time.getValue());
            samples.add(new TimeIndex.Sample(time.getKey(), minTimeMillis));
        }
        return new TimeIndex(samples, !isAppendEnd(endOffset));
    }

    /** A lost range can end at any checksum block. A chunk ends with an append, unless an import has split that. */
    private boolean isAppendEnd(long endOffset) {
        return appendEnds.contains(endOffset)
                || (endOffset >= copiedLength
                        && (endOffset == segment.getLength() || undescribedEnds.contains(endOffset)));
    }
}
