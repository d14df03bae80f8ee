package io.epochstore.core.retention;

import io.epochstore.core.layout.Format;
import io.epochstore.core.maintenance.MaintenanceContext;
import io.epochstore.core.metadata.Counter;

/** What the jobs that cycle through all segments share. */
final class Sweeps {
    private Sweeps() {}

    /**
     * Returns a random segment id at which an epoch's first sweep starts. Sweep cursors are not durable: if each epoch
     * started at the lowest id, frequent takeovers would starve the highest. Blocks.
     */
    static long chooseFirstSegmentId(MaintenanceContext context) {
        long nextSerial =
                context.host().readDurable(version -> version.metadata().getCounter(Counter.NEXT_SERIAL));
        return context.environment().random().nextLong(nextSerial + 1) * Format.MAX_CONTAINERS;
    }
}
