package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.Observed;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Lower bounds on the commit times of a segment's appends: their creation, and the start of each read that lacked them. */
final class MinCommitTimes {
    /** The latest start of a read that returned at most each length. */
    private final NavigableMap<Long, Long> readMillisByLength = new TreeMap<>();

    MinCommitTimes(History run, History segment) {
        // A machine can be suspended between the store's last response and the commit, which no clock shows.
        if (!run.getRarePaths().contains(RarePath.MACHINE_RESUMED)) {
            for (Observed read : segment.getEvents(Observed.class)) {
                readMillisByLength.merge(read.info().length(), read.span().startMillis(), Math::max);
            }
        }
        long latestMillis = 0;
        for (Map.Entry<Long, Long> entry : readMillisByLength.entrySet()) {
            latestMillis = Math.max(latestMillis, entry.getValue());
            entry.setValue(latestMillis);
        }
    }

    long findTimeMillis(Acknowledged append) {
        Map.Entry<Long, Long> read = readMillisByLength.floorEntry(append.offset());
        return Math.max(append.payload().createMillis(), read == null ? 0 : read.getValue());
    }
}
