package io.epochstore.core.format.layout;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The optional fields that follow the positional fields of a record, by which the format grows without a second decoder.
 * Each is a varint tag, a varint length and the value. Tags ascend, and never change their meaning.
 */
public final class TaggedFields {
    private static final TaggedFields NONE = new TaggedFields(Map.of());

    private final Map<Integer, BinaryReader> values;

    private TaggedFields(Map<Integer, BinaryReader> values) {
        this.values = values;
    }

    /** Appends one field, whose {@code tag} must exceed that of the previous one. */
    public static void writeField(BinaryWriter writer, int tag, Consumer<BinaryWriter> writeValue) {
        var value = new BinaryWriter();
        writeValue.accept(value);
        writer.writeVarInt(tag).writeBytes(value.toByteArray());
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
        Map<Integer, BinaryReader> values = new HashMap<>();
        int previousTag = -1;
        while (reader.hasRemaining()) {
            int tag = reader.readVarInt();
            reader.check(tag > previousTag, "field tag %s follows tag %s", tag, previousTag);
            values.put(tag, reader.readSlice(reader.readVarInt()));
            if (!Ints.contains(knownTags, tag)) {
                throw reader.newUnknownTag("field", tag);
            }
            previousTag = tag;
        }
        return new TaggedFields(values);
    }

    /** Decodes the field {@code tag}, at most once. {@code readValue} must consume the whole value. */
    public <T> Optional<T> readField(int tag, Function<BinaryReader, T> readValue) {
        return Optional.ofNullable(values.get(tag)).map(reader -> {
            T value = readValue.apply(reader);
            reader.expectEnd();
            return value;
        });
    }
}
