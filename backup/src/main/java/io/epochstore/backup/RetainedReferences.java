package io.epochstore.backup;

import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Catalog;
import io.epochstore.backup.repository.Repository;
import io.epochstore.backup.repository.Repository.StoredChunk;
import java.util.HashMap;
import java.util.Map;

/** Decides which listed chunks the retained backups need. One task uses it; methods block. */
final class RetainedReferences {
    private final Repository repository;

    /** A listing returns the chunks of one container together, so only its versions are kept. */
    private final Map<Backup, StoredVersion> versions = new HashMap<>();

    private int containerId = -1;

    RetainedReferences(Repository repository) {
        this.repository = repository;
    }

    /** Returns whether a backup of {@code catalog} references {@code chunk}. */
    boolean isNeeded(StoredChunk chunk, Catalog catalog) {
        if (chunk.key().containerId() != containerId) {
            containerId = chunk.key().containerId();
            versions.clear();
        }
        versions.keySet().retainAll(catalog.backups());
        return catalog.backups().reversed().stream()
                .map(this::loadVersion)
                .anyMatch(version -> version.getManifest().generation() == chunk.generation()
                        && (version.isReferenced(chunk.key())
                                || version.getManifest().lostAndFoundKeys().contains(chunk.key())));
    }

    private StoredVersion loadVersion(Backup backup) {
        return versions.computeIfAbsent(backup, _ -> StoredVersion.read(repository, backup, containerId));
    }
}
