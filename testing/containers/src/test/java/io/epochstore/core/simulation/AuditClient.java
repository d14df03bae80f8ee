package io.epochstore.core.simulation;

import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.simulation.History.OrphanSurvivedAudit;
import java.time.Duration;
import java.util.Map;

/** Stores an orphan, requests an audit, and retries it under any owner. Once the audit returns, the orphan must be gone. */
record AuditClient(RunContext run, RequestRouter router) {
    private static final int MAX_ATTEMPTS = 5;
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

    /** Runs two callers, of which the second may find the audit of the first in progress. Blocks. */
    void runAudits(int containerId) {
        var first = run.scheduler().forkAction("audit", () -> auditContainer(containerId));
        run.scheduler().sleep(run.choices().drawDuration(100, 3000));
        auditContainer(containerId);
        run.scheduler().await(first);
    }

    private void auditContainer(int containerId) {
        long token = run.choices().random().nextLong(1, Long.MAX_VALUE);
        long latestEpoch = Math.max(Format.FIRST_EPOCH, run.cluster().getLatestEpoch(containerId));
        long minimumEpoch = run.choices().random().nextLong(Format.FIRST_EPOCH, latestEpoch + 1);
        long epoch = run.choices().random().nextLong(minimumEpoch, latestEpoch + 1);
        String orphan = new SegmentChunkKey(containerId, epoch, /* segmentId= */ 0, 0, token).format();
        Map<String, byte[]> objects = run.store().getBackingStore().getObjects();
        objects.put(orphan, new byte[1]);
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            var response = router.sendAction(
                    containerId,
                    "audit",
                    context -> context.callContainer(owner -> owner.auditNow(minimumEpoch, token)));
            if (RequestRouter.awaitResponse(run.scheduler(), response, ATTEMPT_TIMEOUT)
                    .isPresent()) {
                run.history().countIf(attempt > 0, RarePath.AUDIT_COMPLETED_BY_RETRY);
                if (objects.containsKey(orphan)) {
                    run.history().addEvent(new OrphanSurvivedAudit(orphan));
                }
                return;
            }
        }
    }
}
