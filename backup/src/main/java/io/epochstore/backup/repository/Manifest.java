package io.epochstore.backup.repository;

import com.google.common.collect.ImmutableSet;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.core.format.metadata.PinnedVersion;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * One container in one backup.
 *
 * @param generation names the {@link ChunkDirectory} of its chunks. Within a generation each manifest continues the previous one, so a
 *     key that one has dropped is in no later one
 * @param historyEpoch the first epoch of the container's history, which identifies it
 * @param damagedKeys the referenced chunks, and those of lost+found, of which the source had no intact copy
 * @param lostAndFoundKeys the chunks of the version's lost+found that the backup has. They need not be intact
 */
public record Manifest(
        int containerId,
        int generation,
        long historyEpoch,
        PinnedVersion version,
        List<ChunkKey> damagedKeys,
        List<ChunkKey> lostAndFoundKeys) {
    private static final int LOST_AND_FOUND_TAG = 1;

    public Manifest {
        damagedKeys = List.copyOf(damagedKeys);
        lostAndFoundKeys = List.copyOf(lostAndFoundKeys);
    }

    /** Creates a manifest that lists no key. */
    public Manifest(int containerId, int generation, long historyEpoch, PinnedVersion version) {
        this(containerId, generation, historyEpoch, version, List.of(), List.of());
    }

    /** Returns the keys that the generation's {@linkplain Repository#openDamagedChunks unverified directory} holds for this manifest. */
    public Set<ChunkKey> getUnverifiedKeys() {
        return ImmutableSet.<ChunkKey>builder()
                .addAll(damagedKeys)
                .addAll(lostAndFoundKeys)
                .build();
    }

    public Manifest withKeys(List<ChunkKey> newDamagedKeys, List<ChunkKey> newLostAndFoundKeys) {
        return new Manifest(containerId, generation, historyEpoch, version, newDamagedKeys, newLostAndFoundKeys);
    }

    void writeTo(BinaryWriter writer) {
        version.writeTo(writer.writeVarInt(generation).writeVarLong(historyEpoch));
        writer.writeList(damagedKeys, ChunkKey::writeTo);
        if (!lostAndFoundKeys.isEmpty()) {
            TaggedFields.writeField(
                    writer, LOST_AND_FOUND_TAG, field -> field.writeList(lostAndFoundKeys, ChunkKey::writeTo));
        }
    }

    static Manifest readFrom(BinaryReader reader, int containerId) {
        Function<BinaryReader, List<ChunkKey>> readKeys =
                list -> list.readList(key -> ChunkKey.readFrom(key, containerId));
        return new Manifest(
                containerId,
                reader.readVarInt(),
                reader.readVarLong(),
                PinnedVersion.readFrom(reader, containerId),
                readKeys.apply(reader),
                TaggedFields.readFrom(reader, LOST_AND_FOUND_TAG)
                        .readField(LOST_AND_FOUND_TAG, readKeys)
                        .orElse(List.of()));
    }
}
