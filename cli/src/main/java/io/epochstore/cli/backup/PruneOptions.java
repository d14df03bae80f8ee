package io.epochstore.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.backup.Pruner;
import io.epochstore.backup.repository.Backup;
import io.epochstore.cli.config.Quantities;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which backups a prune keeps. A backup stays if any given option keeps it. */
final class PruneOptions {
    @Option(
            names = "--keep-last",
            paramLabel = "N",
            converter = Quantities.CountConverter.class,
            description = "Keep the latest N backups.")
    private @Nullable Integer keptCount;

    @Option(
            names = "--keep-within",
            paramLabel = "DURATION",
            converter = Quantities.DurationConverter.class,
            description =
                    "Keep the backups that ended at most this long before the start of the latest one, or before now if that is earlier.")
    private @Nullable Duration keptAge;

    @Option(
            names = "--sweep",
            description = "List the whole repository for leaked objects, even if no backup was interrupted.")
    private boolean sweep;

    @Option(
            names = "--force",
            description =
                    "Also drop a backup that is being read, or that may have the only copy of held, damaged or lost bytes.")
    private boolean force;

    @Option(names = "--dry-run", description = "Only print the backups that would be dropped.")
    private boolean dryRun;

    void validateOptions() {
        checkArgument(keptCount != null || keptAge != null || sweep, "specify --keep-last, --keep-within or --sweep");
    }

    Pruner.Sweep getSweep() {
        return sweep ? Pruner.Sweep.ALWAYS : Pruner.Sweep.IF_NEEDED;
    }

    boolean isForced() {
        return force;
    }

    boolean isDryRun() {
        return dryRun;
    }

    /**
     * Ages count from the latest backup, so that a period of failed backups, or one wrong clock, drops nothing early. A backup ages from
     * its end, since one that repeats a container has the start time of its predecessor.
     */
    List<Backup> selectObsolete(List<Backup> backups, long nowMillis) {
        if (backups.isEmpty() || (keptCount == null && keptAge == null)) {
            return List.of();
        }
        long minEndMillis = keptAge == null
                ? Long.MAX_VALUE
                : Math.min(nowMillis, backups.getLast().startTimeMillis()) - keptAge.toMillis();
        return backups.stream()
                .limit(Math.max(0, backups.size() - Objects.requireNonNullElse(keptCount, 1)))
                .filter(backup -> backup.endTimeMillis() < minEndMillis)
                .toList();
    }
}
