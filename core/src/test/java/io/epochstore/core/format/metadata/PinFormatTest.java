package io.epochstore.core.format.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.table.Row;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The stored rows of pins, as {@code docs/formats/tables.md} specifies them. */
class PinFormatTest {
    private static final int CONTAINER_ID = 7;
    private static final HexFormat HEX = HexFormat.of();
    private static final RowCodec CODEC = new RowCodec(CONTAINER_ID);
    private static final TableKey TABLE = new TableKey(CONTAINER_ID, 3, 4);

    @Test
    void pinOfAVersionHasItsGoldenBytes() {
        var version = new PinnedVersion(
                3, 9, List.of(new TableChunkDescriptor(TABLE, 1, 100, 20, new byte[] {1}, new byte[] {10})));
        var pin = new PinRow(5, PinRow.Holder.BACKUP, new PinSelector.Version(version), "r", 16, 17, 18, true, 19, 20);

        verifyRow(
                pin,
                pin.encode(),
                CODEC::decodePin,
                "14 0000000000000005",
                "01 03 03 09 01 060304 01 64 14 0101 010a 0172 0000000000000010 0000000000000011 12 01 13 14");
    }

    @Test
    void pinOfEarlierEpochsHasItsGoldenBytes() {
        PinRow pin = PinRow.of(5, PinRow.Holder.REPAIR, new PinSelector.EarlierEpochs(6), "", 16);

        verifyRow(
                pin,
                pin.encode(),
                CODEC::decodePin,
                "14 0000000000000005",
                "04 02 06 00 0000000000000010 0000000000000010 00 00 00 00");
    }

    @Test
    void pinnedKeyHasItsGoldenBytes() {
        var row = new PinnedKeyRow(5, TABLE, /* marked= */ true, 100, "r");

        verifyRow(row, row.encode(), CODEC::decodePinnedKey, "15 0000000000000005 060304", "060304 01 64 0172");
    }

    private static <T> void verifyRow(
            T expected, Row encoded, Function<Row, T> decode, String keyHex, String valueHex) {
        var golden = new Row(HEX.parseHex(keyHex.replace(" ", "")), HEX.parseHex(valueHex.replace(" ", "")));
        assertThat(encoded.getKey()).inHexadecimal().isEqualTo(golden.getKey());
        assertThat(encoded.getValue()).inHexadecimal().isEqualTo(golden.getValue());
        assertThat(decode.apply(golden)).isEqualTo(expected);
    }
}
