package io.epochstore.core.container;

import io.epochstore.core.checkpoint.MaintenanceContext;
import io.epochstore.core.checkpoint.MaintenanceHost;
import io.epochstore.core.checkpoint.MaintenanceLoop;
import io.epochstore.core.checkpoint.Urgency;
import io.epochstore.core.segment.CommandProcessor;
import io.epochstore.core.segment.CommitClock;
import io.epochstore.core.segment.EpochContext;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Records the intervals of commit times that may be earlier than the real time.
 *
 * <p>An owner that starts with its clock far ahead of the store's cannot tell which is wrong. It opens a suspect interval
 * before its first commit, so every metadata version that contains such a commit also contains the interval. The first
 * owner that sees the clocks agree closes it. Expiry and lookups by time treat the interval's commits as made at its end.
 */
final class SuspectIntervalRecorder {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

    /** Only the start of an epoch opens an interval, so no work remains once none is open. */
    private static final Duration IDLE_INTERVAL = Duration.ofDays(1);

    private final EpochContext context;
    private final MaintenanceContext maintenance;
    private final CommitClock clock;
    private final MaintenanceLoop loop;

    SuspectIntervalRecorder(EpochContext context, MaintenanceHost host, CommitClock clock) {
        this.context = context;
        this.maintenance = new MaintenanceContext(host, context.store(), context.environment());
        this.clock = clock;
        this.loop = new MaintenanceLoop("suspect-interval", maintenance);
    }

    /** Call it on the epoch's executor, before {@code commands} receives its first command. */
    void start(CommandProcessor commands) {
        Runnable startLoop = () -> loop.start(this::closeIntervalIfClocksAgree);
        if (clock.isInitiallySuspect()) {
            commands.suspendUntilRecorded(this::openInterval, startLoop);
        } else {
            startLoop.run();
        }
    }

    private void openInterval(long startMillis) {
        if (!hasOpenInterval()) {
            context.getScheduler()
                    .await(maintenance.submitTransaction(
                            Urgency.IMMEDIATE, transaction -> transaction.rows().openSuspectInterval(startMillis)));
        }
    }

    private boolean hasOpenInterval() {
        return maintenance.host().readDurable(version -> version.metadata().hasOpenSuspectInterval());
    }

    private Duration closeIntervalIfClocksAgree() {
        if (!hasOpenInterval()) {
            return IDLE_INTERVAL;
        }
        // The executor orders this against commits: earlier ones precede endMillis, and later ones use the new anchor.
        OptionalLong endMillis = context.getScheduler().await(context.executor().submit(clock::anchorIfClocksAgree));
        if (endMillis.isEmpty()) {
            return POLL_INTERVAL;
        }
        loop.commitTransaction(
                Urgency.IMMEDIATE, transaction -> transaction.rows().closeSuspectInterval(endMillis.getAsLong()));
        return IDLE_INTERVAL;
    }
}
