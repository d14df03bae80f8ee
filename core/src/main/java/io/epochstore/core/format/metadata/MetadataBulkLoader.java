package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** Writes the tables of a container that has none, from sorted rows, in memory that does not depend on the extent count. */
public final class MetadataBulkLoader {
    private MetadataBulkLoader() {}

    /**
     * Uploads the table chunks and returns them, for the caller to publish in the journal. Blocks.
     *
     * @param extents ordered by segment id, then by offset
     * @param nextSerial the value of {@link Counter#NEXT_SERIAL}
     * @param keys supplies an unused key for each table chunk
     */
    public static List<TableChunkDescriptor> loadTables(
            TableStore store,
            List<SegmentRow> segments,
            Iterator<ExtentRow> extents,
            long nextSerial,
            Supplier<TableKey> keys) {
        List<Row> leadingRows = new ArrayList<>();
        leadingRows.add(RowCodec.encodeNumber(Table.COUNTERS.encodeKey(Counter.NEXT_SERIAL.getCode()), nextSerial));
        for (SegmentRow segment : segments) {
            checkArgument(!segment.isDeleted(), "segment %s is deleted", segment.segmentId());
            leadingRows.add(RowCodec.encodeNumber(Table.SEGMENT_NAMES.encodeKey(segment.name()), segment.segmentId()));
            leadingRows.add(RowCodec.encodeSegment(segment));
        }
        leadingRows.sort(Comparator.comparing(Row::getKey, Arrays::compareUnsigned));
        return store.bulkLoad(
                Iterators.concat(leadingRows.iterator(), Iterators.transform(extents, RowCodec::encodeExtent)), keys);
    }
}
