package io.epochstore.core.write.command;

import io.epochstore.core.state.segment.NodeRuleCache;
import java.util.Arrays;
import java.util.Comparator;

/** The segment, name, writer, attribute and event time rows on which the state machine works. Confined to the epoch's executor. */
final class CachedRows implements AutoCloseable {
    private static final Comparator<RowTable<?, ?>> LARGEST_FIRST =
            Comparator.comparingLong(table -> -table.getSizeBytes());

    /** Only a repeated creation finds its name cached. */
    private static final int MAX_NAME_COUNT = 1024;

    private static final int MAX_ATTRIBUTE_COUNT = 16_384;

    final SegmentRows segments;
    final NameRows names;
    final WriterRows writers;
    final AttributeCache attributes;
    final EventTimeRows eventTimes;
    final RuleCache rules;

    private final RowTable<?, ?>[] tables;
    private final RowCacheBudget.Share share;

    /** Takes ownership of {@code share}. */
    CachedRows(
            int containerId,
            int maxRowCount,
            long hashSeed,
            RowCacheBudget.Share share,
            NodeRuleCache.EpochRules epochRules) {
        rules = new RuleCache(epochRules);
        this.share = share;
        segments = new SegmentRows(containerId, maxRowCount, hashSeed);
        names = new NameRows(Math.min(maxRowCount, MAX_NAME_COUNT), hashSeed);
        writers = new WriterRows(maxRowCount, hashSeed);
        attributes = new AttributeCache(Math.min(maxRowCount, MAX_ATTRIBUTE_COUNT), hashSeed);
        eventTimes = new EventTimeRows(maxRowCount, hashSeed);
        tables = new RowTable<?, ?>[] {segments, names, writers, attributes, eventTimes};
    }

    boolean hasUnloadedRows() {
        return segments.hasUnloaded()
                || names.hasUnloaded()
                || writers.hasUnloaded()
                || attributes.hasUnloaded()
                || eventTimes.hasUnloaded();
    }

    /** Returns the load of the rows pinned since the previous call. */
    RowLoad planLoad() {
        return new RowLoad(
                segments.takeUnloaded(),
                names.takeUnloaded(),
                writers.takeUnloaded(),
                attributes.takeUnloaded(),
                eventTimes.takeUnloaded());
    }

    /** Takes the excess from the largest table first, so that short-lived writers do not displace their segments. */
    void evictRows(long committedCommandSerial) {
        attributes.removeCommittedDeletions(committedCommandSerial);
        rules.removeCommittedChanges(committedCommandSerial);
        long targetBytes = getSizeBytes() - share.updateSize(getSizeBytes());
        Arrays.sort(tables, LARGEST_FIRST);
        for (RowTable<?, ?> table : tables) {
            long otherTablesBytes = getSizeBytes() - table.getSizeBytes();
            table.evict(Math.max(0, targetBytes - otherTablesBytes), committedCommandSerial);
        }
        share.setSize(getSizeBytes());
    }

    @Override
    public void close() {
        share.close();
    }

    private long getSizeBytes() {
        return segments.getSizeBytes()
                + names.getSizeBytes()
                + writers.getSizeBytes()
                + attributes.getSizeBytes()
                + eventTimes.getSizeBytes();
    }
}
