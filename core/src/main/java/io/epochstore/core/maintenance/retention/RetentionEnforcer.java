package io.epochstore.core.maintenance.retention;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Truncates segments according to their retention policies. Thread-safe.
 *
 * <p>It truncates only at samples of the extents' time indexes, rounding toward keeping more. These are append
 * boundaries with exact commit times, so no append is split and no byte is removed early.
 */
public final class RetentionEnforcer {
    private static final int MAX_CACHED_SEGMENTS = 100_000;

    private final MaintenanceContext context;
    private final GcSettings settings;
    private final ExpiryClock clock;
    private final MaintenanceLoop loop;
    private final BooleanSupplier paused;

    /**
     * By segment id, a lower bound on the time of the oldest retained sample. Truncation and compaction only raise that
     * time, so a sweep reads no extent of a segment until something in it can have expired.
     */
    private final Cache<Long, Long> oldestSampleMillis = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_SEGMENTS)
            .build();

    /** Confined to the loop; empty before the first pass. */
    private OptionalLong nextSegmentId = OptionalLong.empty();

    public RetentionEnforcer(
            MaintenanceContext context, GcSettings settings, ExpiryClock clock, BooleanSupplier paused) {
        this.context = context;
        this.settings = settings;
        this.clock = clock;
        this.paused = paused;
        this.loop = new MaintenanceLoop("retention", context);
    }

    public void start() {
        loop.start(this::runPass);
    }

    /** Blocks until the truncations of the pass in progress, if any, are committed. */
    public void awaitCurrentPass() {
        loop.runExclusively(() -> {});
    }

    public boolean isPaused() {
        return paused.getAsBoolean() || clock.isSkewed();
    }

    private Duration runPass() {
        // At time 0 nothing has expired by age, and size limits still apply.
        long timeMillis = clock.readSafeTimeMillis().orElse(0);
        if (paused.getAsBoolean()) {
            return settings.interval();
        }
        boolean firstPass = nextSegmentId.isEmpty();
        long firstSegmentId = nextSegmentId.orElseGet(this::chooseFirstSegmentId);
        List<SegmentRow> page = context.host()
                .readDurable(version -> version.metadata()
                        .scanSegments(firstSegmentId)
                        .limit(settings.batchSize())
                        .toList());
        boolean lastPage = page.size() < settings.batchSize();
        nextSegmentId = OptionalLong.of(lastPage ? 0 : page.getLast().segmentId() + 1);
        truncateSegments(
                page.stream()
                        .filter(segment -> mayExceedPolicy(segment, timeMillis))
                        .toList(),
                timeMillis);
        return lastPage && !firstPass ? settings.interval() : Duration.ZERO;
    }

    private void truncateSegments(List<SegmentRow> segments, long timeMillis) {
        List<Long> offsets = context.host()
                .readDurable(version -> context.lookUpInParallel(
                        "retention-lookup",
                        segments,
                        segment -> Math.max(
                                findSizeLimitOffset(version.metadata(), segment),
                                findAgeLimitOffset(version.metadata(), segment, timeMillis))));
        List<CompletableFuture<Void>> truncations = new ArrayList<>();
        for (int index = 0; index < segments.size(); index++) {
            SegmentRow segment = segments.get(index);
            if (offsets.get(index) > segment.startOffset()) {
                truncations.add(context.host()
                        .truncateForRetention(segment.segmentId(), offsets.get(index), segment.retention()));
            }
        }
        context.getScheduler().await(CompletableFuture.allOf(truncations.toArray(CompletableFuture<?>[]::new)));
    }

    private boolean mayExceedPolicy(SegmentRow segment, long timeMillis) {
        return !segment.isDeleted()
                && segment.startOffset() < segment.length()
                && (exceedsSizeLimit(segment) || mayExceedAgeLimit(segment, timeMillis));
    }

    private static boolean exceedsSizeLimit(SegmentRow segment) {
        long maxSizeBytes = segment.retention().maxSizeBytes();
        return maxSizeBytes > 0 && segment.length() - segment.startOffset() > maxSizeBytes;
    }

    private boolean mayExceedAgeLimit(SegmentRow segment, long timeMillis) {
        long maxAgeMillis = segment.retention().maxAgeMillis();
        return maxAgeMillis > 0
                && Objects.requireNonNullElse(oldestSampleMillis.getIfPresent(segment.segmentId()), 0L)
                        < timeMillis - maxAgeMillis;
    }

    private static long findSizeLimitOffset(MetadataView rows, SegmentRow segment) {
        if (!exceedsSizeLimit(segment)) {
            return 0;
        }
        long limitOffset = segment.length() - segment.retention().maxSizeBytes();
        return rows.findExtent(segment.segmentId(), limitOffset)
                .map(extent -> extent.timeIndex().samples().stream()
                        .mapToLong(TimeIndex.Sample::endOffset)
                        .filter(offset -> offset <= limitOffset)
                        .max()
                        .orElse(extent.startOffset()))
                .orElse(0L);
    }

    private long findAgeLimitOffset(MetadataView rows, SegmentRow segment, long timeMillis) {
        if (!mayExceedAgeLimit(segment, timeMillis)) {
            return 0;
        }
        long cutoffMillis =
                rows.findMinCommitTimeMillis(timeMillis - segment.retention().maxAgeMillis());
        if (segment.lastCommitTimeMillis() < cutoffMillis) {
            return segment.length();
        }
        long offset = rows.findOffsetByTime(segment.segmentId(), segment.startOffset(), cutoffMillis)
                .orElse(0);
        if (offset == segment.startOffset()) {
            rows.findExtent(segment.segmentId(), offset).stream()
                    .flatMap(extent -> extent.timeIndex().samples().stream())
                    .filter(sample -> sample.endOffset() > offset)
                    .findFirst()
                    .ifPresent(sample -> oldestSampleMillis.put(segment.segmentId(), sample.timeMillis()));
        }
        return offset;
    }

    /** The cursor is not durable: if each epoch started at the lowest id, frequent takeovers would starve the highest. */
    private long chooseFirstSegmentId() {
        long nextSerial =
                context.host().readDurable(version -> version.metadata().getCounter(Counter.NEXT_SERIAL));
        return context.environment().random().nextLong(nextSerial + 1) * Format.MAX_CONTAINERS;
    }
}
