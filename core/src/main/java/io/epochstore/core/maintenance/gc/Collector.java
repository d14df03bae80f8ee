package io.epochstore.core.maintenance.gc;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.write.checkpoint.DurableVersion;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Backoff;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes durably marked chunks, and then removes their marks. No other code deletes a chunk. Thread-safe.
 *
 * <p>A mark is collected only once another journal record follows the one that made it. A successor cannot detect the
 * loss of the last record, and then references the chunks that this record marked.
 *
 * <p>After a failure, it records the confirmed deletions and backs off. Marks in an unreachable bucket wait for it.
 */
public final class Collector {
    private static final Logger LOGGER = LoggerFactory.getLogger(Collector.class);

    /** Ends {@link #collectAll} on a container whose appends keep producing garbage. */
    private static final int MAX_FOLLOW_UP_BATCHES = 8;

    private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 10;
    private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(100);

    /** Constant, because an exponential backoff would let one failed key in every request stall the collector. */
    private static final Duration PARTIAL_FAILURE_DELAY = Duration.ofSeconds(2);

    /** Older garbage competes with appends, which bounds the backlog under lasting throttling. */
    private static final Duration PROMOTION_AGE = Duration.ofMinutes(3);

    /** Fewer deletions of a failed batch do not justify a publication of their own, which makes requests and garbage too. */
    private static final int MIN_URGENT_KEYS = 32;

    private final MaintenanceContext context;
    private final GcSettings settings;
    private final BatchBudget.Job batches;
    private final MaintenanceLoop loop;
    private final SlotInspector inspector;
    private final PinKeeper pins;
    private final AtomicLong collectedCount = new AtomicLong();
    private volatile GarbageBacklog backlog = GarbageBacklog.EMPTY;

    /** Confined to the loop. Passes over rows whose deletion failed, so that they cannot block the queue. */
    private long nextSequence;

    /** Confined to the loop. The buckets that confirmed no deletion of the previous batch, unless all chunk buckets did so. */
    private Set<Integer> failedBuckets = Set.of();

    /** Confined to the loop. A version that another journal record is known to follow. */
    private @Nullable JournalState supersededVersion;

    private enum BatchResult {
        /** There were no marks. */
        EMPTY,
        /** The batch covered the last mark. */
        LAST,
        /** Further marks follow the batch. */
        FULL
    }

    /** Marks, and the pins that their version has for them. */
    private record PinnedBatch(DeletionBatch batch, Map<ChunkKey, Long> pinIds) {}

    public Collector(MaintenanceContext context, GcSettings settings, BatchBudget budget) {
        this.context = context;
        this.settings = settings;
        this.batches = budget.new Job();
        this.loop = new MaintenanceLoop("collection", context);
        this.inspector = new SlotInspector(context);
        this.pins = new PinKeeper(context, loop);
    }

    public void start() {
        loop.start(this::runPass);
    }

    /**
     * Blocks until the marked chunks are deleted, together with the garbage that recording their deletion produces.
     *
     * @throws ObjectStoreException if the store rejects a deletion or keeps failing
     */
    public void collectAll() {
        loop.runExclusively(() -> {
            nextSequence = 0;
            while (pins.removeEndedPins(settings.batchSize())) {}
            // The journal comes first, because its marks can move to the tables.
            collectCurrentJournalMarks();
            collectCurrentTableMarks();
            int followUpCount = 0;
            while (followUpCount < MAX_FOLLOW_UP_BATCHES && collectBatchWithRetries() != BatchResult.EMPTY) {
                followUpCount++;
            }
        });
    }

    /** Throws if {@link #collectAll} has left a marked chunk in an unreachable log bucket. Blocks. */
    public void verifyNoMarkSkipped() {
        context.host()
                .readDurable(version -> Stream.concat(
                                version.journal().garbage().stream().flatMap(GarbageRange::streamKeys),
                                version.metadata().scanGarbage().map(row -> row.key()))
                        .filter(key -> !isRequired(key))
                        .findFirst())
                .ifPresent(key -> {
                    throw new ObjectStoreException(
                            ObjectStoreException.Kind.TRANSIENT,
                            key.format() + " is not deleted, because its bucket is unreachable");
                });
    }

    public GarbageBacklog getBacklog() {
        return backlog;
    }

    public long getCollectedCount() {
        return collectedCount.get();
    }

    private Duration runPass() {
        long previousCount = collectedCount.get();
        try {
            boolean hasEndedPins = pins.removeEndedPins(settings.batchSize());
            return collectBatch(this::isReachable) == BatchResult.FULL || hasEndedPins ? Duration.ZERO : drawInterval();
        } catch (ObjectStoreException failure) {
            if (!failure.isRetryable() || collectedCount.get() == previousCount) {
                throw failure;
            }
            return PARTIAL_FAILURE_DELAY;
        }
    }

    /** Containers that start together would otherwise delete together, and exhaust the store's limit for a moment. */
    private Duration drawInterval() {
        long meanNanos = settings.interval().toNanos();
        return Duration.ofNanos(meanNanos / 2 + context.environment().random().nextLong(meanNanos));
    }

    private void collectCurrentJournalMarks() {
        List<GarbageRange> ranges = context.host().getDurableVersion().journal().garbage();
        collectWhile(version -> ranges.stream()
                .flatMap(GarbageRange::streamKeys)
                .filter(this::isRequired)
                .anyMatch(version.journal()::isMarked));
    }

    private void collectCurrentTableMarks() {
        long endSequence =
                context.host().readDurable(version -> version.metadata().getCounter(Counter.GARBAGE_TAIL));
        collectWhile(version -> version.metadata()
                .scanGarbage()
                .takeWhile(row -> row.sequence() < endSequence)
                .anyMatch(row -> isRequired(row.key())));
    }

    private boolean isReachable(ChunkKey key) {
        return context.store().buckets().isReachable(locateKey(key));
    }

    private int locateKey(ChunkKey key) {
        return context.store().buckets().locate(key.format());
    }

    private Set<Integer> findFailedBuckets(DeletionBatch batch, DeletionBatch deleted) {
        Set<Integer> buckets = new HashSet<>();
        batch.rows().forEach(row -> buckets.add(locateKey(row.key())));
        deleted.rows().forEach(row -> buckets.remove(locateKey(row.key())));
        BucketRecord record = context.store().buckets().getRecord();
        return record.listInUse().stream()
                        .allMatch(index -> buckets.contains(index) || record.getRole(index) == BucketRecord.Role.LOG)
                ? Set.of()
                : buckets;
    }

    /** A requested collection must not report success for marks that remain, except in a log bucket, which may be lost. */
    private boolean isRequired(ChunkKey key) {
        return context.store().buckets().getRecord().getRole(key.bucket()) == BucketRecord.Role.CHUNK
                || isReachable(key);
    }

    private void collectWhile(Predicate<DurableVersion> hasMarks) {
        while (context.host().readDurable(hasMarks::test)) {
            collectBatchWithRetries();
        }
    }

    private BatchResult collectBatchWithRetries() {
        var backoff = new Backoff(
                INITIAL_RETRY_DELAY, settings.interval(), context.environment().random());
        int failedAttempts = 0;
        while (true) {
            long previousCount = collectedCount.get();
            try {
                return collectBatch(this::isRequired);
            } catch (ObjectStoreException failure) {
                failedAttempts = collectedCount.get() > previousCount ? 0 : failedAttempts + 1;
                if (!failure.isRetryable() || failedAttempts == MAX_ATTEMPTS_WITHOUT_PROGRESS) {
                    throw failure;
                }
                context.getScheduler().sleep(backoff.nextDelay());
            }
        }
    }

    private BatchResult collectBatch(Predicate<ChunkKey> isDeletable) {
        return batches.runBatch(maxRows -> collectRows(maxRows, isDeletable), BatchResult.FULL);
    }

    private BatchResult collectRows(int maxRows, Predicate<ChunkKey> isDeletable) {
        if (updateBacklog().chunkCount() == 0) {
            nextSequence = 0;
            return BatchResult.EMPTY;
        }
        // Recording a batch adds journal records and table chunks, with which a small limit would never catch up.
        int maxJournalKeys = Math.max(maxRows, ObjectStore.MAX_DELETE_KEYS);
        PinnedBatch marks = context.host().readDurable(version -> {
            DeletionBatch read = DeletionBatch.readMarks(
                    version,
                    maxJournalKeys,
                    nextSequence,
                    maxRows,
                    isDeletable,
                    key -> failedBuckets.contains(locateKey(key)));
            return new PinnedBatch(read, pins.findPins(version, read.listKeys()));
        });
        DeletionBatch batch = marks.batch();
        if (!marks.pinIds().isEmpty()) {
            pins.deferMarks(batch, marks.pinIds());
            return BatchResult.FULL;
        }
        if (batch.isEmpty() && nextSequence == 0) {
            return BatchResult.EMPTY;
        }
        confirmMarks(batch.version());
        boolean hasMoreRows = batch.rows().size() == maxRows;
        boolean overdue = backlog.oldestMarkTimeMillis() < context.getTimeMillis() - PROMOTION_AGE.toMillis();
        RequestClass requestClass = overdue ? RequestClass.PROMOTED : RequestClass.MAINTENANCE;
        SlotInspector.Result inspection = requestClass.call(
                () -> inspector.inspectKeys(batch.listKeys(), batch.version().journal()));
        quarantineProofs(batch, inspection.retainedKeys());
        DeletionOutcome outcome = requestClass.call(() -> DeletionOutcome.deleteKeys(context, inspection));
        Optional<ObjectStoreException> failure = outcome.failure();
        boolean full =
                !outcome.isComplete() || hasMoreRows || batch.journalKeys().size() == maxJournalKeys;
        if (outcome.isComplete()) {
            nextSequence = hasMoreRows ? batch.rows().getLast().sequence() + 1 : 0;
        }
        DeletionBatch deleted = batch.retainKeys(outcome.deletedKeys());
        failedBuckets = outcome.isComplete() ? Set.of() : findFailedBuckets(batch, deleted);
        if (!deleted.isEmpty()) {
            collectedCount.addAndGet(
                    deleted.journalKeys().size() + (long) deleted.rows().size());
            boolean urgent = outcome.isComplete()
                    ? full || failure.isPresent()
                    : outcome.deletedKeys().size() >= MIN_URGENT_KEYS;
            loop.commitTransaction(urgent ? Urgency.IMMEDIATE : Urgency.NEXT_CHECKPOINT, deleted::removeMarks);
            updateBacklog();
        }
        if (failure.isPresent()) {
            throw failure.get();
        }
        return full ? BatchResult.FULL : BatchResult.LAST;
    }

    private void quarantineMarks(DeletionBatch marks, Function<ChunkKey, String> getReason) {
        loop.commitTransaction(Urgency.IMMEDIATE, transaction -> {
            marks.removeMarks(transaction);
            marks.listKeys().forEach(key -> transaction.rows().pinKey(PinRow.QUARANTINE_ID, key, getReason.apply(key)));
        });
    }

    /** Replaces the marks of the keys of {@code proofs} by quarantine rows, from which {@code fsck} reports the loss. */
    private void quarantineProofs(DeletionBatch batch, Map<ChunkKey, LossProof> proofs) {
        if (proofs.isEmpty()) {
            return;
        }
        proofs.values().stream()
                .distinct()
                .forEach(proof -> LOGGER.error(
                        "Container {} may have lost acknowledged operations and reused their offsets; run 'epochstore repair': {}",
                        context.store().containerId(),
                        proof.toException().getMessage()));
        DeletionBatch retained =
                batch.retainKeys(proofs.keySet().stream().map(ChunkKey::format).collect(Collectors.toSet()));
        quarantineMarks(
                retained,
                key -> "it follows the lost slot "
                        + requireNonNull(proofs.get(key)).lostSlot());
    }

    /** Writes no record for marks that are already confirmed, so that failing deletions do not fill the journal. */
    private void confirmMarks(DurableVersion version) {
        JournalState journal = version.journal();
        if (supersededVersion == null
                || !supersededVersion.garbage().equals(journal.garbage())
                || !supersededVersion.tables().equals(journal.tables())) {
            context.host().ensureSuperseded(version);
            supersededVersion = journal;
        }
    }

    /** Measures the backlog that {@link #getBacklog} reports. Blocks. */
    public GarbageBacklog updateBacklog() {
        GarbageBacklog measured = context.host().readDurable(GarbageBacklog::measureBacklog);
        backlog = measured;
        return measured;
    }
}
