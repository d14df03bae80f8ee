package io.epochstore.core.format.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.objectstore.BucketLayout;
import java.util.Arrays;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayoutFormatTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    @Provide
    Arbitrary<ChunkKey> generateKeys() {
        Arbitrary<Long> numbers = Arbitraries.longs().greaterOrEqual(0);
        return Combinators.combine(
                        Arbitraries.integers().between(0, Format.MAX_CONTAINERS - 1), numbers, numbers, numbers)
                .flatAs((id, epoch, offset, serial) -> Arbitraries.<ChunkKey>of(
                        new EpochKey(id, epoch),
                        new JournalKey(id, epoch, offset),
                        new LogKey(id, epoch, offset),
                        new PackKey(id, epoch, offset),
                        new TableKey(id, epoch, offset),
                        new LogKey(id, epoch, offset, id % BucketLayout.MAX_BUCKETS),
                        new PackKey(id, epoch, offset, 0),
                        new SegmentChunkKey(id, epoch, serial / 3, offset, serial, id % BucketLayout.MAX_BUCKETS),
                        new SegmentChunkKey(id, epoch, serial / 3, offset, serial)));
    }

    @Property
    void keysRoundTrip(@ForAll("generateKeys") ChunkKey key) {
        assertThat(ChunkKey.parse(key.format())).contains(key);
        var writer = new BinaryWriter(0);
        key.writeTo(writer);
        var reader = new BinaryReader("test", writer.toByteArray());
        assertThat(ChunkKey.readFrom(reader, key.containerId())).isEqualTo(key);
        reader.expectEnd();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "cluster",
                "c1/E01/log/O1",
                "c1/E1/log/O-1",
                "c1/E1/log/O1\n",
                "c65536/epoch/E1",
                "c1/E1/seal/O1",
                "c1/epoch/E1.b0",
                "c1/E1/log/O1.b01",
                "c1/E1/log/O1.b4096",
                "c1/E1/log/O1.b",
                "c1/E9223372036854775808/log/O1"
            })
    void nonCanonicalKeyIsNotParsed(String text) {
        assertThat(ChunkKey.parse(text)).isEmpty();
    }

    @Property
    void envelopeDetectsEveryBitFlipAndTruncation(
            @ForAll("generateKeys") ChunkKey key, @ForAll byte[] body, @ForAll @IntRange int position) {
        byte[] bytes = Envelope.encode(CLUSTER_ID, key, body);
        assertThat(Envelope.decode(CLUSTER_ID, key, bytes).readRawBytes(body.length))
                .isEqualTo(body);
        assertCorrupt(key, Arrays.copyOf(bytes, position % bytes.length));
        bytes[position / Byte.SIZE % bytes.length] ^= (byte) (1 << (position % Byte.SIZE));
        assertCorrupt(key, bytes);
    }

    @Test
    void envelopeOfAnotherKeyClusterOrKindIsRejected() {
        var key = new LogKey(1, 2, 3);
        assertCorrupt(key, Envelope.encode(CLUSTER_ID, key.withOffset(4), new byte[0]));
        assertCorrupt(key, Envelope.encode(new UUID(3, 4), key, new byte[0]));
        assertCorrupt(key, Envelope.encodeSeal(CLUSTER_ID, key));
    }

    @Test
    void lengthBeyondTheInputIsRejectedBeforeAllocation() {
        byte[] bytes = new BinaryWriter().writeVarInt(Integer.MAX_VALUE).toByteArray();
        assertThatThrownBy(() -> new BinaryReader("test", bytes).readBytes())
                .isInstanceOf(CorruptObjectException.class);
        assertThatThrownBy(() -> new BinaryReader("test", bytes).readList(BinaryReader::readByte))
                .isInstanceOf(CorruptObjectException.class);
    }

    private static void assertCorrupt(ChunkKey key, byte[] bytes) {
        assertThatThrownBy(() -> Envelope.decode(CLUSTER_ID, key, bytes))
                .isInstanceOf(CorruptObjectException.class)
                .hasMessageContaining(key.format());
    }
}
