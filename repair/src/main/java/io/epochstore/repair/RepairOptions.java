package io.epochstore.repair;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.repair.fsck.FsckOptions;
import java.util.List;
import java.util.Optional;

/**
 * What a repair checks and changes.
 *
 * @param check how much of each container is checked for damage
 * @param reportedKeys objects that a node has reported as damaged. They are checked in full, whatever {@code check} says
 * @param assumesOneHistory whether the operator states that no chunk of formats 1 to 5 is from a history that a restore discarded
 * @param decision replaces the check
 * @param tables the shape of the rebuilt tables
 * @param pageSize how many extents of one segment are processed at a time
 */
public record RepairOptions(
        FsckOptions check,
        List<ChunkKey> reportedKeys,
        boolean dryRun,
        boolean assumesOneHistory,
        Optional<Decision> decision,
        TableSettings tables,
        int pageSize) {
    private static final int DEFAULT_PAGE_SIZE = 2048;

    /** Checks every retained byte, and repairs. */
    public static final RepairOptions DEFAULT =
            of(FsckOptions.FULL, List.of(), /* dryRun= */ false, /* assumesOneHistory= */ false);

    public RepairOptions {
        reportedKeys = List.copyOf(reportedKeys);
        checkArgument(pageSize > 0, "pageSize %s is not positive", pageSize);
    }

    public static RepairOptions of(
            FsckOptions check, List<ChunkKey> reportedKeys, boolean dryRun, boolean assumesOneHistory) {
        return new RepairOptions(
                check,
                reportedKeys,
                dryRun,
                assumesOneHistory,
                Optional.empty(),
                TableSettings.DEFAULT,
                DEFAULT_PAGE_SIZE);
    }

    public RepairOptions withDecision(Decision newDecision) {
        return new RepairOptions(
                check, reportedKeys, dryRun, assumesOneHistory, Optional.of(newDecision), tables, pageSize);
    }
}
