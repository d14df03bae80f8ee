package io.epochstore.core.maintenance.audit;

import com.google.common.base.CharMatcher;
import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.ObjectKind;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.QuarantineRow;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Parallel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds stored chunks that nothing references, and marks them. Thread-safe; its methods block. */
final class OrphanScanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(OrphanScanner.class);
    private static final List<ObjectKind> SYSTEM_SEGMENT_KINDS =
            List.of(ObjectKind.LOG, ObjectKind.JOURNAL, ObjectKind.PACK, ObjectKind.TABLE);

    /** A chunk whose mark lies deeper in the garbage queue is marked twice, which costs one redundant deletion. */
    private static final int MAX_SCANNED_MARKS = 16_384;

    private final MaintenanceContext context;
    private final ContainerStore store;
    private final AuditListings listings;

    /** Epoch records are immutable, so an owner reads each intact one at most once. */
    private final Map<Long, Boolean> skippedByEpoch = new ConcurrentHashMap<>();

    OrphanScanner(MaintenanceContext context, AuditListings listings) {
        this.listings = listings;
        this.context = context;
        this.store = context.store();
    }

    /**
     * Marks what the owner of the fenced {@code epoch} has written late, at a cost that does not depend on its user data.
     *
     * <p>Only the system segments are listed. A fenced owner can start the PUT of a segment chunk only if its intent was
     * pending at the takeover, and the next epoch's record names those, so they are probed by key.
     */
    void auditFencedEpoch(long epoch) {
        auditSystemSegments(epoch);
        auditPrefix(ChunkKey.formatKindPrefix(store.containerId(), epoch, ObjectKind.PROGRESS));
        if (context.host()
                .readDurable(version -> KeyClassifier.isSuccessorRepaired(version.metadata(), store, epoch))) {
            return;
        }
        List<String> intendedKeys = EpochRecord.readIfIntact(store, epoch + 1).stream()
                .flatMap(successor -> successor.snapshot().garbage().stream())
                .map(GarbageRange::firstKey)
                .filter(key -> key instanceof SegmentChunkKey && key.epoch() == epoch)
                .map(ChunkKey::format)
                .toList();
        List<Optional<String>> storedKeys = context.lookUpInParallel(
                "audit-probe", intendedKeys, key -> Optional.of(key).filter(store.objects()::exists));
        markOrphans(storedKeys.stream().flatMap(Optional::stream).toList());
    }

    /** Audits the log, journal, packs and tables that {@code epoch} wrote. */
    void auditSystemSegments(long epoch) {
        Parallel.forEach(
                context.getScheduler(),
                "audit-list",
                SYSTEM_SEGMENT_KINDS.size(),
                SYSTEM_SEGMENT_KINDS,
                kind -> auditPrefix(ChunkKey.formatKindPrefix(store.containerId(), epoch, kind)));
    }

    /** Audits the page at the saved {@code cursor}, or the first page of its bucket if that rejects the cursor as too old. */
    ListPage resumeListing(String prefix, @Nullable String cursor) {
        ListPage page;
        try {
            page = listings.listPage(prefix, cursor);
        } catch (ObjectStoreException failure) {
            if (cursor == null || failure.isRetryable()) {
                throw failure;
            }
            page = listings.listPage(prefix, BucketRouter.formatFirstCursor(BucketRouter.locateCursor(cursor)));
        }
        return auditPage(page);
    }

    private void auditPrefix(String prefix) {
        String cursor = null;
        do {
            cursor = auditPage(listings.listPage(prefix, cursor)).nextCursor();
        } while (cursor != null);
    }

    ListPage auditPage(ListPage page) {
        markOrphans(page.objects().stream().map(ListPage.Entry::key).toList());
        return page;
    }

    /** Each of {@code storedKeys} must have been seen in the store before this call: see {@link KeyClassifier}. */
    private void markOrphans(List<String> storedKeys) {
        List<KeyStatus> statuses = context.host().readDurable(version -> {
            var classifier = new KeyClassifier(store, version.journal(), version.metadata(), context.getScheduler());
            return context.lookUpInParallel("audit-classify", storedKeys, classifier::classifyKey);
        });
        List<String> unknownKeys = selectKeys(storedKeys, statuses, KeyStatus.UNKNOWN);
        if (!unknownKeys.isEmpty()) {
            LOGGER.warn(
                    "Container {}: the audit leaves {} unknown keys in the store, first {}",
                    store.containerId(),
                    unknownKeys.size(),
                    CharMatcher.javaIsoControl().replaceFrom(unknownKeys.getFirst(), '?'));
        }
        List<ChunkKey> unreferenced = selectKeys(storedKeys, statuses, KeyStatus.UNREFERENCED).stream()
                .map(key -> ChunkKey.parse(key).orElseThrow())
                .toList();
        List<ChunkKey> orphans = context.host().readDurable(version -> omitMarked(version.metadata(), unreferenced));
        if (!orphans.isEmpty()) {
            Set<ChunkKey> retained = selectRestoredChunks(orphans);
            LOGGER.info(
                    "Container {}: the audit marks {} unreferenced chunks and quarantines {}, first {}",
                    store.containerId(),
                    orphans.size() - retained.size(),
                    retained.size(),
                    orphans.getFirst());
            long timeMillis = context.getTimeMillis();
            context.getScheduler()
                    .await(context.submitTransaction(
                            Urgency.IMMEDIATE,
                            transaction -> orphans.forEach(key -> {
                                if (retained.contains(key)) {
                                    transaction
                                            .rows()
                                            .putQuarantine(new QuarantineRow(
                                                    key, /* permanent= */ false, QuarantineRow.RESTORE_REASON));
                                } else {
                                    transaction.rows().addGarbage(key, /* sizeBytes= */ 0, timeMillis);
                                }
                            })));
        }
    }

    /**
     * Returns the chunks from before a restore of format 4 or 5. After backups of different ages, such a chunk may be the only copy of bytes whose
     * referenced chunk is missing: the input of a compaction in any earlier epoch, or its output in a discarded one.
     */
    private Set<ChunkKey> selectRestoredChunks(List<ChunkKey> orphans) {
        List<ChunkKey> chunks = orphans.stream()
                .filter(key -> key instanceof TableKey || key instanceof PackKey || key instanceof SegmentChunkKey)
                .toList();
        long lastSkippedEpoch = findLastSkippedEpoch(
                chunks.stream().mapToLong(ChunkKey::epoch).min().orElse(Long.MAX_VALUE));
        return chunks.stream().filter(key -> key.epoch() <= lastSkippedEpoch).collect(Collectors.toSet());
    }

    /** Returns the highest skipped epoch from {@code minEpoch} on, or 0. */
    private long findLastSkippedEpoch(long minEpoch) {
        long ownEpoch = context.host().getDurableVersion().journal().epoch();
        // Only the root history can have a skipped epoch.
        List<Long> epochs = LongStream.range(
                        minEpoch, Format.isSameHistory(Format.FIRST_EPOCH, ownEpoch) ? ownEpoch : 0)
                .boxed()
                .toList();
        return context.lookUpInParallel("audit-record", epochs, epoch -> isSkipped(epoch) ? epoch : 0L).stream()
                .reduce(0L, Math::max);
    }

    private boolean isSkipped(long epoch) {
        if (!skippedByEpoch.containsKey(epoch)
                && !context.host()
                        .readDurable(
                                version -> KeyClassifier.isSuccessorRepaired(version.metadata(), store, epoch - 1))) {
            EpochRecord.readUnlessDamaged(store, epoch)
                    .ifPresent(found -> skippedByEpoch.put(epoch, found.isSkipped()));
        }
        return skippedByEpoch.getOrDefault(epoch, false);
    }

    /** Marking a backlog again at every audit would make it grow while the collector is behind. */
    private static List<ChunkKey> omitMarked(MetadataView rows, List<ChunkKey> keys) {
        if (keys.isEmpty()) {
            return keys;
        }
        Set<ChunkKey> unmarked = new LinkedHashSet<>(keys);
        rows.scanGarbage().limit(MAX_SCANNED_MARKS).forEach(row -> unmarked.remove(row.key()));
        return List.copyOf(unmarked);
    }

    private static List<String> selectKeys(List<String> keys, List<KeyStatus> statuses, KeyStatus status) {
        return IntStream.range(0, keys.size())
                .filter(index -> statuses.get(index) == status)
                .mapToObj(keys::get)
                .toList();
    }
}
