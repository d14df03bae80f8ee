package io.epochstore.core.format.layout;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the journal records of a live table chunk: enough to choose it for a lookup and to read its index in one GET.
 *
 * @param firstKey an inclusive lower bound on the row keys, without user text; must not be modified
 * @param lastKey an inclusive upper bound on the row keys, without user text; must not be modified
 */
@SuppressWarnings("ArrayRecordComponent") // Row keys are arrays throughout; equals and hashCode use their content.
public record TableChunkDescriptor(
        TableKey key, int level, int sizeBytes, int indexSizeBytes, byte[] firstKey, byte[] lastKey) {
    public void writeTo(BinaryWriter writer) {
        key.writeTo(writer);
        writer.writeVarInt(level)
                .writeVarInt(sizeBytes)
                .writeVarInt(indexSizeBytes)
                .writeBytes(firstKey)
                .writeBytes(lastKey);
    }

    public static TableChunkDescriptor readFrom(BinaryReader reader, int containerId) {
        return new TableChunkDescriptor(
                ChunkKey.readFrom(reader, containerId, TableKey.class),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readBytes(),
                reader.readBytes());
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof TableChunkDescriptor other
                && key.equals(other.key)
                && level == other.level
                && sizeBytes == other.sizeBytes
                && indexSizeBytes == other.indexSizeBytes
                && Arrays.equals(firstKey, other.firstKey)
                && Arrays.equals(lastKey, other.lastKey);
    }

    @Override
    public int hashCode() {
        return Objects.hash(key, level, sizeBytes, indexSizeBytes, Arrays.hashCode(firstKey), Arrays.hashCode(lastKey));
    }

    @Override
    public String toString() {
        return key + " (level " + level + ", " + sizeBytes + " bytes)";
    }
}
