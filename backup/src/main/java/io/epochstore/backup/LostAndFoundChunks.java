package io.epochstore.backup;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.epochstore.backup.copy.ChunkCopier;
import io.epochstore.backup.copy.ChunkReference;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.objectstore.ObjectStore;
import java.util.List;
import java.util.Optional;

/**
 * The repository's copies of the chunks in the lost+found of one version. A copy is intact if the bytes of its entries are, since a repair
 * also lists parts of damaged chunks. Thread-safe; methods block.
 */
final class LostAndFoundChunks {
    private final Repository repository;
    private final StoredVersion version;
    private final ChunkCopier copier;
    private final int generation;
    private final ListMultimap<ChunkKey, LostAndFoundRow> entriesByKey;

    LostAndFoundChunks(Repository repository, StoredVersion version, ChunkCopier copier) {
        this.repository = repository;
        this.version = version;
        this.copier = copier;
        generation = version.getManifest().generation();
        entriesByKey = Multimaps.index(version.getRows().scanLostAndFound().toList(), LostAndFoundRow::key);
    }

    List<ChunkReference> listChunks() {
        return version.listLostAndFoundChunks();
    }

    /** Returns empty if the repository's copy of {@code key} is intact. */
    Optional<CorruptObjectException> findDamage(ChunkKey key) {
        try {
            copier.readEntries(key, entriesByKey.get(key), repository.openDamagedChunks(generation), _ -> {});
            return Optional.empty();
        } catch (CorruptObjectException damage) {
            return Optional.of(damage);
        }
    }

    /** Copies {@code key} again if it is intact in {@code source}, and returns whether the repository's copy then is. */
    boolean tryReplace(ChunkKey key, ObjectStore source) {
        try {
            copier.readEntries(
                    key,
                    entriesByKey.get(key),
                    source,
                    content -> repository.replaceDamagedChunk(generation, key, content));
        } catch (CorruptObjectException _) {
            return false;
        }
        return findDamage(key).isEmpty();
    }
}
