package io.epochstore.core.format.layout;

import com.google.common.primitives.Ints;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields that follow the positional fields of a record, by which the format grows without a second decoder.
 * Each is a varint tag, a varint length and the value. Tags ascend, and never change their meaning.
 */
public final class TaggedFields {
    private static final TaggedFields NONE = new TaggedFields(new int[0], new BinaryReader[0]);

    private final int[] knownTags;

    /** Indexed like {@code knownTags}. */
    private final @Nullable BinaryReader[] values;

    private TaggedFields(int[] knownTags, @Nullable BinaryReader[] values) {
        this.knownTags = knownTags;
        this.values = values;
    }

    /** Appends one field, whose {@code tag} must exceed that of the previous one. */
    public static void writeField(BinaryWriter writer, int tag, Consumer<BinaryWriter> writeValue) {
        writer.writeVarInt(tag).writeWithLength(writeValue);
    }

    /**
     * Consumes the rest of {@code reader}.
     *
     * @throws IncompatibleStoreException if a tag is not among {@code knownTags}
     */
    public static TaggedFields readFrom(BinaryReader reader, int... knownTags) {
        if (!reader.hasRemaining()) {
            return NONE;
        }
        var values = new BinaryReader[knownTags.length];
        int previousTag = -1;
        while (reader.hasRemaining()) {
            int tag = reader.readVarInt();
            if (tag <= previousTag) {
                throw reader.newCorruption("field tag " + tag + " follows tag " + previousTag);
            }
            BinaryReader value = reader.readSlice(reader.readVarInt());
            int index = Ints.indexOf(knownTags, tag);
            if (index < 0) {
                throw reader.newUnknownTag("field", tag);
            }
            values[index] = value;
            previousTag = tag;
        }
        return new TaggedFields(knownTags, values);
    }

    /** Decodes the field {@code tag}, at most once. {@code readValue} must consume the whole value. */
    public <T> Optional<T> readField(int tag, Function<BinaryReader, T> readValue) {
        int index = Ints.indexOf(knownTags, tag);
        BinaryReader reader = index < 0 ? null : values[index];
        if (reader == null) {
            return Optional.empty();
        }
        T value = readValue.apply(reader);
        reader.expectEnd();
        return Optional.ofNullable(value);
    }
}
