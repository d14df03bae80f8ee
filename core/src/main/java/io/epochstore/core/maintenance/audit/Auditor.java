package io.epochstore.core.maintenance.audit;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.maintenance.audit.AuditState.Rotation;
import io.epochstore.core.maintenance.audit.AuditState.Stage;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Parallel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the search for chunks that a late PUT re-created after their deletion. Thread-safe.
 *
 * <p>The schedule and the cursor are durable and follow the store's clock, so takeovers neither reset nor delay them.
 */
public final class Auditor {
    private static final int MAX_CONCURRENT_EPOCHS = 8;
    private static final int ROTATION_PAGES_PER_STEP = 2;

    /** Limits the rate of listings while many epochs are due. */
    private static final Duration MIN_PASS_DELAY = Duration.ofSeconds(1);

    private final MaintenanceContext context;
    private final GcSettings settings;
    private final OrphanScanner scanner;
    private final MaintenanceLoop loop;

    public Auditor(MaintenanceContext context, GcSettings settings) {
        this.context = context;
        this.settings = settings;
        this.scanner = new OrphanScanner(context);
        this.loop = new MaintenanceLoop("audit", context);
    }

    public void start() {
        loop.start(this::runPass);
    }

    /** Lists all epochs from {@code minimumEpoch} on, without pacing, and blocks until their orphans are marked. */
    public void auditEpochs(long minimumEpoch) {
        loop.runExclusively(() -> {
            if (minimumEpoch <= Format.FIRST_EPOCH) {
                scanner.auditPrefix(formatContainerPrefix());
            } else {
                forEachEpoch(minimumEpoch, getOwnEpoch(), epoch -> scanner.auditPrefix(formatEpochPrefix(epoch)));
            }
        });
    }

    private Duration runPass() {
        Optional<AuditState> stored = context.host()
                .readDurable(version -> version.metadata().getAuditState())
                .map(AuditState::decode);
        AuditState state = stored.orElseGet(() -> new AuditState(List.of(), scheduleRotation(null)));
        List<Duration> delays = settings.fencedEpochAuditDelays();
        var next = new AuditState(
                IntStream.range(0, delays.size())
                        .mapToObj(index -> advanceStage(state.getStage(index), delays.get(index)))
                        .toList(),
                advanceRotation(state.rotation()));
        if (stored.isEmpty() || !next.equals(state)) {
            loop.commitTransaction(
                    Urgency.IMMEDIATE, transaction -> transaction.rows().putAuditState(next.encode()));
        }
        long dueTimeMillis = next.stages().stream()
                .filter(Stage::isScheduled)
                .mapToLong(Stage::dueTimeMillis)
                .reduce(next.rotation().dueTimeMillis(), Math::min);
        return Duration.ofMillis(Math.clamp(
                        dueTimeMillis - context.getTimeMillis(),
                        0,
                        settings.auditRotationInterval().toMillis()))
                .plus(MIN_PASS_DELAY);
    }

    private Stage advanceStage(Stage stage, Duration delay) {
        long auditedEpoch = stage.auditedEpoch();
        if (stage.isScheduled() && isDue(stage.dueTimeMillis(), delay)) {
            auditedEpoch = Math.min(stage.scheduledEpoch(), auditedEpoch + MAX_CONCURRENT_EPOCHS);
            forEachEpoch(stage.auditedEpoch() + 1, auditedEpoch, scanner::auditFencedEpoch);
        }
        long lastFencedEpoch = getOwnEpoch() - 1;
        return auditedEpoch == stage.scheduledEpoch() && auditedEpoch < lastFencedEpoch
                ? new Stage(auditedEpoch, lastFencedEpoch, context.getTimeMillis() + delay.toMillis())
                : new Stage(auditedEpoch, stage.scheduledEpoch(), stage.dueTimeMillis());
    }

    private Rotation advanceRotation(Rotation rotation) {
        if (!isDue(rotation.dueTimeMillis(), settings.auditRotationInterval())) {
            return rotation;
        }
        // System chunks are collected within seconds, so a delayed PUT can re-create one without a takeover.
        scanner.auditSystemSegments(getOwnEpoch());
        String cursor = auditRotationPage(rotation.listCursor());
        for (int pageCount = 1; pageCount < ROTATION_PAGES_PER_STEP && cursor != null; pageCount++) {
            cursor = auditRotationPage(cursor);
        }
        return scheduleRotation(cursor);
    }

    private @Nullable String auditRotationPage(@Nullable String cursor) {
        String prefix = formatContainerPrefix();
        try {
            return scanner.auditPage(prefix, cursor);
        } catch (ObjectStoreException failure) {
            if (cursor == null || failure.isRetryable()) {
                throw failure;
            }
            // A store may reject an old cursor.
            return scanner.auditPage(prefix, null);
        }
    }

    private Rotation scheduleRotation(@Nullable String cursor) {
        return new Rotation(
                cursor,
                context.getTimeMillis() + settings.auditRotationInterval().toMillis());
    }

    /** A due time far beyond its {@code delay} came from a wrong clock, and must not suspend the audit. */
    private boolean isDue(long dueTimeMillis, Duration delay) {
        long remainingMillis = dueTimeMillis - context.getTimeMillis();
        return remainingMillis <= 0
                || remainingMillis > delay.plus(settings.maxClockSkew()).toMillis();
    }

    private void forEachEpoch(long firstEpoch, long lastEpoch, Consumer<Long> action) {
        Parallel.forEach(
                context.getScheduler(),
                "audit-epoch",
                MAX_CONCURRENT_EPOCHS,
                LongStream.rangeClosed(firstEpoch, lastEpoch).boxed().toList(),
                action);
    }

    private String formatContainerPrefix() {
        return ChunkKey.formatContainerPrefix(context.store().containerId());
    }

    private String formatEpochPrefix(long epoch) {
        return ChunkKey.formatEpochPrefix(context.store().containerId(), epoch);
    }

    private long getOwnEpoch() {
        return context.host().getDurableVersion().journal().epoch();
    }
}
