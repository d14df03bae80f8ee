package io.epochstore.kafka.wire;

import io.epochstore.server.memory.EvictingBudget;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Permits the eviction of a connection's request frames once its event loop has confirmed their stall. A pause of the node would otherwise
 * look like a stall of all its clients. Confined to that event loop, which reads the socket between two checks.
 */
final class StallMonitor {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    // The consecutive checks that confirm a stall. Complete frames wait for the node, unless they follow a long poll.
    private static final int PARTIAL_FRAME_CHECK_COUNT = 2;
    private static final int COMPLETE_FRAME_CHECK_COUNT = 30;

    private final EvictingBudget.Account frames;
    private final BooleanSupplier hasPartialFrame;
    private final ScheduledExecutorService eventLoop;
    private int stalledCheckCount;
    private boolean checkScheduled;

    StallMonitor(EvictingBudget.Account frames, BooleanSupplier hasPartialFrame, ScheduledExecutorService eventLoop) {
        this.frames = frames;
        this.hasPartialFrame = hasPartialFrame;
        this.eventLoop = eventLoop;
        frames.setEvictable(false);
    }

    /** Call it after each charge of a frame. The checks end with the last frame. */
    void scheduleCheck() {
        if (!checkScheduled && (frames.getChargedBytes() > 0 || stalledCheckCount > 0)) {
            checkScheduled = true;
            var _ = eventLoop.schedule(this::checkStall, CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private void checkStall() {
        checkScheduled = false;
        stalledCheckCount = frames.isStalled() ? stalledCheckCount + 1 : 0;
        frames.setEvictable(stalledCheckCount
                >= (hasPartialFrame.getAsBoolean() ? PARTIAL_FRAME_CHECK_COUNT : COMPLETE_FRAME_CHECK_COUNT));
        scheduleCheck();
    }
}
