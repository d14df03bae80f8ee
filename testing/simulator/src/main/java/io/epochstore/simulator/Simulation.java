package io.epochstore.simulator;

import com.google.common.math.LongMath;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A discrete-event simulation of several processes.
 *
 * <p>Exactly one task or action runs at a time, on the thread that called {@link #run}. Time advances only between
 * events, and the seed orders the events of one instant. Separate simulations may run in parallel.
 */
public final class Simulation {
    private static final long START_TIME_MILLIS =
            Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
    private static final long DEFAULT_MAX_EVENT_COUNT = 50_000_000;
    private static final Comparator<Event> EVENT_ORDER = Comparator.comparingLong(Event::timeNanos)
            .thenComparingInt(Event::priority)
            .thenComparingLong(Event::serial);

    private final long seed;
    private final long maxEventCount;
    private final SplittableRandom random;
    private final NavigableSet<Event> events = new TreeSet<>(EVENT_ORDER);
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private long nowNanos;
    private long nextSerial;
    private long eventCount;
    private long fingerprint;
    private @Nullable Throwable defect;
    private String currentProcessName = "";

    public Simulation(long seed) {
        this(seed, DEFAULT_MAX_EVENT_COUNT);
    }

    /** Creates a simulation that reports a livelock after {@code maxEventCount} events. */
    public Simulation(long seed, long maxEventCount) {
        this.seed = seed;
        this.maxEventCount = maxEventCount;
        this.random = new SplittableRandom(seed);
    }

    /**
     * Runs {@code scenario} as a task of a new process, until it returns or throws.
     *
     * @throws AssertionError on a deadlock, a livelock, or an exception that escapes any other task or action
     */
    public void run(Consumer<Environment> scenario) {
        Environment environment = startProcess("scenario").getEnvironment();
        CompletableFuture<Void> result =
                environment.scheduler().forkAction("scenario", () -> scenario.accept(environment));
        Thread driver = Thread.currentThread();
        Thread.UncaughtExceptionHandler originalHandler = driver.getUncaughtExceptionHandler();
        driver.setUncaughtExceptionHandler((_, exception) -> reportDefect(exception));
        try {
            while (!result.isDone()) {
                runNextEvent();
            }
        } finally {
            driver.setUncaughtExceptionHandler(originalHandler);
        }
        Futures.getCompleted(result);
    }

    /** Returns a new process, which can be paused and killed. */
    public SimulatedProcess startProcess(String name) {
        processes.removeIf(SimulatedProcess::isKilled);
        var process = new SimulatedProcess(this, name, random.split());
        processes.add(process);
        return process;
    }

    /** Runs {@code action} after {@code delay}, outside any process. The action must not block. */
    public Cancellable schedule(Duration delay, Runnable action) {
        long timeNanos = LongMath.saturatedAdd(nowNanos, Math.max(0, TimeUnit.NANOSECONDS.convert(delay)));
        var event = new Event(timeNanos, random.nextInt(), nextSerial++, action);
        events.add(event);
        return () -> events.remove(event);
    }

    /** Returns a new generator that is derived from the seed. */
    public RandomGenerator newRandom() {
        return random.split();
    }

    public Duration getElapsedTime() {
        return Duration.ofNanos(nowNanos);
    }

    /** Returns the true wall-clock time, which no process's skew affects. */
    public long getTimeMillis() {
        return START_TIME_MILLIS + TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    /** Returns a hash of the order and times of all events so far. Two runs of one seed have equal fingerprints. */
    public long getFingerprint() {
        return fingerprint;
    }

    /** Returns the name of the process whose task or action is running, or an empty string outside any process. */
    public String getCurrentProcessName() {
        return currentProcessName;
    }

    void setCurrentProcessName(String name) {
        currentProcessName = name;
    }

    void reportDefect(Throwable exception) {
        if (defect == null) {
            defect = exception;
        }
    }

    private void runNextEvent() {
        Event event = events.pollFirst();
        if (event == null) {
            throw new AssertionError(describeFailure("deadlock") + describeBlockedTasks());
        }
        if (++eventCount > maxEventCount) {
            throw new AssertionError(
                    describeFailure("more than " + maxEventCount + " events") + describeBlockedTasks());
        }
        nowNanos = event.timeNanos();
        currentProcessName = "";
        fingerprint = (fingerprint * 31 + event.serial()) * 31 + nowNanos;
        try {
            event.action().run();
        } catch (RuntimeException | AssertionError exception) {
            reportDefect(exception);
        }
        if (defect != null) {
            throw new AssertionError(describeFailure("uncaught " + defect), defect);
        }
    }

    private String describeFailure(String cause) {
        return "seed " + seed + " at " + getElapsedTime() + ": " + cause;
    }

    private String describeBlockedTasks() {
        return processes.stream().map(SimulatedProcess::describeBlockedTasks).collect(Collectors.joining());
    }

    private record Event(long timeNanos, int priority, long serial, Runnable action) {}
}
