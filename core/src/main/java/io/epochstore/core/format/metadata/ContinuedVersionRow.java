package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.core.format.table.Row;

/**
 * States that the history of {@code firstEpoch} began with no chunk except its own and those that one version of its parent references.
 * A chunk that this version or an earlier one has dropped is therefore never referenced again, as within one history.
 */
public record ContinuedVersionRow(long firstEpoch, long epoch, long journalOffset) {
    /** Returns whether {@code version}, which must be of the parent history, is the continued one or precedes it. */
    public boolean isAtOrAfter(PinnedVersion version) {
        return version.epoch() < epoch || (version.epoch() == epoch && version.journalOffset() <= journalOffset);
    }

    Row encode() {
        return new Row(
                Table.CONTINUED_VERSIONS.encodeKey(firstEpoch),
                new BinaryWriter()
                        .writeVarLong(epoch)
                        .writeVarLong(journalOffset)
                        .toByteArray());
    }

    static ContinuedVersionRow decode(RowCodec codec, Row row) {
        return codec.decodeValue(row, value -> {
            var continued = new ContinuedVersionRow(
                    Table.decodeField(row.getKey(), 0), value.readVarLong(), value.readVarLong());
            var _ = TaggedFields.readFrom(value);
            return continued;
        });
    }
}
