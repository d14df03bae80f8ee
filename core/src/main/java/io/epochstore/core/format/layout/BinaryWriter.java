package io.epochstore.core.format.layout;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Encodes values for {@link BinaryReader} into a growing array. Fixed-width integers are big-endian. Not thread-safe. */
public final class BinaryWriter {
    private static final int MAX_VARINT_BYTES = 9;

    private byte[] array;
    private int size;

    public BinaryWriter() {
        this(64);
    }

    public BinaryWriter(int initialCapacityBytes) {
        array = new byte[initialCapacityBytes];
    }

    /** Stores a big-endian {@code value} at {@code index}. */
    public static void setLong(byte[] bytes, int index, long value) {
        BinaryReader.LONG_VIEW.set(bytes, index, value);
    }

    /** Writes the low 8 bits of {@code value}. */
    public BinaryWriter writeByte(int value) {
        ensureRemaining(1);
        array[size++] = (byte) value;
        return this;
    }

    public BinaryWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public BinaryWriter writeInt(int value) {
        ensureRemaining(Integer.BYTES);
        BinaryReader.INT_VIEW.set(array, size, value);
        size += Integer.BYTES;
        return this;
    }

    public BinaryWriter writeLong(long value) {
        ensureRemaining(Long.BYTES);
        BinaryReader.LONG_VIEW.set(array, size, value);
        size += Long.BYTES;
        return this;
    }

    /** Writes a non-negative {@code value} in 1 to 5 bytes. */
    public BinaryWriter writeVarInt(int value) {
        return writeVarLong(value);
    }

    /** Writes a non-negative {@code value} in 1 to 9 bytes (unsigned LEB128). */
    public BinaryWriter writeVarLong(long value) {
        if (value < 0) {
            throw new IllegalArgumentException("varint value " + value + " is negative");
        }
        ensureRemaining(MAX_VARINT_BYTES);
        int index = size;
        long remainingBits = value;
        while (remainingBits >= 0x80) {
            array[index++] = (byte) (remainingBits | 0x80);
            remainingBits >>>= 7;
        }
        array[index] = (byte) remainingBits;
        size = index + 1;
        return this;
    }

    public BinaryWriter writeUuid(UUID value) {
        return writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
    }

    /** Writes {@code bytes} without a length. */
    public BinaryWriter writeRawBytes(byte[] bytes) {
        return writeRawBytes(bytes, 0, bytes.length);
    }

    /** Writes part of {@code bytes} without a length. */
    public BinaryWriter writeRawBytes(byte[] bytes, int offset, int length) {
        ensureRemaining(length);
        System.arraycopy(bytes, offset, array, size, length);
        size += length;
        return this;
    }

    /** Writes part of what {@code source} has encoded, without a length. */
    public BinaryWriter writeRawBytes(BinaryWriter source, int offset, int length) {
        return writeRawBytes(source.array, offset, length);
    }

    /** Writes a varint length, then {@code bytes}. */
    public BinaryWriter writeBytes(byte[] bytes) {
        return writeVarInt(bytes.length).writeRawBytes(bytes);
    }

    /** Writes a varint length, then the UTF-8 bytes of {@code value}. */
    public BinaryWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Writes a varint count, then each element. An element must take at least one byte. */
    public <T> BinaryWriter writeList(Collection<T> elements, BiConsumer<? super T, BinaryWriter> writeElement) {
        writeVarInt(elements.size());
        elements.forEach(element -> writeElement.accept(element, this));
        return this;
    }

    /** Writes the CRC32C of all bytes written so far. */
    public BinaryWriter writeChecksum() {
        return writeInt(computeChecksum());
    }

    /** Returns the CRC32C of all bytes written so far. */
    public int computeChecksum() {
        return Checksums.computeCrc32c(array, 0, size);
    }

    /** Writes a varint length, then what {@code writeContent} writes to this writer. */
    public BinaryWriter writeWithLength(Consumer<BinaryWriter> writeContent) {
        // Most lengths take one byte.
        int startIndex = writeByte(0).size;
        writeContent.accept(this);
        int length = size - startIndex;
        if (length < 0x80) {
            array[startIndex - 1] = (byte) length;
            return this;
        }
        byte[] content = Arrays.copyOfRange(array, startIndex, size);
        size = startIndex - 1;
        return writeBytes(content);
    }

    /** Returns how many bytes {@link #writeVarLong} writes for {@code value}. */
    public static int computeVarLongBytes(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }

    public int getSize() {
        return size;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, size);
    }

    private void ensureRemaining(int length) {
        if (array.length - size < length) {
            growArray(length);
        }
    }

    private void growArray(int length) {
        array = Arrays.copyOf(array, Math.max(Math.addExact(size, length), 2 * array.length));
    }
}
