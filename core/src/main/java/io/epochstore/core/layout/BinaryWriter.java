package io.epochstore.core.layout;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.UUID;
import java.util.function.BiConsumer;

/** Encodes values for {@link BinaryReader} into a growing array. Fixed-width integers are big-endian. Not thread-safe. */
@SuppressWarnings("ByteBufferBackingArray") // The buffer always comes from allocate, so its array offset is 0.
public final class BinaryWriter {
    private static final int MAX_VARINT_BYTES = 9;

    private ByteBuffer buffer;

    public BinaryWriter() {
        this(64);
    }

    public BinaryWriter(int initialCapacityBytes) {
        buffer = ByteBuffer.allocate(initialCapacityBytes);
    }

    /** Writes the low 8 bits of {@code value}. */
    public BinaryWriter writeByte(int value) {
        ensureRemaining(1).put((byte) value);
        return this;
    }

    public BinaryWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public BinaryWriter writeInt(int value) {
        ensureRemaining(Integer.BYTES).putInt(value);
        return this;
    }

    public BinaryWriter writeLong(long value) {
        ensureRemaining(Long.BYTES).putLong(value);
        return this;
    }

    /** Writes a non-negative {@code value} in 1 to 5 bytes. */
    public BinaryWriter writeVarInt(int value) {
        return writeVarLong(value);
    }

    /** Writes a non-negative {@code value} in 1 to 9 bytes (unsigned LEB128). */
    public BinaryWriter writeVarLong(long value) {
        checkArgument(value >= 0, "varint value %s is negative", value);
        ensureRemaining(MAX_VARINT_BYTES);
        long remainingBits = value;
        while (remainingBits >= 0x80) {
            buffer.put((byte) (remainingBits | 0x80));
            remainingBits >>>= 7;
        }
        buffer.put((byte) remainingBits);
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
        ensureRemaining(length).put(bytes, offset, length);
        return this;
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
        return writeInt(Checksums.computeCrc32c(buffer.array(), 0, getSize()));
    }

    public int getSize() {
        return buffer.position();
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer.array(), getSize());
    }

    private ByteBuffer ensureRemaining(int length) {
        if (buffer.remaining() < length) {
            int capacity = Math.max(Math.addExact(getSize(), length), 2 * buffer.capacity());
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
        return buffer;
    }
}
