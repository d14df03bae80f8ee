package io.epochstore.core.container;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.Damage;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.epochstore.core.format.metadata.KnownDamageRow;
import io.epochstore.core.format.table.TableChunkDecoder;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.read.range.ExtentReader;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.state.epoch.DamageRegistry;
import io.epochstore.objectstore.ByteRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the objects of the {@link DamageRegistry} again, and removes those that are readable or no longer referenced. It starts
 * with the objects that earlier owners recorded.
 */
final class DamageMonitor {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private static final Duration RECORD_POLL_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_RECORD_POLL_COUNT = 20;

    /** Bounds the GETs that lasting damage costs in each interval. */
    private static final int MAX_FAILED_OBJECTS_PER_PASS = 4;

    private final MaintenanceContext context;
    private final ContainerStore store;
    private final DamageRegistry damage;
    private final ExtentReader extents;
    private final DamageRecorder recorder;
    private final MaintenanceLoop loop;
    private boolean hasInheritedDamage;

    DamageMonitor(MaintenanceContext context) {
        this.context = context;
        store = context.store();
        damage = context.damage();
        recorder = new DamageRecorder(context);
        loop = new MaintenanceLoop("damage-monitor", context);
        extents = new ExtentReader(store, context.getScheduler());
    }

    void start() {
        loop.start(this::runPass);
    }

    /** Completes when the next owner will know the damage, or after 1 s, since a publication may need a damaged table. Thread-safe. */
    CompletableFuture<Void> whenRecorded() {
        return recorder.isCurrent()
                ? CompletableFuture.completedFuture(null)
                : context.getScheduler().forkAction("await-damage-record", () -> {
                    for (int pollCount = 0; pollCount < MAX_RECORD_POLL_COUNT && !recorder.isCurrent(); pollCount++) {
                        context.getScheduler().sleep(RECORD_POLL_INTERVAL);
                    }
                });
    }

    private Duration runPass() {
        // The table that holds the rows may itself be damaged, and is then in the registry.
        hasInheritedDamage =
                hasInheritedDamage || tryRead(() -> recorder.loadRows().forEach(this::inheritDamage));
        CompletableFuture<?> damaged = damage.whenDamaged();
        if (!recorder.hasStoredRows() && !damaged.isDone()) {
            loop.deferNextPass(damaged);
            return Duration.ZERO;
        }
        recordChanges();
        // An idle owner has no other way to notice that a repair has claimed the next epoch.
        tryRead(this::throwIfNextRecordExists);
        List<Damage.DamagedObject> objects = new ArrayList<>(damage.getDamage().objects());
        Collections.shuffle(objects, context.environment().random());
        objects.sort(Comparator.comparing(object -> !object.metadata()));
        int failedCount = 0;
        for (Damage.DamagedObject object : objects) {
            if (ChunkKey.parse(object.key()).filter(this::isResolved).isPresent()) {
                damage.removeObject(object.key());
            } else if (++failedCount == MAX_FAILED_OBJECTS_PER_PASS) {
                break;
            }
        }
        recordChanges();
        return INTERVAL;
    }

    private void recordChanges() {
        if (hasInheritedDamage) {
            recorder.recordChanges();
        }
    }

    /** One failed read suffices, since an earlier owner has repeated it. */
    private void inheritDamage(KnownDamageRow row) {
        if (row.key() instanceof TableKey table && isLive(table)) {
            try {
                verifyTable(store, table);
            } catch (CorruptObjectException failure) {
                damage.addFailure(failure);
            }
        }
        for (Damage.DamagedRange range : row.ranges()) {
            try {
                verifyRange(range);
            } catch (CorruptObjectException failure) {
                damage.addFailure(
                        failure.getKey().equals(range.key())
                                ? UnreadableRangeException.withDefaultRange(
                                        failure, range.segmentId(), range.startOffset(), range.endOffset())
                                : failure);
            }
        }
    }

    private boolean isLive(TableKey table) {
        return getJournal().tables().stream().anyMatch(live -> live.key().equals(table));
    }

    /** One GET suffices, since a wrong 404 permits nothing, and the next pass repeats it. */
    private void throwIfNextRecordExists() {
        var nextRecord = new EpochKey(store.containerId(), getJournal().epoch() + 1);
        if (store.objects().exists(nextRecord.format())) {
            throw new FencedException(nextRecord, "a later epoch exists");
        }
    }

    private boolean isResolved(ChunkKey key) {
        JournalState journal = getJournal();
        return switch (key) {
            case TableKey table -> !isLive(table) || tryRead(() -> verifyTable(store, table));
            case EpochKey epoch -> tryRead(() -> verifyEpochRecord(epoch, journal.epoch()));
            // Its checkpoint decides which ranges remain damaged.
            case LogKey chunk when journal.isLiveLog(chunk) -> false;
            default -> tryRead(() -> damage.getRanges(key.format()).forEach(this::verifyAndRemoveRange));
        };
    }

    static void verifyTable(ContainerStore store, TableKey key) {
        byte[] bytes =
                store.objects().readBytes(key.format(), ByteRange.all()).orElseThrow(() -> newMissingException(key));
        TableChunkDecoder.decodeCorrectedRows(store.clusterId(), key, bytes);
    }

    private void verifyEpochRecord(EpochKey key, long ownEpoch) {
        if (EpochRecord.read(store, key.epoch()).isEmpty() && key.epoch() <= ownEpoch) {
            throw newMissingException(key);
        }
    }

    private void verifyAndRemoveRange(Damage.DamagedRange range) {
        verifyRange(range);
        damage.removeRange(range);
    }

    private void verifyRange(Damage.DamagedRange range) {
        context.host()
                .readDurable(version -> version.metadata().findExtent(range.segmentId(), range.startOffset()))
                .filter(extent -> extent.chunk().format().equals(range.key()))
                .ifPresent(extent -> {
                    // A longer range failed as a whole, and a shortened object lacks at least its last byte.
                    long lastOffset = Math.min(range.endOffset(), extent.getEndOffset()) - 1;
                    // A store that cuts a response may still serve the last byte.
                    boolean readsWholeRange = extent.isInLog()
                            || damage.findFailure(extent.chunk())
                                    .filter(CorruptObjectException::isRetryable)
                                    .isPresent();
                    long offset = readsWholeRange ? range.startOffset() : lastOffset;
                    extents.readRange(extent, offset, (int) (lastOffset + 1 - offset))
                            .release();
                });
    }

    private JournalState getJournal() {
        return context.host().getDurableVersion().journal();
    }

    private static CorruptObjectException newMissingException(ChunkKey key) {
        return CorruptObjectException.forMissingObject(key, "it has not been restored");
    }

    @CanIgnoreReturnValue
    private static boolean tryRead(Runnable read) {
        try {
            read.run();
            return true;
        } catch (CorruptObjectException _) {
            return false;
        }
    }
}
