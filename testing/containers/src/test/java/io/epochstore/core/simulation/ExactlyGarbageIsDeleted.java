package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.DataRemained;
import io.epochstore.core.simulation.History.OrphanSurvivedAudit;
import io.epochstore.core.simulation.History.PermanentObjectDeleted;
import io.epochstore.core.simulation.History.StoreChecked;
import io.epochstore.repair.fsck.FsckReport;
import java.util.List;

/** No referenced or permanent object is ever missing, and every other object is eventually deleted. */
final class ExactlyGarbageIsDeleted implements Invariant {
    @Override
    public void checkHistory(History history) {
        List<PermanentObjectDeleted> deletions = history.getEvents(PermanentObjectDeleted.class);
        require(deletions.isEmpty(), "permanent objects were deleted: %s", deletions);
        for (StoreChecked check : history.getEvents(StoreChecked.class)) {
            FsckReport report = check.report();
            long damageCount =
                    report.missingObjects() + report.corruptObjects() + report.gaps() + report.incompleteContainers();
            require(damageCount == 0, "the store is damaged at %s: %s", check.elapsedTime(), report.problems());
            require(
                    !check.settled() || !report.hasProblems(),
                    "objects are leaked at %s: %s",
                    check.elapsedTime(),
                    report.problems());
        }
        List<OrphanSurvivedAudit> orphans = history.getEvents(OrphanSurvivedAudit.class);
        require(orphans.isEmpty(), "a requested audit left orphans: %s", orphans);
        List<DataRemained> remaining = history.getEvents(DataRemained.class);
        require(remaining.isEmpty(), "chunks remain after all segments were deleted: %s", remaining);
    }
}
