package io.epochstore.core.format.log;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;

/**
 * The header of a log chunk that was read from the store.
 *
 * @param creationTimeMillis the store's time when it created the chunk, which no clock of the writer affects
 */
public record StoredLogHeader(LogHeader header, long creationTimeMillis) {
    /** Encodes this header, as that of {@code copy}, for another process. The caller adds a checksum. */
    public void writeTo(BinaryWriter writer, LogKey copy) {
        copy.writeTo(writer);
        writer.writeBytes(header.getBody())
                .writeVarInt(header.sizeBytes() - header.getPayloadBytes())
                .writeLong(creationTimeMillis);
    }

    /** Reads what {@link #writeTo} wrote. */
    public static StoredLogHeader readFrom(BinaryReader reader, int containerId) {
        return new StoredLogHeader(
                new LogHeader(
                        ChunkKey.readFrom(reader, containerId, LogKey.class), reader.readBytes(), reader.readVarInt()),
                reader.readLong());
    }
}
