package io.epochstore.core.container;

import io.epochstore.core.checkpoint.Urgency;
import io.epochstore.core.commit.CommitClock;
import io.epochstore.core.epoch.EpochContext;
import io.epochstore.core.maintenance.MaintenanceContext;
import io.epochstore.core.maintenance.MaintenanceHost;
import io.epochstore.core.maintenance.MaintenanceLoop;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Stores the suspect intervals of the {@link CommitClock}. Expiry and lookups by time treat the commits of an interval as
 * made at its end. The first owner that sees the clocks agree closes it, which may be a successor.
 */
final class SuspectIntervalRecorder {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

    /** Opening an interval wakes the loop, so it has no work while none is open. */
    private static final Duration IDLE_INTERVAL = Duration.ofDays(1);

    private final EpochContext context;
    private final MaintenanceHost host;
    private final CommitClock clock;
    private final MaintenanceLoop loop;

    SuspectIntervalRecorder(EpochContext context, MaintenanceHost host, CommitClock clock) {
        this.context = context;
        this.host = host;
        this.clock = clock;
        this.loop = new MaintenanceLoop(
                "suspect-interval", new MaintenanceContext(host, context.store(), context.environment()));
    }

    void start() {
        loop.start(this::closeIntervalIfClocksAgree);
    }

    /** Opens an interval, unless one has begun, and then runs {@code onOpened}. Both happen on the epoch's executor. */
    void openInterval(Runnable onOpened) {
        clock.tryBeginSuspectInterval()
                .ifPresent(startMillis -> context.startTask("open-suspect-interval", () -> {
                    // Running on the loop orders this after a closing in progress, and wakes the loop.
                    loop.runExclusively(() -> loop.commitTransaction(
                            Urgency.IMMEDIATE, transaction -> transaction.rows().openSuspectInterval(startMillis)));
                    context.executor().execute(() -> {
                        clock.confirmSuspectInterval();
                        onOpened.run();
                    });
                }));
    }

    private Duration closeIntervalIfClocksAgree() {
        if (!host.readDurable(version -> version.metadata().hasOpenSuspectInterval())) {
            return IDLE_INTERVAL;
        }
        // The executor orders this against commits: later ones are not suspect, or open another interval.
        OptionalLong endMillis = context.getScheduler().await(context.executor().submit(clock::tryEndSuspectInterval));
        if (endMillis.isEmpty()) {
            return POLL_INTERVAL;
        }
        loop.commitTransaction(
                Urgency.IMMEDIATE, transaction -> transaction.rows().closeSuspectInterval(endMillis.getAsLong()));
        return IDLE_INTERVAL;
    }
}
