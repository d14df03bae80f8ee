package io.epochstore.core.maintenance.gc;

import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.GarbageRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.write.checkpoint.DurableVersion;

/** The totals of the marks in the journal and the tables. {@code oldestMarkTimeMillis} is meaningless without chunks. {@code pinnedBytes} counts the marks that have moved under pins. */
public record GarbageBacklog(long chunkCount, long sizeBytes, long oldestMarkTimeMillis, long pinnedBytes) {
    static final GarbageBacklog EMPTY = new GarbageBacklog(0, 0, Long.MAX_VALUE, 0);

    /** Computes the totals from a constant number of rows. Blocks. */
    static GarbageBacklog measureBacklog(DurableVersion version) {
        MetadataView rows = version.metadata();
        long chunkCount = rows.getCounter(Counter.GARBAGE_CHUNKS);
        long sizeBytes = rows.getCounter(Counter.GARBAGE_BYTES);
        long oldestMillis =
                rows.scanGarbage().findFirst().map(GarbageRow::markTimeMillis).orElse(Long.MAX_VALUE);
        for (GarbageRange range : version.journal().garbage()) {
            chunkCount += range.count();
            sizeBytes += range.sizeBytes();
            oldestMillis = Math.min(oldestMillis, range.markTimeMillis());
        }
        return new GarbageBacklog(
                chunkCount,
                sizeBytes,
                oldestMillis,
                rows.scanPins().mapToLong(PinRow::retainedBytes).sum());
    }
}
