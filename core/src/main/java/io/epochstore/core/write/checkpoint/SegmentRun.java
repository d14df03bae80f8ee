package io.epochstore.core.write.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.runtime.RadixSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Consecutive bytes of one segment, as the sections of log chunks that hold them. Immutable once it is returned. */
final class SegmentRun implements DirectChunkPolicy.Run {
    private final SegmentOffset start;
    private final List<SegmentOperations> sections = new ArrayList<>(4);
    private int length;

    private SegmentRun(SegmentOperations first) {
        this.start = new SegmentOffset(first.segmentId(), first.startOffset());
        addSection(first);
    }

    /**
     * Returns the bytes that the consecutive chunks {@code log} add to each segment, in order of segment id and offset. A
     * segment has several runs if {@code getSections} omits some of its bytes.
     */
    static List<SegmentRun> groupBySegment(
            List<LogHeader> log, Function<LogHeader, List<SegmentOperations>> getSections) {
        List<SegmentOperations> sections = new ArrayList<>();
        log.forEach(header -> sections.addAll(getSections.apply(header)));
        long[] segmentIds = new long[sections.size()];
        Arrays.setAll(segmentIds, index -> sections.get(index).segmentId());
        List<SegmentRun> runs = new ArrayList<>();
        SegmentRun run = null;
        for (int index : RadixSort.sortIndexes(segmentIds)) {
            SegmentOperations section = sections.get(index);
            if (section.payloadLength() == 0) {
                continue;
            }
            if (run == null
                    || section.segmentId() != run.getSegmentId()
                    || section.startOffset() > run.start.offset() + run.length) {
                run = new SegmentRun(section);
                runs.add(run);
            } else {
                run.addSection(section);
            }
        }
        return runs;
    }

    SegmentOffset getStart() {
        return start;
    }

    List<SegmentOperations> getSections() {
        return sections;
    }

    @Override
    public long getSegmentId() {
        return start.segmentId();
    }

    @Override
    public int getLength() {
        return length;
    }

    /** Returns the time between the first and the last commit. */
    long getTimeSpanMillis() {
        return sections.getLast().header().commitTimeMillis()
                - sections.getFirst().header().commitTimeMillis();
    }

    /** Divides the run between sections into parts of similar length, which exceed {@code targetBytes} by less than a section. */
    List<SegmentRun> splitEvenly(int targetBytes) {
        int partCount = Math.ceilDiv(length, targetBytes);
        if (partCount == 1) {
            return List.of(this);
        }
        List<SegmentRun> parts = new ArrayList<>();
        long previousPartIndex = -1;
        for (SegmentOperations section : sections) {
            long midpoint = section.startOffset() - start.offset() + section.payloadLength() / 2;
            long partIndex = midpoint * partCount / length;
            if (partIndex == previousPartIndex) {
                parts.getLast().addSection(section);
            } else {
                parts.add(new SegmentRun(section));
            }
            previousPartIndex = partIndex;
        }
        return parts;
    }

    TimeIndex createTimeIndex() {
        List<TimeIndex.Sample> samples = new ArrayList<>(sections.size());
        for (SegmentOperations section : sections) {
            samples.add(new TimeIndex.Sample(
                    section.getEndOffset(), section.header().commitTimeMillis()));
        }
        return new TimeIndex(samples);
    }

    private void addSection(SegmentOperations section) {
        long endOffset = start.offset() + length;
        checkState(section.startOffset() == endOffset, "%s does not start at offset %s", section, endOffset);
        sections.add(section);
        length += section.payloadLength();
    }
}
