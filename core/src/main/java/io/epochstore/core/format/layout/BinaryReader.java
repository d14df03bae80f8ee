package io.epochstore.core.format.layout;

import com.google.errorprone.annotations.FormatMethod;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;

/**
 * Decodes what {@link BinaryWriter} wrote. Not thread-safe.
 *
 * <p>Malformed input throws a {@link CorruptObjectException} that names the object. No length in the input can cause an
 * allocation beyond the input's own size.
 */
public final class BinaryReader {
    static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final int REPLACEMENT_CHARACTER = 0xfffd;

    private final String key;
    private final byte[] array;
    private final int endIndex;
    private int position;

    /** Reads {@code bytes}, which come from the object {@code key}, without copying them. */
    public BinaryReader(String key, byte[] bytes) {
        this(key, bytes, 0, bytes.length);
    }

    public BinaryReader(String key, byte[] bytes, int offset, int length) {
        this.key = key;
        this.array = bytes;
        this.position = Objects.checkFromIndexSize(offset, length, bytes.length);
        this.endIndex = offset + length;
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
        int stored = (int) INT_VIEW.get(bytes, offset + contentLength);
        int computed = Checksums.computeCrc32c(bytes, offset, contentLength);
        if (stored != computed) {
            throw new CorruptObjectException(key, "stored CRC32C is %08x, computed %08x".formatted(stored, computed));
        }
        return new BinaryReader(key, bytes, offset, contentLength);
    }

    /** Returns the big-endian int at {@code index}. */
    public static int getInt(byte[] bytes, int index) {
        return (int) INT_VIEW.get(bytes, index);
    }

    /** Returns the big-endian long at {@code index}. */
    public static long getLong(byte[] bytes, int index) {
        return (long) LONG_VIEW.get(bytes, index);
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        return Byte.toUnsignedInt(array[consumeBytes(1)]);
    }

    public boolean readBoolean() {
        int value = readByte();
        check(value <= 1, "invalid boolean %s", value);
        return value == 1;
    }

    public int readInt() {
        return (int) INT_VIEW.get(array, consumeBytes(Integer.BYTES));
    }

    public long readLong() {
        return (long) LONG_VIEW.get(array, consumeBytes(Long.BYTES));
    }

    /** Reads a varint; the result is never negative. */
    public int readVarInt() {
        return position < endIndex && array[position] >= 0 ? array[position++] : readLongVarInt();
    }

    private int readLongVarInt() {
        long value = readVarLong();
        if (value > Integer.MAX_VALUE) {
            throw newCorruption("varint " + value + " exceeds 31 bits");
        }
        return (int) value;
    }

    /** Reads a varint; the result is never negative. */
    public long readVarLong() {
        long value = 0;
        int index = position;
        for (int shift = 0; shift < Long.SIZE - 1 && index < endIndex; shift += 7) {
            byte group = array[index++];
            value |= (long) (group & 0x7f) << shift;
            if (group >= 0) {
                position = index;
                return value;
            }
        }
        throw newCorruption("varint at index " + position + " is truncated or exceeds 63 bits");
    }

    public UUID readUuid() {
        return new UUID(readLong(), readLong());
    }

    public byte[] readRawBytes(int length) {
        int startIndex = consumeBytes(length);
        return Arrays.copyOfRange(array, startIndex, position);
    }

    public byte[] readBytes() {
        return readRawBytes(readVarInt());
    }

    /** Consumes {@code length} bytes, and returns a reader of them that shares this reader's array. */
    public BinaryReader readSlice(int length) {
        return new BinaryReader(key, array, consumeBytes(length), length);
    }

    public String readString() {
        byte[] bytes = readBytes();
        var text = new String(bytes, StandardCharsets.UTF_8);
        // Only a replacement character can stand for malformed input.
        return text.indexOf(REPLACEMENT_CHARACTER) < 0 ? text : decodeStrictly(bytes);
    }

    private String decodeStrictly(byte[] bytes) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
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
        consumeBytes(length);
    }

    /** Returns the array index of the next byte. */
    public int getPosition() {
        return position;
    }

    /** Moves to the array index {@code newPosition}, which must be within the input. */
    public void setPosition(int newPosition) {
        position = Objects.checkIndex(newPosition, endIndex + 1);
    }

    public int getRemaining() {
        return endIndex - position;
    }

    public boolean hasRemaining() {
        return position < endIndex;
    }

    /** Throws unless all input has been read. */
    public void expectEnd() {
        if (hasRemaining()) {
            throw newCorruption(getRemaining() + " unexpected trailing bytes");
        }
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

    /** Returns the exception for a tag that only a later version writes. The checksum has excluded damage. */
    public IncompatibleStoreException newUnknownTag(String tagKind, int tag) {
        return new IncompatibleStoreException(
                "object %s has the unknown %s tag %d; this build supports format versions up to %d"
                        .formatted(key, tagKind, tag, Format.VERSION));
    }

    /** Advances by {@code length} bytes, and returns the index of the first. */
    private int consumeBytes(int length) {
        requireRemaining(length);
        position += length;
        return position - length;
    }

    private void requireRemaining(int length) {
        if (length < 0 || length > endIndex - position) {
            throw newTruncation(length);
        }
    }

    private CorruptObjectException newTruncation(int length) {
        return newCorruption("expected %d bytes at index %d, found %d".formatted(length, position, getRemaining()));
    }
}
