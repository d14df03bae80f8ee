package io.epochstore.backup;

import com.google.common.collect.Iterators;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Catalog;
import io.epochstore.backup.repository.Repository;
import io.epochstore.backup.repository.Repository.StoredChunk;
import io.epochstore.backup.repository.Repository.StoredManifest;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.ObjectStore;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Lists a repository, and deletes what interrupted backups and prunes have left. Single use; methods block.
 *
 * <p>An unreferenced chunk may be part of a backup in progress. It is deleted only once a published backup has pinned after every attempt
 * that can have uploaded it, and no backup references it then.
 */
final class Sweeper {
    /** Bounds the memory of the chunks that wait for a backup. */
    private static final int MAX_PENDING_PAGES = 256;

    private final Repository repository;
    private final Consumer<List<StoredChunk>> deleteChunks;
    private final RetainedReferences references;
    private final Queue<Candidates> pending = new ArrayDeque<>();
    private Catalog catalog;

    /** The unreferenced chunks of one page of the listing, and the unpublished attempts that can have uploaded them. */
    private record Candidates(List<StoredChunk> chunks, List<Integer> attemptNumbers) {}

    Sweeper(Repository repository, Catalog catalog, Consumer<List<StoredChunk>> deleteChunks) {
        this.repository = repository;
        this.catalog = catalog;
        this.deleteChunks = deleteChunks;
        references = new RetainedReferences(repository);
    }

    /**
     * Returns whether it has deleted the objects of all attempts that the constructor's catalog supersedes. It stops at a promotion.
     *
     * @param awaitNextBackup called while a chunk waits for a backup; returns false to stop the sweep
     */
    boolean trySweep(BooleanSupplier awaitNextBackup) {
        Catalog initial = catalog;
        for (Iterator<List<StoredChunk>> pages =
                        Iterators.partition(repository.listChunks().iterator(), ObjectStore.MAX_DELETE_KEYS);
                pages.hasNext(); ) {
            List<StoredChunk> page = pages.next();
            // Only a catalog that follows the listing has registered every attempt that uploaded a listed chunk.
            catalog = repository.readCatalog();
            List<StoredChunk> unreferenced = selectUnreferenced(page);
            if (!unreferenced.isEmpty()) {
                pending.add(new Candidates(unreferenced, catalog.attemptNumbers()));
            }
            if (!deleteCandidates(pages.hasNext() ? MAX_PENDING_PAGES : 0, awaitNextBackup)) {
                return false;
            }
        }
        deleteManifests(initial);
        return true;
    }

    /** Returns false if it had to stop while more than {@code maxPendingCount} pages wait. */
    private boolean deleteCandidates(int maxPendingCount, BooleanSupplier awaitNextBackup) {
        while (!catalog.isPromoted()) {
            while (!pending.isEmpty()
                    && catalog.supersedesAttempts(pending.element().attemptNumbers())) {
                deleteChunks.accept(selectUnreferenced(pending.remove().chunks()));
            }
            if (pending.size() <= maxPendingCount) {
                return true;
            }
            if (!awaitNextBackup.getAsBoolean()) {
                return false;
            }
            catalog = repository.readCatalog();
        }
        return false;
    }

    /** Continues with a later catalog if a prune has dropped a backup that it reads. Selects nothing after a promotion. */
    private List<StoredChunk> selectUnreferenced(List<StoredChunk> chunks) {
        while (!catalog.isPromoted()) {
            try {
                return chunks.stream()
                        .filter(chunk -> !references.isNeeded(chunk, catalog))
                        .toList();
            } catch (CorruptObjectException failure) {
                List<Backup> readBackups = catalog.backups();
                catalog = repository.readCatalog();
                if (catalog.backups().containsAll(readBackups)) {
                    throw failure;
                }
            }
        }
        return List.of();
    }

    private void deleteManifests(Catalog initial) {
        Set<Integer> retainedAttempts =
                initial.backups().stream().map(Backup::attemptNumber).collect(Collectors.toSet());
        repository.deleteObjects(repository
                .listManifests()
                .filter(manifest ->
                        manifest.attemptNumber() <= initial.backups().getLast().baseNumber()
                                && !retainedAttempts.contains(manifest.attemptNumber()))
                .map(StoredManifest::path)
                .toList());
    }
}
