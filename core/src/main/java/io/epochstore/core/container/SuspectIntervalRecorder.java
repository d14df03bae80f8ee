package io.epochstore.core.container;

import io.epochstore.core.checkpoint.MaintenanceContext;
import io.epochstore.core.checkpoint.MaintenanceHost;
import io.epochstore.core.checkpoint.MaintenanceLoop;
import io.epochstore.core.checkpoint.Urgency;
import io.epochstore.core.command.CommandProcessor;
import io.epochstore.core.commit.CommitClock;
import io.epochstore.core.epoch.EpochContext;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Records the intervals of commit times that may be earlier than the real time.
 *
 * <p>An owner that starts with its clock far ahead of the store's cannot tell which is wrong. It opens a suspect interval
 * before its first commit, so every metadata version that contains such a commit also contains the interval. The first
 * owner that sees the clocks agree closes it. Expiry and lookups by time treat the interval's commits as made at its end.
 *
 * <p>A commit after which either clock has jumped ahead opens an interval too, no later than its checkpoint.
 */
final class SuspectIntervalRecorder {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

    /** Opening an interval wakes the loop, so it has no work while none is open. */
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
        if (clock.isSuspect()) {
            commands.suspendUntilRecorded(this::openInterval, startLoop);
        } else {
            startLoop.run();
        }
    }

    /** Call it on the epoch's executor, before the committed chunk can join a checkpoint. */
    void checkCommitTime(long commitTimeMillis) {
        if (clock.suspectIfLagging()) {
            CompletableFuture<?> opened = submitOpening(commitTimeMillis);
            // Each request is followed by a pass.
            context.getScheduler()
                    .start(
                            "suspect-interval",
                            () -> loop.runExclusively(
                                    () -> context.getScheduler().await(opened)));
        }
    }

    private void openInterval(long startMillis) {
        if (!hasOpenInterval()) {
            context.getScheduler().await(submitOpening(startMillis));
        }
    }

    private CompletableFuture<?> submitOpening(long startMillis) {
        return maintenance.submitTransaction(
                Urgency.IMMEDIATE, transaction -> transaction.rows().openSuspectInterval(startMillis));
    }

    private boolean hasOpenInterval() {
        return maintenance.host().readDurable(version -> version.metadata().hasOpenSuspectInterval());
    }

    private Duration closeIntervalIfClocksAgree() {
        if (!hasOpenInterval()) {
            return IDLE_INTERVAL;
        }
        Scheduler scheduler = context.getScheduler();
        Optional<CompletableFuture<?>> closing =
                scheduler.await(context.executor().submit(this::submitClosingIfClocksAgree));
        closing.ifPresent(scheduler::await);
        return closing.isPresent() ? IDLE_INTERVAL : POLL_INTERVAL;
    }

    /**
     * Runs on the executor, which orders it against commits: earlier ones precede the interval's end, and later ones use
     * the new anchor and can open only a later interval.
     */
    private Optional<CompletableFuture<?>> submitClosingIfClocksAgree() {
        OptionalLong endMillis = clock.anchorIfClocksAgree();
        if (endMillis.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(maintenance.submitTransaction(
                Urgency.IMMEDIATE, transaction -> transaction.rows().closeSuspectInterval(endMillis.getAsLong())));
    }
}
