package io.epochstore.core.format.metadata;

import io.epochstore.core.format.table.Row;
import java.util.Iterator;

/**
 * The log positions whose checkpoints a table chunk covers. After the loss of journal records, these ranges show where the live
 * log starts, and a gap between them shows a lost chunk.
 *
 * <p>The end is {@link Counter#CHECKPOINT_END}. The start is in the key of a tombstone that precedes all rows, so the first
 * merge drops it. A merge's output thus starts at 0, which is right because a merge takes all earlier checkpoints.
 */
public record CheckpointRange(long startPosition, long endPosition) {
    private static final int START_CODE = 0;

    /** The limits on journal records and on the live log keep the log offsets of an epoch far below this. */
    private static final long POSITIONS_PER_EPOCH = 1L << 26;

    /** Returns a number that orders the log slots of one history. It has the low 37 bits of {@code epoch}. */
    public static long computePosition(long epoch, long logOffset) {
        return (epoch * POSITIONS_PER_EPOCH + logOffset) & Long.MAX_VALUE;
    }

    /** Returns the range of the chunk that has {@code rows}. It is empty for a chunk without the counter. */
    public static CheckpointRange findIn(Iterator<Row> rows, RowCodec codec) {
        long startPosition = 0;
        while (rows.hasNext()) {
            Row row = rows.next();
            if (Table.ofKey(row.getKey()) != Table.COUNTERS) {
                break;
            }
            long code = Table.decodeField(row.getKey(), 0);
            if (code == START_CODE) {
                startPosition = Table.decodeField(row.getKey(), 1);
            } else if (code == Counter.CHECKPOINT_END.getCode()) {
                return new CheckpointRange(startPosition, codec.decodeNumber(row));
            }
        }
        return new CheckpointRange(0, 0);
    }

    static byte[] encodeStartKey(long startPosition) {
        return Table.COUNTERS.encodeKey(START_CODE, startPosition);
    }
}
