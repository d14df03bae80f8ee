package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.core.format.table.Row;
import java.util.Arrays;

/**
 * Keeps chunks from the collector: those that {@code selector} selects, and the {@link PinnedKeyRow}s of {@code pinId}.
 *
 * @param reason for operators; contains no segment name or content
 * @param renewTimeMillis the store's time at the creation or the latest renewal
 * @param timeoutMillis the time without a renewal after which an owner releases the pin, or 0 if it never does
 * @param released whether the pin has ended. The row remains until the collector has removed its keys
 * @param keyCount the number of listed keys
 * @param retainedBytes the size of the listed chunks that only pins keep
 */
public record PinRow(
        long pinId,
        Holder holder,
        PinSelector selector,
        String reason,
        long createTimeMillis,
        long renewTimeMillis,
        long timeoutMillis,
        boolean released,
        long keyCount,
        long retainedBytes) {
    /** The id of the pin that every container has. It has no stored row, and its keys are the {@link QuarantineRow}s. */
    public static final long QUARANTINE_ID = 0;

    /** The id of the pin with which a promoted cluster keeps the chunks of its repository's backups. */
    public static final long PROMOTION_ID = 1;

    /** The id of the pin that keeps nothing, and states that an imported copy may lack acknowledged operations. */
    public static final long UNPROVED_COPY_ID = 2;

    static final PinRow QUARANTINE = of(
            QUARANTINE_ID, Holder.QUARANTINE, new PinSelector.ListedKeys(), "objects that may prove or undo a loss", 0);

    /** The creator of a pin. The codes are part of the stored format. */
    public enum Holder {
        BACKUP(1),
        QUARANTINE(2),
        RESTORE(3),
        REPAIR(4);

        private final int code;

        Holder(int code) {
            this.code = code;
        }

        private static Holder readFrom(BinaryReader reader) {
            int code = reader.readByte();
            return Arrays.stream(values())
                    .filter(holder -> holder.code == code)
                    .findFirst()
                    .orElseThrow(() -> reader.newUnknownTag("pin holder", code));
        }
    }

    public PinRow {
        checkArgument(pinId >= 0, "pinId %s is negative", pinId);
    }

    /** Returns a pin that never expires. */
    public static PinRow of(long pinId, Holder holder, PinSelector selector, String reason, long timeMillis) {
        return new PinRow(pinId, holder, selector, reason, timeMillis, timeMillis, 0, false, 0, 0);
    }

    public PinRow withRenewal(long timeMillis, long newTimeoutMillis) {
        return new PinRow(
                pinId,
                holder,
                selector,
                reason,
                createTimeMillis,
                timeMillis,
                newTimeoutMillis,
                released,
                keyCount,
                retainedBytes);
    }

    PinRow withRelease() {
        return new PinRow(
                pinId,
                holder,
                selector,
                reason,
                createTimeMillis,
                renewTimeMillis,
                timeoutMillis,
                true,
                keyCount,
                retainedBytes);
    }

    PinRow addTotals(long addedKeyCount, long addedBytes) {
        return new PinRow(
                pinId,
                holder,
                selector,
                reason,
                createTimeMillis,
                renewTimeMillis,
                timeoutMillis,
                released,
                keyCount + addedKeyCount,
                retainedBytes + addedBytes);
    }

    /** A renewal in the future counts like one in the past, so that a clock step cannot make a pin permanent. */
    public boolean isExpired(long timeMillis) {
        return !released && timeoutMillis > 0 && Math.abs(timeMillis - renewTimeMillis) > timeoutMillis;
    }

    Row encode() {
        var value = new BinaryWriter().writeByte(holder.code);
        selector.writeTo(value);
        value.writeString(reason)
                .writeLong(createTimeMillis)
                .writeLong(renewTimeMillis)
                .writeVarLong(timeoutMillis)
                .writeBoolean(released)
                .writeVarLong(keyCount)
                .writeVarLong(retainedBytes);
        return new Row(Table.PINS.encodeKey(pinId), value.toByteArray());
    }

    static PinRow readFrom(byte[] rowKey, BinaryReader value, int containerId) {
        var pin = new PinRow(
                Table.decodeField(rowKey, 0),
                Holder.readFrom(value),
                PinSelector.readFrom(value, containerId),
                value.readString(),
                value.readLong(),
                value.readLong(),
                value.readVarLong(),
                value.readBoolean(),
                value.readVarLong(),
                value.readVarLong());
        TaggedFields.readFrom(value);
        return pin;
    }
}
