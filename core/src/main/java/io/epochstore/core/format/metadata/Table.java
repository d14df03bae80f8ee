package io.epochstore.core.format.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.core.format.table.KeyBound;
import io.epochstore.core.format.table.UserTextRange;
import java.util.List;

/** The tables that share the tree, and their key encoding. The prefixes are part of the stored format. */
public enum Table {
    // Frequently rewritten tables are adjacent, so that merging them rewrites few chunks of extents.
    COUNTERS(1),
    AUDIT_STATE(2),
    SEGMENT_NAMES(UserTextRange.PREFIX),
    SEGMENTS(4),
    SEGMENT_PROGRESS(5),
    PENDING_MARKS(6),
    WRITERS(7),
    PACKS(8),
    GARBAGE(9),
    EXTENTS(10),
    /** An index of the extents that reference a log chunk, by that chunk. */
    DAMAGED_EXTENTS(11),
    QUARANTINE(12),
    HISTORIES(18),
    /** The length of each segment whose id a history has renewed, by that history's first epoch. */
    FORK_LENGTHS(19),
    /** The version of its parent that a repair's history continues, by that history's first epoch. */
    CONTINUED_VERSIONS(45),
    RETENTION_QUEUE(14),

    /** An index of the retention queue by segment, without the entries that are due immediately. */
    RETENTION_TIMES(15),
    ATTRIBUTES(UserTextRange.ATTRIBUTE_PREFIX),
    /** An index of the attributes that expire, by expiry offset. It may list one that has since been replaced or deleted. */
    ATTRIBUTE_EXPIRIES(UserTextRange.ATTRIBUTE_EXPIRY_PREFIX),
    /** See {@link PendingDeletions}. */
    PENDING_DELETIONS(UserTextRange.PENDING_DELETION_PREFIX),
    /** The segments that may have a row in {@link #PENDING_DELETIONS}. Readers of the others do not cross its tombstones. */
    PENDING_DELETION_SEGMENTS(51),
    /** Keyed by a number, because a key can become a bound in a permanent epoch record, where a name could not be erased. */
    RULES(35),
    /** An index of the segments that have a grace period, with the earliest time at which their first one ends. */
    GRACE_PERIODS(36),
    /** See {@link PrefixWatches}. */
    PREFIX_WATCHES(46),
    PINS(20),
    PINNED_KEYS(21),
    LOST_AND_FOUND(22),
    KNOWN_DAMAGE(25),
    /** One row, which lists the packs that have {@link InlineExtents}. */
    INLINE_PACKS(29);

    private static final List<Table> ALL = List.of(values());

    private final byte prefix;

    Table(int prefix) {
        this.prefix = (byte) prefix;
    }

    /** Returns the table of the row key {@code key}. */
    public static Table ofKey(byte[] key) {
        for (Table table : ALL) {
            if (table.prefix == key[0]) {
                return table;
            }
        }
        throw new IncompatibleStoreException("a row has the unknown table prefix " + key[0]);
    }

    byte getPrefix() {
        return prefix;
    }

    /** Returns the key, or key prefix, with the given big-endian {@code fields}. */
    public byte[] encodeKey(long... fields) {
        byte[] key = new byte[1 + fields.length * Long.BYTES];
        key[0] = prefix;
        for (int index = 0; index < fields.length; index++) {
            BinaryWriter.setLong(key, 1 + index * Long.BYTES, fields[index]);
        }
        return key;
    }

    public byte[] encodeKey(String text) {
        return Bytes.concat(encodeKey(), text.getBytes(UTF_8));
    }

    /** Returns the position after all keys of this table that start with {@code fields}. */
    KeyBound getEnd(long... fields) {
        return KeyBound.afterPrefix(encodeKey(fields));
    }

    static String decodeText(byte[] key) {
        return new String(key, 1, key.length - 1, UTF_8);
    }

    public static long decodeField(byte[] key, int fieldIndex) {
        return BinaryReader.getLong(key, 1 + fieldIndex * Long.BYTES);
    }
}
