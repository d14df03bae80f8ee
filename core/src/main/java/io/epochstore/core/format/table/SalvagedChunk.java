package io.epochstore.core.format.table;

import com.google.common.collect.Iterators;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.objectstore.ByteRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** The blocks of a table chunk that are intact or correctable, and the key ranges of the others. Immutable. */
public final class SalvagedChunk {
    /** The keys from {@code firstKey} to {@code lastKey}, both inclusive. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared, and the keys are never modified.
    public record KeyRange(byte[] firstKey, byte[] lastKey) {
        /** No table has the prefix 0xFF. */
        public static final KeyRange ALL = new KeyRange(new byte[0], new byte[] {(byte) 0xFF});

        public boolean contains(byte[] key) {
            return Row.KEY_ORDER.compare(firstKey, key) <= 0 && Row.KEY_ORDER.compare(key, lastKey) <= 0;
        }

        /** Returns whether a key that starts with {@code prefix} can be in this range. */
        public boolean overlapsPrefix(byte[] prefix) {
            return KeyBound.afterPrefix(prefix).isAfter(firstKey) && Row.KEY_ORDER.compare(prefix, lastKey) <= 0;
        }
    }

    private final List<Block> blocks = new ArrayList<>();
    private final List<KeyRange> lostRanges = new ArrayList<>();

    private final boolean isCorrected;

    private SalvagedChunk(BlockIndex index, byte[] bytes, byte[] lowerBound, boolean isCorrected) {
        this.isCorrected = isCorrected;
        byte[] firstKey = lowerBound;
        for (int number = 0; number < index.getBlockCount(); number++) {
            BlockIndex.Entry entry = index.getEntry(number);
            try {
                blocks.addAll(index.extractBlocks(
                        number, 1, Arrays.copyOfRange(bytes, entry.offset(), entry.getEndOffset())));
            } catch (CorruptObjectException corruptBlock) {
                lostRanges.add(new KeyRange(firstKey, entry.lastKey()));
            }
            // A key followed by a zero byte is its successor.
            firstKey = Arrays.copyOf(entry.lastKey(), entry.lastKey().length + 1);
        }
    }

    /**
     * Reads the whole chunk {@code key} with one GET. Blocks.
     *
     * @param lowerBound at most the chunk's first row key, which its index does not record
     * @throws CorruptObjectException if the chunk is absent or no copy of its index is intact
     */
    public static SalvagedChunk read(ContainerStore store, TableKey key, byte[] lowerBound) {
        byte[] bytes = store.objects()
                .readBytes(key.format(), ByteRange.all())
                .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "the journal lists this table chunk"));
        byte[] corrected = ChunkParity.correctChunk(store.clusterId(), key, bytes);
        BlockIndex index =
                ChunkParity.findFooter(store.clusterId(), key, corrected).index();
        return new SalvagedChunk(index, corrected, lowerBound, !Arrays.equals(bytes, corrected));
    }

    /** Returns whether the stored object is damaged in a way that may have lost no row. */
    public boolean isCorrected() {
        return isCorrected;
    }

    public List<KeyRange> getLostRanges() {
        return List.copyOf(lostRanges);
    }

    /** Returns the verified rows and tombstones in key order. */
    public Iterator<Row> iterateRows() {
        return Iterators.concat(Iterators.transform(blocks.iterator(), block -> block.iterateRows()));
    }
}
