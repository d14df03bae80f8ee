package io.epochstore.core.tools.repair;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.tools.fsck.FsckOptions;
import java.util.List;

/**
 * What a repair checks and changes.
 *
 * @param check how much of each container is checked for damage
 * @param reportedKeys objects that a node has reported as damaged. They are checked in full, whatever {@code check} says
 * @param releaseQuarantine whether the objects that earlier repairs quarantined are marked for deletion
 * @param hasOneHistory whether no format bucket has an object that followed a restore before the latest one
 * @param tables the shape of the rebuilt tables
 * @param pageSize how many extents of one segment are processed at a time
 */
public record RepairOptions(
        FsckOptions check,
        List<ChunkKey> reportedKeys,
        boolean dryRun,
        boolean releaseQuarantine,
        boolean hasOneHistory,
        TableSettings tables,
        int pageSize) {
    private static final int DEFAULT_PAGE_SIZE = 2048;

    public RepairOptions {
        reportedKeys = List.copyOf(reportedKeys);
        checkArgument(pageSize > 0, "pageSize %s is not positive", pageSize);
    }

    public RepairOptions(FsckOptions check, List<ChunkKey> reportedKeys, boolean dryRun, boolean releaseQuarantine) {
        this(
                check,
                reportedKeys,
                dryRun,
                releaseQuarantine,
                /* hasOneHistory= */ false,
                TableSettings.DEFAULT,
                DEFAULT_PAGE_SIZE);
    }

    public RepairOptions withOneHistory(boolean proven) {
        return new RepairOptions(check, reportedKeys, dryRun, releaseQuarantine, proven, tables, pageSize);
    }
}
