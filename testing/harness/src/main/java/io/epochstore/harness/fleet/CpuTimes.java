package io.epochstore.harness.fleet;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The clock ticks of all of a Linux machine's cores. Steal is the time for which a hypervisor ran something else. */
record CpuTimes(long totalTicks, long stealTicks) {
    /** The columns up to steal. The later ones are parts of the first two. */
    private static final int COLUMN_COUNT = 8;

    static CpuTimes readCurrent() throws IOException {
        return parseLine(Files.readAllLines(Path.of("/proc/stat")).getFirst());
    }

    static CpuTimes parseLine(String line) {
        List<Long> ticks = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(line)
                .skip(1)
                .limit(COLUMN_COUNT)
                .map(Long::valueOf)
                .toList();
        return new CpuTimes(ticks.stream().mapToLong(Long::longValue).sum(), ticks.getLast());
    }

    /** Returns the share of steal since {@code earlier}, rounded to a tenth of a percent. */
    double computeStealPercent(CpuTimes earlier) {
        return Math.round(1000.0 * (stealTicks - earlier.stealTicks) / Math.max(1, totalTicks - earlier.totalTicks))
                / 10.0;
    }
}
