package io.epochstore.harness.fleet;

import io.epochstore.harness.benchmark.Timetable;
import io.epochstore.harness.fleet.Member.Role;
import io.epochstore.harness.fleet.Rendezvous.Step;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Workload;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** One member's view of a timetable in which the controller announces each phase once the previous one has ended. */
record AnnouncedTimetable(Fleet fleet, Member self) implements Timetable {
    private static final double WARMUP_NOTICE_SECONDS = 1;

    @Override
    public Workload workload() {
        return fleet.workload();
    }

    @Override
    public Interval awaitWarmup() throws InterruptedException {
        fleet.rendezvous().recordStep(Step.PREPARED, self);
        if (self.role() == Role.CONTROLLER) {
            fleet.awaitStep(Step.PREPARED, Role.GENERATOR);
            announceInterval(
                    Step.WARMUP_CHOSEN, WARMUP_NOTICE_SECONDS, workload().warmupSeconds());
        }
        return fleet.awaitControllerResult(Step.WARMUP_CHOSEN, Interval.class);
    }

    @Override
    public Interval awaitWindow() throws InterruptedException {
        return fleet.awaitControllerResult(Step.WINDOW_CHOSEN, Interval.class);
    }

    @Override
    public Interval chooseWindow(Future<?> settling) throws InterruptedException, ExecutionException {
        settling.get();
        announceInterval(
                Step.WINDOW_CHOSEN, fleet.options().noticeSeconds(), workload().durationSeconds());
        Interval window = awaitWindow();
        fleet.printLine().accept("The load starts at " + Instant.EPOCH.plus(window.startMicros(), ChronoUnit.MICROS));
        return window;
    }

    @Override
    public void recordDrained(Interval load) throws InterruptedException {
        fleet.rendezvous().recordStep(selectDrainStep(load), self);
    }

    @Override
    public void awaitDrained(Interval load) throws InterruptedException {
        fleet.awaitStep(selectDrainStep(load), Role.GENERATOR);
    }

    private Step selectDrainStep(Interval load) throws InterruptedException {
        return load.equals(fleet.awaitControllerResult(Step.WARMUP_CHOSEN, Interval.class))
                ? Step.WARMUP_DRAINED
                : Step.LOAD_DRAINED;
    }

    private void announceInterval(Step step, double noticeSeconds, double durationSeconds) throws InterruptedException {
        long startMicros = RunClock.readMicros() + RunClock.toMicros(noticeSeconds);
        fleet.rendezvous().recordStep(step, self, Interval.ofSeconds(startMicros, durationSeconds));
    }
}
