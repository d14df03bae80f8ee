package io.epochstore.core.api;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The bytes of an attribute. Immutable. */
public final class AttributeValue {
    private static final int DIGEST_BYTES = 32;

    private final byte[] bytes;

    private AttributeValue(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Takes ownership of {@code bytes}. */
    public static AttributeValue wrap(byte[] bytes) {
        return new AttributeValue(bytes);
    }

    /** Returns the big-endian encoding of {@code numbers}. */
    public static AttributeValue ofLongs(long... numbers) {
        ByteBuffer buffer = ByteBuffer.allocate(numbers.length * Long.BYTES);
        buffer.asLongBuffer().put(numbers);
        return new AttributeValue(buffer.array());
    }

    /** Returns element {@code index} of a value from {@link #ofLongs}. */
    public long getLong(int index) {
        return ByteBuffer.wrap(bytes).getLong(index * Long.BYTES);
    }

    /** Returns at most 32 bytes that are equal only for equal values: a shorter value itself, or else its SHA-256 digest. */
    public AttributeValue computeFingerprint() {
        return bytes.length < DIGEST_BYTES
                ? this
                : new AttributeValue(Hashing.sha256().hashBytes(bytes).asBytes());
    }

    public int getSizeBytes() {
        return bytes.length;
    }

    public byte[] toByteArray() {
        return bytes.clone();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AttributeValue value && Arrays.equals(bytes, value.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
