package io.epochstore.core.container;

import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceHost;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.maintenance.job.PassPermits;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.core.write.commit.CommitClock;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * Stores the suspect intervals of the {@link CommitClock}. Expiry and lookups by time treat the commits of an interval as
 * made at its end. The first owner that sees the clocks agree closes it, which may be a successor. It likewise
 * closes an interval that a checkpoint ended in the future, because the store's clock was ahead.
 */
final class SuspectIntervalRecorder {
    private static final int MAX_CLOSED_INTERVALS = 4096;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

    /** The delay while no interval ends this far ahead. Opening one wakes the loop, but a checkpoint does not. */
    private static final Duration IDLE_INTERVAL = Duration.ofMinutes(1);

    private final EpochContext context;
    private final MaintenanceHost host;
    private final CommitClock clock;
    private final MaintenanceLoop loop;

    SuspectIntervalRecorder(EpochContext context, MaintenanceHost host, CommitClock clock) {
        this.context = context;
        this.host = host;
        this.clock = clock;
        // Commits may depend on this job, so it shares its permits with no other container.
        this.loop = new MaintenanceLoop("suspect-interval", new MaintenanceContext(host, context, new PassPermits()));
    }

    void start() {
        loop.start(this::closeIntervalIfClocksAgree);
    }

    /** Opens an interval, unless one has begun, and then runs {@code onOpened}. Both happen on the epoch's executor. */
    void openInterval(List<LiveChunk> liveLog, Runnable onOpened) {
        clock.tryBeginSuspectInterval(liveLog)
                .ifPresent(startMillis -> context.startTask("open-suspect-interval", () -> {
                    // Running on the loop orders this after a closing in progress, and wakes the loop.
                    loop.runExclusively(() -> loop.commitTransaction(
                            Urgency.IMMEDIATE, transaction -> transaction.rows().openSuspectInterval(startMillis)));
                    // Log chunks will depend on this record, and nothing may depend on the last one.
                    host.ensureSuperseded(host.getDurableVersion());
                    context.executor().execute(() -> {
                        clock.confirmSuspectInterval();
                        onOpened.run();
                    });
                }));
    }

    private Duration closeIntervalIfClocksAgree() {
        // Listing them before the clocks are read spares the interval of any later commit.
        long minEndMillis = context.environment().clock().currentTimeMillis() + IDLE_INTERVAL.toMillis();
        List<Long> oldEndsMillis = host.readDurable(version -> version.metadata()
                .scanSuspectEnds(minEndMillis)
                .limit(MAX_CLOSED_INTERVALS)
                .toList());
        if (oldEndsMillis.isEmpty()) {
            return IDLE_INTERVAL;
        }
        // The executor orders this against commits: later ones are not suspect, or open another interval.
        OptionalLong endMillis = context.getScheduler().await(context.executor().submit(clock::tryEndSuspectInterval));
        if (endMillis.isEmpty()) {
            return POLL_INTERVAL;
        }
        loop.commitTransaction(
                Urgency.IMMEDIATE,
                transaction -> transaction.rows().closeSuspectIntervals(oldEndsMillis, endMillis.getAsLong()));
        return POLL_INTERVAL;
    }
}
