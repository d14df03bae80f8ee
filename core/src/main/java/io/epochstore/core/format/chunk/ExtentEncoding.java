package io.epochstore.core.format.chunk;

/**
 * How an extent is stored: its <em>data</em>, which is a sequence of blocks, and then an <em>index</em> with one entry for each
 * block. Immutable.
 *
 * <p>A {@code length} is the extent's logical length. Positions count from the start of the extent's data.
 */
public sealed interface ExtentEncoding permits RawEncoding, ZstdEncoding {
    /** Returns the logical size of each block but the last. A block is the unit of verification and of damage. */
    int blockBytes();

    /** Returns the size of an entry of the index. */
    int getEntryBytes();

    /** Returns the stored size of all blocks. */
    int getDataBytes(int length);

    /** Returns a position at or before the start of a block. The block after the last starts at the end of the data. */
    int getMinBlockPosition(int length, int blockIndex);

    /** Like {@link #getMinBlockPosition}, but returns a position at or after the start. */
    int getMaxBlockPosition(int length, int blockIndex);

    /** Returns whether an extent of the positive {@code length} can have this encoding. */
    boolean isValidFor(int length);
}
