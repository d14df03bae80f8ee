package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.RuleCodec;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.table.Row;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row of any table, for display.
 *
 * @param key the fields of the key: a segment name, or numbers
 * @param value a typed row, a number or opaque bytes; null for a tombstone
 */
public record DecodedRow(
        String table, List<?> key, @Nullable Object value) {
    /** Decodes {@code row}, which was read from the table chunk {@code source}. */
    public static DecodedRow decode(TableKey source, Row row) {
        byte[] key = row.getKey();
        Table table = Arrays.stream(Table.values())
                .filter(candidate -> key.length > 0 && candidate.encodeKey()[0] == key[0])
                .findFirst()
                .orElseThrow(() -> new CorruptObjectException(
                        source, "row " + HexFormat.of().formatHex(key) + " belongs to no table"));
        return new DecodedRow(
                table.name(),
                decodeKey(table, key),
                row.isTombstone() ? null : decodeValue(new RowCodec(source.containerId()), table, row));
    }

    private static List<?> decodeKey(Table table, byte[] key) {
        return table == Table.SEGMENT_NAMES || table == Table.QUARANTINE || table == Table.KNOWN_DAMAGE
                ? List.of(Table.decodeText(key))
                : IntStream.range(0, (key.length - 1) / Long.BYTES)
                        .mapToObj(index -> Table.decodeField(key, index))
                        .toList();
    }

    private static Object decodeValue(RowCodec codec, Table table, Row row) {
        return switch (table) {
            case COUNTERS, SEGMENT_NAMES, RETENTION_TIMES, GRACE_PERIODS -> codec.decodeNumber(row);
            case AUDIT_STATE, ATTRIBUTE_EXPIRIES, PENDING_DELETION_SEGMENTS, PENDING_MARKS, RETENTION_QUEUE ->
                row.getValue();
            case SEGMENTS -> codec.decodeSegment(row);
            case HISTORIES -> HistoryRow.decode(codec, row);
            case FORK_LENGTHS -> ForkRow.decode(codec, row);
            case CONTINUED_VERSIONS -> ContinuedVersionRow.decode(codec, row);
            case SEGMENT_PROGRESS -> codec.decodeProgress(row);
            case WRITERS -> codec.decodeWriter(row);
            case ATTRIBUTES -> AttributeTables.decodeAttribute(codec, row);
            case PENDING_DELETIONS ->
                PendingDeletions.decodeDeletion(codec, row).range();
            case PACKS -> codec.decodePack(row);
            case INLINE_PACKS -> InlineExtents.decodePackList(codec, row);
            case GARBAGE -> codec.decodeGarbage(row);
            case QUARANTINE -> codec.decodeQuarantine(row);
            case RULES -> codec.decodeValue(row, RuleCodec::readRule);
            case PREFIX_WATCHES -> PrefixWatches.CollectedIds.decode(codec, row);
            case PINS -> codec.decodePin(row);
            case PINNED_KEYS -> codec.decodePinnedKey(row);
            case KNOWN_DAMAGE -> KnownDamageRow.decode(codec, row);
            case LOST_AND_FOUND -> codec.decodeLostAndFound(row);
            case EXTENTS -> codec.decodeExtent(row);
            case DAMAGED_EXTENTS -> codec.decodeDamagedExtent(row);
        };
    }
}
