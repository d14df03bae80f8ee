package io.epochstore.simulator;

import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One process of a {@link Simulation}. A pause or kill takes effect when its running task next blocks. */
public final class SimulatedProcess {
    private static final int DESCRIBED_TASK_COUNT = 20;

    private final Simulation simulation;
    private final String name;
    private final Environment environment;
    private final long nanoTimeOrigin;
    private final Set<Coroutine> tasks = new LinkedHashSet<>();
    private final List<Step> deferredSteps = new ArrayList<>();
    private @Nullable Coroutine runningTask;
    private Duration clockSkew = Duration.ZERO;
    private Duration suspendedTime = Duration.ZERO;
    private @Nullable Duration suspensionStart;
    private boolean paused;
    private boolean killed;

    SimulatedProcess(Simulation simulation, String name, RandomGenerator random) {
        this.simulation = simulation;
        this.name = name;
        this.nanoTimeOrigin = random.nextLong() >> 8;
        this.environment = new Environment(new ProcessClock(), random, new ProcessScheduler());
    }

    public String getName() {
        return name;
    }

    public Environment getEnvironment() {
        return environment;
    }

    /** Stops all tasks and actions, like SIGSTOP. Store requests that were sent still execute. */
    public void pause() {
        paused = true;
    }

    /** Like {@link #pause}, but for the whole machine: both clocks resume where they stood, which adds to the skew. */
    public void suspend() {
        pause();
        if (suspensionStart == null) {
            suspensionStart = simulation.getElapsedTime();
        }
    }

    /** Ends a pause or a suspension. */
    public void resume() {
        if (suspensionStart != null) {
            Duration suspension = simulation.getElapsedTime().minus(suspensionStart);
            suspendedTime = suspendedTime.plus(suspension);
            clockSkew = clockSkew.minus(suspension);
            suspensionStart = null;
        }
        paused = false;
        deferredSteps.forEach(step -> simulation.schedule(Duration.ZERO, step));
        deferredSteps.clear();
    }

    /** Stops the process for good, like SIGKILL: no {@code finally} block runs. */
    public void kill() {
        killed = true;
        tasks.clear();
        deferredSteps.clear();
    }

    public boolean isPaused() {
        return paused;
    }

    public boolean isSuspended() {
        return suspensionStart != null;
    }

    public boolean isKilled() {
        return killed;
    }

    /** Makes the wall clock differ from the true time by {@code skew}. The monotonic clock is not affected. */
    public void setClockSkew(Duration skew) {
        clockSkew = skew;
    }

    String describeBlockedTasks() {
        return tasks.stream()
                .limit(DESCRIBED_TASK_COUNT)
                .map(task -> "\n  " + name + (paused ? " (paused): " : ": ") + task.describe())
                .collect(Collectors.joining());
    }

    /** Returns the time that the monotonic clock, and with it every timer, has counted. */
    private Duration getUptime() {
        return simulation.getElapsedTime().minus(suspendedTime);
    }

    private Cancellable scheduleStep(Duration delay, Runnable action) {
        var step = new Step(action, delay.isPositive() ? getUptime().plus(delay) : Duration.ZERO);
        Cancellable event = simulation.schedule(delay, step);
        return () -> {
            step.cancelled = true;
            event.cancel();
        };
    }

    private void runTask(Coroutine task) {
        runningTask = task;
        task.resume();
        runningTask = null;
        if (task.isFinished()) {
            tasks.remove(task);
        }
    }

    /** An event that respects this process's pause, suspension and death. */
    private final class Step implements Runnable {
        private final Runnable action;
        private final Duration minUptime;
        private boolean cancelled;

        Step(Runnable action, Duration minUptime) {
            this.action = action;
            this.minUptime = minUptime;
        }

        @Override
        public void run() {
            if (killed || cancelled) {
                return;
            }
            if (paused) {
                deferredSteps.add(this);
            } else if (getUptime().compareTo(minUptime) < 0) {
                simulation.schedule(minUptime.minus(getUptime()), this);
            } else {
                simulation.setCurrentProcessName(name);
                action.run();
            }
        }
    }

    private final class ProcessClock implements Clock {
        @Override
        public long nanoTime() {
            return nanoTimeOrigin + getUptime().toNanos();
        }

        @Override
        public long currentTimeMillis() {
            return simulation.getTimeMillis() + clockSkew.toMillis();
        }
    }

    private final class ProcessScheduler implements Scheduler {
        @Override
        public void start(String taskName, Runnable body) {
            scheduleStep(Duration.ZERO, () -> {
                var task = new Coroutine(taskName, body, (_, exception) -> simulation.reportDefect(exception));
                tasks.add(task);
                runTask(task);
            });
        }

        @Override
        public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
            var wakeup = new CompletableFuture<Boolean>();
            Futures.addListener(future, () -> wakeup.complete(true));
            Cancellable timer = scheduleStep(timeout, () -> wakeup.complete(false));
            boolean completed = await(wakeup);
            timer.cancel();
            return completed;
        }

        /** Yields even if {@code future} is complete, since a real thread can be preempted there. */
        @Override
        public void awaitCompletion(CompletableFuture<?> future) {
            Coroutine task = runningTask;
            if (task == null) {
                throw new IllegalStateException("only a task of process " + name + " may block through its scheduler");
            }
            Futures.addListener(future, () -> scheduleStep(Duration.ZERO, () -> runTask(task)));
            task.suspend();
        }

        @Override
        public SerialExecutor newSerialExecutor() {
            return new ProcessExecutor();
        }
    }

    private final class ProcessExecutor implements SerialExecutor {
        private final Queue<Runnable> actions = new ArrayDeque<>();

        @Override
        public void execute(Runnable action) {
            actions.add(action);
            // Steps run in random order, but each takes the oldest action.
            scheduleStep(Duration.ZERO, () -> actions.remove().run());
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable action) {
            return scheduleStep(delay, action);
        }
    }
}
