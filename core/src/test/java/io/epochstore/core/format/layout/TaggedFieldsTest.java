package io.epochstore.core.format.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TaggedFieldsTest {
    @Test
    void presentFieldsAreDecodedAndAbsentOnesAreEmpty() {
        TaggedFields fields = TaggedFields.readFrom(encodeFields(1, 300), 1, 2, 300);

        assertThat(fields.readField(300, BinaryReader::readString)).contains("value-300");
        assertThat(fields.readField(1, BinaryReader::readString)).contains("value-1");
        assertThat(fields.readField(2, BinaryReader::readString)).isEmpty();
    }

    @Test
    void unknownTagIsIncompatibleRatherThanCorrupt() {
        assertThatThrownBy(() -> TaggedFields.readFrom(encodeFields(1, 7), 1))
                .isInstanceOf(IncompatibleStoreException.class)
                .hasMessageContainingAll("sample-key", "tag 7");
    }

    @Test
    void repeatedTagIsCorrupt() {
        assertThatThrownBy(() -> TaggedFields.readFrom(encodeFields(1, 1), 1))
                .isInstanceOf(CorruptObjectException.class);
    }

    @Test
    void valueWithTrailingBytesIsCorrupt() {
        TaggedFields fields = TaggedFields.readFrom(encodeFields(1), 1);

        assertThatThrownBy(() -> fields.readField(1, BinaryReader::readByte))
                .isInstanceOf(CorruptObjectException.class);
    }

    private static BinaryReader encodeFields(int... tags) {
        var writer = new BinaryWriter();
        for (int tag : tags) {
            TaggedFields.writeField(writer, tag, value -> value.writeString("value-" + tag));
        }
        return new BinaryReader("sample-key", writer.toByteArray());
    }
}
