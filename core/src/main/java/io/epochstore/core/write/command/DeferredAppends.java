package io.epochstore.core.write.command;

import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OneShotTimer;
import io.epochstore.core.write.commit.GroupCommit;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds appends until their log chunk is due, so that they are applied together. Rows and code are thus fetched into the
 * processor's cache once for each chunk, not for each request. Confined to the epoch's executor.
 */
final class DeferredAppends {
    private static final Duration DEFERRAL_PAUSE = Duration.ofSeconds(10);

    private final Clock clock;
    private final GroupCommit log;
    private final OneShotTimer timer;
    private final Queue<AppendCommand> commands = new ArrayDeque<>();
    private long payloadBytes;
    private long chargedBytes;
    private long resumeNanos;

    /** {@code onDue} must call {@link #drainTo}. */
    DeferredAppends(EpochContext context, GroupCommit log, Runnable onDue) {
        this.log = log;
        clock = context.environment().clock();
        timer = new OneShotTimer(context.executor(), onDue);
        resumeNanos = clock.nanoTime();
    }

    /** Returns false, without taking {@code command}, if it and the deferred appends should be applied now. */
    boolean tryAdd(AppendCommand command) {
        if (log.hasOpenChunk() || clock.nanoTime() - resumeNanos < 0) {
            return false;
        }
        long waitNanos = log.computeMaxWaitNanos(
                payloadBytes + command.getPayloadBytes(), chargedBytes + command.getChargedBytes());
        if (waitNanos == 0) {
            return false;
        }
        commands.add(command);
        payloadBytes += command.getPayloadBytes();
        chargedBytes += command.getChargedBytes();
        timer.startIfIdle(Duration.ofNanos(waitNanos));
        return true;
    }

    /** Defers nothing for a while. Call it when an append lacks a row, so that further loads overlap the commit interval. */
    void pauseDeferral() {
        resumeNanos = clock.nanoTime() + DEFERRAL_PAUSE.toNanos();
    }

    /** Removes all appends and passes them to {@code consumer} in arrival order. */
    void drainTo(Consumer<AppendCommand> consumer) {
        timer.cancel();
        payloadBytes = 0;
        chargedBytes = 0;
        while (!commands.isEmpty()) {
            consumer.accept(commands.remove());
        }
    }
}
