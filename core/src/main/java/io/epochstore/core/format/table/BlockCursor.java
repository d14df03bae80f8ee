package io.epochstore.core.format.table;

import io.epochstore.core.format.layout.BinaryReader;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A position in a {@link Block}. It reuses its key's array, so the rows that it passes allocate nothing. Not thread-safe. */
final class BlockCursor {
    private static final byte[] EMPTY_KEY = new byte[0];

    /** The most rows that a lookup passes before it searches the restart points, which costs about twice as much. */
    private static final int MAX_LINEAR_ROWS = 8;

    private final Block block;
    private final BinaryReader reader;

    // The current row. Its value ends at the reader's position.
    private boolean hasRow;
    private byte[] key = EMPTY_KEY;
    private int valueTag;

    /** The key of the latest {@link #findRow}. No row lies between it and the current one. */
    private byte @Nullable [] lookupKey;

    BlockCursor(Block block) {
        this.block = block;
        reader = block.openRows();
    }

    Block getBlock() {
        return block;
    }

    boolean hasRow() {
        return hasRow;
    }

    /** Returns the current key, whose array the next move may overwrite. */
    byte[] peekKey() {
        return key;
    }

    /** Returns a copy of the current row or tombstone. */
    Row copyRow() {
        return new Row(key.clone(), copyValue());
    }

    /** Moves to the first row after {@code start}, if there is one. */
    void seek(KeyBound start) {
        lookupKey = null;
        // Ends at the last restart point before start, or at the first one.
        int low = 0;
        for (int high = block.getRestartCount() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            moveToRestart(middle);
            if (start.isAfter(key)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        moveToRestart(low);
        while (hasRow && start.isAfter(key)) {
            advance();
        }
    }

    /** Returns the row or tombstone with {@code target}. A key shortly after that of the previous call needs no search. */
    Optional<Row> findRow(byte[] target) {
        if (lookupKey == null || Row.compareKeys(target, lookupKey) < 0 || !tryAdvanceTo(target)) {
            seek(KeyBound.before(target));
        }
        lookupKey = target;
        return hasRow && Arrays.equals(key, target) ? Optional.of(new Row(target, copyValue())) : Optional.empty();
    }

    void advance() {
        hasRow = reader.hasRemaining();
        if (hasRow) {
            int sharedLength = reader.readVarInt();
            if (sharedLength > key.length) {
                throw reader.newCorruption(
                        "row shares %d bytes with a key of %d bytes".formatted(sharedLength, key.length));
            }
            readRow(sharedLength);
        }
    }

    private boolean tryAdvanceTo(byte[] target) {
        for (int rowCount = 0; hasRow && Row.compareKeys(key, target) < 0; rowCount++) {
            if (rowCount == MAX_LINEAR_ROWS) {
                return false;
            }
            advance();
        }
        return true;
    }

    private void moveToRestart(int restart) {
        reader.setPosition(block.getRestartOffset(restart));
        if (reader.readVarInt() != 0) {
            throw reader.newCorruption("restart point " + restart + " has a shared prefix");
        }
        hasRow = true;
        readRow(0);
    }

    private void readRow(int sharedLength) {
        int suffixLength = reader.readVarInt();
        reader.skipBytes(suffixLength);
        if (key.length != sharedLength + suffixLength) {
            key = Arrays.copyOf(key, sharedLength + suffixLength);
        }
        System.arraycopy(block.getBytes(), reader.getPosition() - suffixLength, key, sharedLength, suffixLength);
        valueTag = reader.readVarInt();
        reader.skipBytes(Math.max(0, valueTag - 1));
    }

    private byte @Nullable [] copyValue() {
        int endOffset = reader.getPosition();
        return valueTag == 0 ? null : Arrays.copyOfRange(block.getBytes(), endOffset - (valueTag - 1), endOffset);
    }
}
