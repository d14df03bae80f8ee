package io.epochstore.backup.repository;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.core.format.metadata.PinnedVersion;
import java.util.List;

/**
 * One container in one backup.
 *
 * @param generation names the {@link ChunkDirectory} of its chunks. Within a generation each manifest continues the previous one, so a
 *     key that one has dropped is in no later one
 * @param historyEpoch the first epoch of the container's history, which identifies it
 * @param damagedKeys the referenced chunks of which the source had no intact copy
 */
public record Manifest(
        int containerId, int generation, long historyEpoch, PinnedVersion version, List<ChunkKey> damagedKeys) {
    public Manifest {
        damagedKeys = List.copyOf(damagedKeys);
    }

    /** Returns whether {@code later}, of the history {@code laterHistoryEpoch}, is this manifest's version or follows it. */
    public boolean isContinuedBy(long laterHistoryEpoch, PinnedVersion later) {
        return laterHistoryEpoch == historyEpoch && later.compareTo(version) >= 0;
    }

    public Manifest withDamagedKeys(List<ChunkKey> newKeys) {
        return new Manifest(containerId, generation, historyEpoch, version, newKeys);
    }

    void writeTo(BinaryWriter writer) {
        version.writeTo(writer.writeVarInt(generation).writeVarLong(historyEpoch));
        writer.writeList(damagedKeys, ChunkKey::writeTo);
    }

    static Manifest readFrom(BinaryReader reader, int containerId) {
        var manifest = new Manifest(
                containerId,
                reader.readVarInt(),
                reader.readVarLong(),
                PinnedVersion.readFrom(reader, containerId),
                reader.readList(key -> ChunkKey.readFrom(key, containerId)));
        var _ = TaggedFields.readFrom(reader);
        return manifest;
    }
}
