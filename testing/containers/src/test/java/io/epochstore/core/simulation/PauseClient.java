package io.epochstore.core.simulation;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.Limits;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.core.simulation.History.RetentionPaused;
import java.time.Duration;
import java.util.function.Consumer;

/** An operator who pauses retention through the store alone, as for nodes that cannot reach ZooKeeper. */
record PauseClient(RunContext run, RequestRouter router) {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Pauses retention, observes the segments of one container if it confirms, and resumes. Blocks. */
    void runPause() {
        RetentionPauseRecords records = run.cluster().getBuckets().openPauseRecords();
        long updateCount = records.readLatest().updateCount();
        int containerId = run.choices().drawElement(run.cluster().getContainerIds());
        records.writeIfNewer(new RetentionPause(true, updateCount + 1));
        if (trySendRequest(containerId, context -> context.callContainer(Container::awaitRetentionTruncations))) {
            long startTick = run.history().advanceTick();
            observeSegments(containerId);
            run.scheduler().sleep(run.choices().drawDuration(200, 3000));
            observeSegments(containerId);
            run.history()
                    .addEvent(new RetentionPaused(
                            containerId, startTick, run.history().advanceTick()));
        }
        records.writeIfNewer(new RetentionPause(false, updateCount + 2));
    }

    private void observeSegments(int containerId) {
        var _ = trySendRequest(
                containerId,
                context -> context.callContainer(container -> container.listSegments("", "", Limits.MAX_PAGE_SIZE))
                        .forEach(context::recordInfo));
    }

    private boolean trySendRequest(int containerId, Consumer<RequestContext> handler) {
        return RequestRouter.awaitResponse(run.scheduler(), router.sendAction(containerId, "pause", handler), TIMEOUT)
                .isPresent();
    }
}
