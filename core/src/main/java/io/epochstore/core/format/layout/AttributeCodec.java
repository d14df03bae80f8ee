package io.epochstore.core.format.layout;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeValue;

/** The encoding of an attribute without its key, which the log and the tables share. */
public final class AttributeCodec {
    private static final long NO_EXPIRY = 0;

    private AttributeCodec() {}

    public static BinaryWriter writeValue(Attribute attribute, BinaryWriter writer) {
        long expiryOffset = attribute.expiryOffset();
        return writer.writeVarLong(expiryOffset == Attribute.NEVER_EXPIRES ? NO_EXPIRY : expiryOffset)
                .writeBytes(attribute.value().toByteArray());
    }

    public static Attribute readValue(AttributeKey key, BinaryReader reader) {
        long expiryOffset = reader.readVarLong();
        return new Attribute(
                key,
                AttributeValue.wrap(reader.readBytes()),
                expiryOffset == NO_EXPIRY ? Attribute.NEVER_EXPIRES : expiryOffset);
    }
}
