package io.epochstore.core.layout;

import com.google.errorprone.annotations.FormatMethod;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/**
 * Decodes what {@link BinaryWriter} wrote. Not thread-safe.
 *
 * <p>Malformed input throws a {@link CorruptObjectException} that names the object. No length in the input can cause an
 * allocation beyond the input's own size.
 */
public final class BinaryReader {
    private final String key;
    private final ByteBuffer buffer;

    /** Reads {@code bytes}, which come from the object {@code key}, without copying them. */
    public BinaryReader(String key, byte[] bytes) {
        this(key, bytes, 0, bytes.length);
    }

    public BinaryReader(String key, byte[] bytes, int offset, int length) {
        this.key = key;
        this.buffer = ByteBuffer.wrap(bytes, offset, length);
    }

    /** Verifies a range that ends with {@link BinaryWriter#writeChecksum}, and returns a reader of the bytes before the checksum. */
    public static BinaryReader verifyChecksum(String key, byte[] bytes, int offset, int length) {
        if (length < Integer.BYTES || offset < 0 || length > bytes.length - offset) {
            throw new CorruptObjectException(
                    key,
                    "checksummed range of %d bytes at %d is invalid in %d bytes"
                            .formatted(length, offset, bytes.length));
        }
        int contentLength = length - Integer.BYTES;
        int stored = ByteBuffer.wrap(bytes).getInt(offset + contentLength);
        int computed = Checksums.computeCrc32c(bytes, offset, contentLength);
        if (stored != computed) {
            throw new CorruptObjectException(key, "stored CRC32C is %08x, computed %08x".formatted(stored, computed));
        }
        return new BinaryReader(key, bytes, offset, contentLength);
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        return Byte.toUnsignedInt(requireRemaining(1).get());
    }

    public boolean readBoolean() {
        int value = readByte();
        check(value <= 1, "invalid boolean %s", value);
        return value == 1;
    }

    public int readInt() {
        return requireRemaining(Integer.BYTES).getInt();
    }

    public long readLong() {
        return requireRemaining(Long.BYTES).getLong();
    }

    /** Reads a varint; the result is never negative. */
    public int readVarInt() {
        long value = readVarLong();
        if (value > Integer.MAX_VALUE) {
            throw newCorruption("varint " + value + " exceeds 31 bits");
        }
        return (int) value;
    }

    /** Reads a varint; the result is never negative. */
    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
            int group = readByte();
            value |= (long) (group & 0x7f) << shift;
            if (group < 0x80) {
                return value;
            }
        }
        throw newCorruption("varint exceeds 63 bits");
    }

    public UUID readUuid() {
        return new UUID(readLong(), readLong());
    }

    public byte[] readRawBytes(int length) {
        requireRemaining(length);
        byte[] bytes = new byte[length];
        buffer.get(bytes);
        return bytes;
    }

    public byte[] readBytes() {
        return readRawBytes(readVarInt());
    }

    public String readString() {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(readBytes()))
                    .toString();
        } catch (CharacterCodingException exception) {
            throw newCorruption("string is not UTF-8: " + exception.getMessage());
        }
    }

    /** Reads an unmodifiable list. */
    public <T> List<T> readList(Function<BinaryReader, T> readElement) {
        int count = readVarInt();
        requireRemaining(count);
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(readElement.apply(this));
        }
        return List.copyOf(elements);
    }

    public void skipBytes(int length) {
        requireRemaining(length).position(buffer.position() + length);
    }

    /** Returns the array index of the next byte. */
    public int getPosition() {
        return buffer.position();
    }

    public int getRemaining() {
        return buffer.remaining();
    }

    public boolean hasRemaining() {
        return buffer.hasRemaining();
    }

    /** Throws unless all input has been read. */
    public void expectEnd() {
        check(!hasRemaining(), "%s unexpected trailing bytes", getRemaining());
    }

    /** Throws a {@link CorruptObjectException} unless {@code condition} holds. */
    @FormatMethod
    public void check(boolean condition, String template, Object... arguments) {
        if (!condition) {
            throw newCorruption(String.format(template, arguments));
        }
    }

    /** Returns an exception that names the object being read. */
    public CorruptObjectException newCorruption(String detail) {
        return new CorruptObjectException(key, detail);
    }

    private ByteBuffer requireRemaining(int length) {
        if (length < 0 || length > buffer.remaining()) {
            throw newCorruption(
                    "expected %d bytes at index %d, found %d".formatted(length, getPosition(), getRemaining()));
        }
        return buffer;
    }
}
