package io.epochstore.core.retention;

import com.google.common.collect.Comparators;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.checkpoint.Urgency;
import io.epochstore.core.gc.GcSettings;
import io.epochstore.core.maintenance.MaintenanceContext;
import io.epochstore.core.maintenance.MaintenanceLoop;
import io.epochstore.core.metadata.MetadataBatch;
import io.epochstore.core.metadata.MetadataView;
import io.epochstore.core.metadata.WriterRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Removes the rows of writers that are idle and whose last append is truncated. The second condition means that a retry
 * can never duplicate a retained append, however late it comes. Thread-safe.
 */
public final class WriterExpirer {
    /** The number of sweeps per idle timeout: about one an hour at the default of seven days. */
    private static final int SWEEPS_PER_TIMEOUT = 168;

    private static final UUID LOWEST_WRITER_ID = new UUID(0, 0);

    private final MaintenanceContext context;
    private final GcSettings settings;
    private final ExpiryClock clock;
    private final MaintenanceLoop loop;

    // Confined to the loop.
    private @Nullable WriterKey nextKey;
    private boolean sweepsFromLowestKey;

    /** What expiry needs of a row, whose offsets can take 32 KB. */
    private record Activity(WriterKey key, long lastActiveTimeMillis, long lastAppendEndOffset) {
        static Activity of(WriterRow row) {
            return new Activity(row.getKey(), row.lastActiveTimeMillis(), row.lastAppendEndOffset());
        }
    }

    public WriterExpirer(MaintenanceContext context, GcSettings settings, ExpiryClock clock) {
        this.context = context;
        this.settings = settings;
        this.clock = clock;
        this.loop = new MaintenanceLoop("writer-expiry", context);
    }

    public void start() {
        loop.start(this::runPass);
    }

    private Duration runPass() {
        OptionalLong timeMillis = clock.readSafeTimeMillis();
        if (timeMillis.isEmpty()) {
            return settings.interval();
        }
        long cutoffMillis =
                timeMillis.getAsLong() - settings.writerIdleTimeout().toMillis();
        WriterKey firstKey =
                nextKey != null ? nextKey : new WriterKey(Sweeps.chooseFirstSegmentId(context), LOWEST_WRITER_ID);
        // The additional row is the first of the next page.
        List<Activity> page = context.host()
                .readDurable(version -> version.metadata()
                        .scanAllWriters(firstKey)
                        .limit(settings.batchSize() + 1L)
                        .map(Activity::of)
                        .toList());
        boolean lastPage = page.size() <= settings.batchSize();
        nextKey = lastPage ? new WriterKey(0, LOWEST_WRITER_ID) : page.getLast().key();
        List<WriterKey> expiredKeys =
                context.host().readDurable(version -> findExpiredKeys(version.metadata(), page, cutoffMillis));
        if (!expiredKeys.isEmpty()) {
            loop.commitTransaction(
                    Urgency.NEXT_CHECKPOINT,
                    transaction -> deleteIfStillExpired(transaction.rows(), expiredKeys, cutoffMillis));
        }
        if (!lastPage) {
            return settings.interval();
        }
        // The first sweep began at a random key, so the rows below that key are still due.
        boolean coveredAllRows = sweepsFromLowestKey;
        sweepsFromLowestKey = true;
        return coveredAllRows
                ? Comparators.max(
                        settings.interval(), settings.writerIdleTimeout().dividedBy(SWEEPS_PER_TIMEOUT))
                : settings.interval();
    }

    /** A checkpoint may have updated a row since the scan. */
    private static void deleteIfStillExpired(MetadataBatch rows, List<WriterKey> keys, long cutoffMillis) {
        List<Activity> writers = new ArrayList<>();
        rows.forEachWriter(keys, (_, row) -> row.map(Activity::of).ifPresent(writers::add));
        findExpiredKeys(rows, writers, cutoffMillis).forEach(rows::deleteWriter);
    }

    private static List<WriterKey> findExpiredKeys(MetadataView rows, List<Activity> writers, long cutoffMillis) {
        long minCommitMillis = rows.findMinCommitTimeMillis(cutoffMillis);
        return writers.stream()
                .filter(writer -> writer.lastActiveTimeMillis() < minCommitMillis)
                .filter(writer -> rows.getSegment(writer.key().segmentId())
                        .filter(segment -> writer.lastAppendEndOffset() <= segment.startOffset())
                        .isPresent())
                .map(Activity::key)
                .toList();
    }
}
