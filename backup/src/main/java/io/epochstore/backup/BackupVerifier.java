package io.epochstore.backup;

import io.epochstore.backup.copy.ChunkCopier;
import io.epochstore.backup.copy.ChunkReference;
import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.ChunkDirectory;
import io.epochstore.backup.repository.Manifest;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Parallel;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Reads every chunk of a backup, and checks that they hold every retained byte of every segment. An instance runs one check. */
public final class BackupVerifier {
    private static final int MAX_REPORTED_PROBLEMS = 200;

    private final Repository repository;
    private final Optional<ObjectStore> source;
    private final Progress progress;
    private final ChunkCopier copier;
    private final Queue<String> problems = new ConcurrentLinkedQueue<>();
    private final AtomicLong problemCount = new AtomicLong();
    private final AtomicLong recopiedChunkCount = new AtomicLong();
    private final AtomicLong segmentCount = new AtomicLong();
    private final AtomicLong retainedBytes = new AtomicLong();

    /** {@code problems} has at most 200 of the {@code problemCount} findings, and omits the chunks that were copied again. */
    public record Report(
            long backupId,
            long segmentCount,
            long retainedBytes,
            long chunkCount,
            long verifiedBytes,
            long recopiedChunkCount,
            long problemCount,
            List<String> problems) {}

    /** A chunk that fails verification is copied again from {@code source}, if that still has it. */
    public BackupVerifier(
            Repository repository, Optional<ObjectStore> source, CopySettings settings, Progress progress) {
        this.repository = repository;
        this.source = source;
        this.progress = progress;
        copier = new ChunkCopier(repository.getIdentity().clusterId(), repository.getEnvironment(), settings, progress);
    }

    /** Checks {@code backup}. Damage in one container does not stop the check of the others. Blocks. */
    public Report verifyBackup(Backup backup) {
        Parallel.forEach(
                repository.getEnvironment().scheduler(),
                "verify-container",
                BackupCreator.MAX_CONCURRENT_CONTAINERS,
                repository.listContainerIds(),
                containerId -> {
                    try {
                        verifyContainer(StoredVersion.read(repository, backup, containerId));
                    } catch (CorruptObjectException failure) {
                        addProblem("the check of container " + containerId + " is incomplete: " + failure.getMessage());
                    }
                });
        if (problemCount.get() > 0 && !repository.readIntactCatalog().backups().contains(backup)) {
            throw new BackupFailedException("backup " + backup.backupId() + " was pruned during the check");
        }
        Progress.Totals totals = progress.getTotals();
        return new Report(
                backup.backupId(),
                segmentCount.get(),
                retainedBytes.get(),
                totals.finishedChunkCount(),
                totals.transferredBytes(),
                recopiedChunkCount.get(),
                problemCount.get(),
                problems.stream().sorted().toList());
    }

    private void verifyContainer(StoredVersion version) {
        version.listTables().forEach(table -> progress.addPlanned(table.sizeBytes()));
        copier.forEachChunk(version.listTables().stream(), table -> verifyChunk(version, table.key()));
        version.scanDataChunks().forEach(chunk -> progress.addPlanned(chunk.sizeBytes()));
        copier.forEachChunk(version.scanDataChunks(), chunk -> verifyChunk(version, chunk.key()));
        verifyLostAndFound(version);
        version.getRows()
                .scanSegments(0)
                .filter(segment -> !segment.isDeleted())
                .forEach(segment -> verifySegment(version, segment));
    }

    private void verifyChunk(StoredVersion version, ChunkKey key) {
        ChunkDirectory directory = repository.openChunks(version.getManifest().generation());
        try {
            copier.verifyChunk(key, directory);
        } catch (CorruptObjectException failure) {
            if (tryRecopy(key, version.getManifest().generation())) {
                recopiedChunkCount.incrementAndGet();
            } else {
                addDamage(version.getManifest(), key, directory, failure);
            }
        }
    }

    private void verifyLostAndFound(StoredVersion version) {
        Manifest manifest = version.getManifest();
        Set<ChunkKey> storedKeys = Set.copyOf(manifest.lostAndFoundKeys());
        var lostAndFound = new LostAndFoundChunks(repository, version, copier);
        List<ChunkReference> chunks = lostAndFound.listChunks();
        chunks.forEach(copier::addPlanned);
        copier.forEachChunk(chunks.stream(), chunk -> {
            ChunkKey key = chunk.key();
            if (!storedKeys.contains(key)) {
                addProblem("the backup lacks " + key.format() + ", a chunk of lost+found");
                return;
            }
            lostAndFound.findDamage(key).ifPresent(failure -> {
                if (source.filter(store -> lostAndFound.tryReplace(key, store)).isPresent()) {
                    recopiedChunkCount.incrementAndGet();
                } else {
                    addDamage(manifest, key, repository.openDamagedChunks(manifest.generation()), failure);
                }
            });
        });
    }

    private void addDamage(Manifest manifest, ChunkKey key, ChunkDirectory directory, CorruptObjectException failure) {
        addProblem(
                manifest.damagedKeys().contains(key)
                        ? "object " + key.format() + " was damaged in the store when the backup copied it"
                        : "in the repository at " + directory.formatPath(key.format()) + ", " + failure.getMessage());
    }

    private boolean tryRecopy(ChunkKey key, int generation) {
        if (source.isEmpty()) {
            return false;
        }
        try {
            copier.replaceChunk(key, source.get(), repository, generation);
            copier.verifyChunk(key, repository.openChunks(generation));
            return true;
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    private void verifySegment(StoredVersion version, SegmentRow segment) {
        segmentCount.incrementAndGet();
        retainedBytes.addAndGet(segment.length() - segment.startOffset());
        long endOffset = segment.startOffset();
        for (Iterator<ExtentRow> extents = version.getRows()
                        .scanExtents(segment.segmentId(), endOffset)
                        .iterator();
                extents.hasNext(); ) {
            ExtentRow extent = extents.next();
            if (extent.startOffset() > endOffset || (extent.isPacked() && !version.isReferenced(extent.chunk()))) {
                break;
            }
            endOffset = extent.getEndOffset();
        }
        if (endOffset < segment.length()) {
            addProblem("no chunk holds offset %s of segment '%s'".formatted(endOffset, segment.name()));
        }
    }

    private void addProblem(String problem) {
        if (problemCount.incrementAndGet() <= MAX_REPORTED_PROBLEMS) {
            problems.add(problem);
        }
    }
}
