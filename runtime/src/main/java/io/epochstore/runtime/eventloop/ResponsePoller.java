package io.epochstore.runtime.eventloop;

import static io.epochstore.runtime.eventloop.ResponseReader.PASS_INTERVAL;

import io.netty.util.concurrent.ScheduledFuture;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one loop's deferrable responses in passes, at multiples of {@link ResponseReader#PASS_INTERVAL}. Confined to that loop.
 *
 * <p>A pass is scheduled only if it replaces several wake-ups. So a busy loop, a single request and the last few overdue ones are
 * read on arrival. See journal/decisions/polling.md.
 */
final class ResponsePoller {
    private static final int MIN_PENDING_COUNT = 2;
    private static final int MIN_OVERDUE_COUNT = 4;

    private final MeteredEventLoop loop;
    private final Set<ResponseReader> readers = new LinkedHashSet<>();
    private boolean changed;
    private @Nullable ScheduledFuture<?> passTimer;
    private long passNanos;

    ResponsePoller(MeteredEventLoop loop) {
        this.loop = loop;
    }

    void addReader(ResponseReader reader) {
        readers.add(reader);
        changed = true;
    }

    boolean removeReader(ResponseReader reader) {
        boolean removed = readers.remove(reader);
        changed |= removed;
        return removed;
    }

    /** Reads every deferred response that has arrived. */
    void readResponses() {
        if (!readers.isEmpty()) {
            changed = true;
            // A response may start another exchange.
            List.copyOf(readers).forEach(reader -> reader.getSocket().readAvailableInput());
        }
    }

    /** Decides which responses wait for a pass, and schedules it. The loop calls this before it waits for its sockets. */
    void planPass() {
        if (!changed) {
            return;
        }
        changed = false;
        long nowNanos = System.nanoTime();
        boolean busy = loop.isBusy();
        int overdueCount = 0;
        for (ResponseReader reader : readers) {
            overdueCount += roundToPass(reader.getDueNanos()) - nowNanos <= 0 ? 1 : 0;
        }
        boolean defersOverdue = !busy && overdueCount >= MIN_OVERDUE_COUNT;
        boolean defersPending = defersOverdue || (!busy && readers.size() - overdueCount >= MIN_PENDING_COUNT);
        long nextPassDelayNanos = PASS_INTERVAL.toNanos() - Math.floorMod(nowNanos, PASS_INTERVAL.toNanos());
        long minDelayNanos = Long.MAX_VALUE;
        for (ResponseReader reader : readers) {
            long delayNanos = roundToPass(reader.getDueNanos()) - nowNanos;
            boolean deferred = delayNanos > 0 ? defersPending : defersOverdue;
            reader.getSocket().setDeferred(deferred);
            if (deferred) {
                minDelayNanos = Math.min(minDelayNanos, Math.max(delayNanos, nextPassDelayNanos));
            }
        }
        schedulePass(nowNanos, minDelayNanos);
    }

    private static long roundToPass(long timeNanos) {
        long intervalNanos = PASS_INTERVAL.toNanos();
        return Math.floorDiv(timeNanos + intervalNanos / 2, intervalNanos) * intervalNanos;
    }

    private void schedulePass(long nowNanos, long delayNanos) {
        if (passTimer != null) {
            if (passNanos - nowNanos == delayNanos) {
                return;
            }
            passTimer.cancel(false);
            passTimer = null;
        }
        if (delayNanos != Long.MAX_VALUE) {
            passNanos = nowNanos + delayNanos;
            passTimer = loop.scheduleWithoutSlack(this::runPass, delayNanos);
        }
    }

    private void runPass() {
        passTimer = null;
        readResponses();
    }
}
