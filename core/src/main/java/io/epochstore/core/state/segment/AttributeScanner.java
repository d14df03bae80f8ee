package io.epochstore.core.state.segment;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.log.AttributeChanges;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Scans the attributes of one container's segments, in the tables and the live log. Thread-safe; methods block.
 *
 * <p>A replay of the log searches each section of the segment. It can still take milliseconds if it crosses expired puts, and tasks share their threads in arrival order. Scans therefore replay one at a
 * time, their tenants in turn, so that the tasks of commits do not queue behind thousands of them.
 */
public final class AttributeScanner {
    private static final int MAX_ROW_BYTES = Limits.MAX_ATTRIBUTE_VALUE_BYTES + 64;

    private final Scheduler scheduler;
    private final AttributeGapCache gaps = new AttributeGapCache();
    private final MemoryBudget replayPermit = MemoryBudget.createStandalone(1);

    public AttributeScanner(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /**
     * Returns the {@code limit} unexpired attributes of {@code range} that have the highest indexes. It replays the log over one
     * page of stored rows at a time, so that it holds no more than a page while it waits.
     */
    public List<Attribute> scanDescending(Snapshot snapshot, SegmentState segment, AttributeRange range, int limit) {
        List<Attribute> results = new ArrayList<>();
        long lastIndex = range.lastIndex();
        // The log deletes the stored rows between this index and lastIndex.
        long storedLastIndex = lastIndex;
        for (int pageSize = limit; ; pageSize = Math.min(4 * pageSize, Limits.MAX_ATTRIBUTE_PAGE_SIZE)) {
            List<Attribute> stored = readStoredPage(
                    snapshot,
                    segment,
                    new AttributeRange(range.namespace(), range.firstIndex(), storedLastIndex),
                    pageSize);
            long firstIndex = stored.size() < pageSize
                    ? range.firstIndex()
                    : stored.getLast().key().index();
            var page = new Page(
                    segment, new AttributeRange(range.namespace(), firstIndex, lastIndex), limit - results.size());
            replayLog(snapshot, segment.getId(), page);
            stored.forEach(page::addPut);
            results.addAll(page.attributes.descendingMap().values());
            if (results.size() == limit || firstIndex == range.firstIndex()) {
                return results;
            }
            lastIndex = firstIndex - 1;
            Range<Long> deleted = page.absentIndexes.rangeContaining(lastIndex);
            storedLastIndex = deleted == null ? lastIndex : Math.max(range.firstIndex(), deleted.lowerEndpoint());
        }
    }

    private List<Attribute> readStoredPage(
            Snapshot snapshot, SegmentState segment, AttributeRange range, int pageSize) {
        return snapshot.tables()
                .runBoundedQuery(
                        (long) pageSize * MAX_ROW_BYTES,
                        tables -> gaps.removeGaps(snapshot.tables(), segment, range).stream()
                                .flatMap(part -> tables.getAttributes()
                                        .scanUnexpired(
                                                segment.getId(),
                                                part,
                                                segment.getStartOffset(),
                                                gap -> gaps.addGap(snapshot.tables(), segment, gap)))
                                .limit(pageSize)
                                .toList());
    }

    private void replayLog(Snapshot snapshot, long segmentId, Page page) {
        String tenant = RequestTag.getCurrent().tenant();
        replayPermit.acquireBlocking(tenant, 1, scheduler);
        try {
            for (Snapshot.Section section : snapshot.findSections(segmentId).reversed()) {
                page.addChanges(section.operations().getAttributeChanges());
            }
        } finally {
            replayPermit.release(tenant, 1);
        }
    }

    /** Keeps the highest attributes of a range. It receives the changes newest first, so the first one of an index decides. */
    private static final class Page {
        final NavigableMap<Long, Attribute> attributes = new TreeMap<>();
        final RangeSet<Long> absentIndexes = TreeRangeSet.create();
        private final SegmentState segment;
        private final int limit;
        /** The part of the range that can still enter the page. */
        private AttributeRange range;

        Page(SegmentState segment, AttributeRange range, int limit) {
            this.segment = segment;
            this.range = range;
            this.limit = limit;
        }

        /** Visits only the changes that can affect the page. */
        void addChanges(AttributeChanges changes) {
            AttributeKey topKey = new AttributeKey(range.namespace(), range.lastIndex());
            for (Attribute put : changes.getPutsFrom(topKey)) {
                if (!range.contains(put.key())) {
                    break;
                }
                addPut(put);
            }
            for (AttributeRange deleted : changes.getDeletionsFrom(topKey)) {
                if (deleted.namespace() != range.namespace() || deleted.lastIndex() < range.firstIndex()) {
                    break;
                }
                absentIndexes.add(Range.closed(deleted.firstIndex(), deleted.lastIndex()));
            }
        }

        void addPut(Attribute attribute) {
            long index = attribute.key().index();
            if (!range.contains(attribute.key()) || attributes.containsKey(index) || absentIndexes.contains(index)) {
                return;
            }
            if (attribute.isExpired(segment.getStartOffset())) {
                absentIndexes.add(Range.singleton(index));
                return;
            }
            attributes.put(index, attribute);
            if (attributes.size() > limit) {
                attributes.pollFirstEntry();
            }
            if (attributes.size() == limit) {
                range = new AttributeRange(range.namespace(), attributes.firstKey(), range.lastIndex());
            }
        }
    }
}
