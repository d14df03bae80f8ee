package io.epochstore.core.maintenance.job;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.write.checkpoint.Transaction;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Backoff;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the periodic passes of a background job and the requests of operators, one at a time, so that the
 * job's state needs no lock. It ends with its epoch. Thread-safe.
 */
public final class MaintenanceLoop {
    private static final Logger LOGGER = LoggerFactory.getLogger(MaintenanceLoop.class);

    /** Lets the requests that queued during a takeover go first, yet leaves a brief epoch time to make progress. */
    private static final Duration START_DELAY = Duration.ofMillis(250);

    private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(20);
    private static final Duration MAX_WAIT = Duration.ofHours(1);
    private static final int MAX_WAITING_REQUESTS = 64;

    private final String name;
    private final RequestClass requestClass;
    private final MaintenanceContext context;
    private final Scheduler scheduler;
    private final MemoryBudget permits;

    // Guarded by this.
    private final Queue<Runnable> requests = new ArrayDeque<>();
    private CompletableFuture<Void> requestArrival = new CompletableFuture<>();

    // Confined to the loop's task.
    private final Backoff backoff;
    private boolean hasCommitted;
    private boolean holdsPermit;
    private CompletableFuture<?> nextPassCondition = CompletableFuture.allOf();

    public MaintenanceLoop(String name, MaintenanceContext context) {
        this(name, RequestClass.MAINTENANCE, context);
    }

    public MaintenanceLoop(String name, RequestClass requestClass, MaintenanceContext context) {
        this.requestClass = requestClass;
        this.name = name;
        this.context = context;
        this.scheduler = context.getScheduler();
        this.permits = context.passPermits().getPermits(name);
        this.backoff = new Backoff(
                INITIAL_RETRY_DELAY, MAX_RETRY_DELAY, context.environment().random());
    }

    /** Starts the loop. {@code pass} returns the delay until its next call; if it throws, it is retried with backoff. */
    public void start(Supplier<Duration> pass) {
        schedulePass(pass, START_DELAY);
    }

    /** Makes the next pass also wait for {@code condition}, unless a request arrives. Only a pass may call it. */
    public void deferNextPass(CompletableFuture<?> condition) {
        nextPassCondition = condition;
    }

    private void schedulePass(Supplier<Duration> pass, Duration delay) {
        CompletableFuture<?> condition = nextPassCondition;
        if (condition.isDone()) {
            continueAfter(getRequestArrival(), delay, () -> requestPermit(pass));
        } else {
            continueAfter(CompletableFuture.anyOf(condition, getRequestArrival()), MAX_WAIT, () -> requestPermit(pass));
        }
    }

    /** Requests need no permit, and run while the pass waits for one. */
    private void requestPermit(Supplier<Duration> pass) {
        runWhenPermitted(pass, permits.acquire(1));
    }

    private void runWhenPermitted(Supplier<Duration> pass, CompletableFuture<Void> permit) {
        try {
            // Throws if the epoch has ended.
            scheduler.awaitCompletion(CompletableFuture.allOf());
            for (Runnable request = pollRequest(); request != null; request = pollRequest()) {
                request.run();
            }
        } catch (RuntimeException | Error failure) {
            permits.release(permit.cancel(false) ? 0 : 1);
            throw failure;
        }
        if (!permit.isDone()) {
            continueAfter(
                    CompletableFuture.anyOf(permit, getRequestArrival()),
                    MAX_WAIT,
                    () -> runWhenPermitted(pass, permit));
            return;
        }
        Duration delay;
        holdsPermit = true;
        try {
            delay = runPass(pass);
        } finally {
            releasePermit();
        }
        schedulePass(pass, delay);
    }

    private void releasePermit() {
        if (holdsPermit) {
            holdsPermit = false;
            permits.release(1);
        }
    }

    /** A node may have thousands of idle jobs, so none has a task while it waits. */
    private void continueAfter(CompletableFuture<?> event, Duration timeout, Runnable step) {
        scheduler.startAfter(name, event, timeout, () -> requestClass.run(step));
    }

    /** Runs {@code action} between two passes, blocks until it ends, and throws what it throws. */
    public void runExclusively(Runnable action) {
        scheduler.await(CompletableFuture.runAsync(
                action, request -> addRequest(request).complete(null)));
    }

    /**
     * Blocks until the changes of {@code body} are durable. Only the loop's task may call it.
     *
     * <p>A transaction for the next checkpoint is published immediately while a request waits or runs. So is the
     * loop's first one of any {@code urgency}: an epoch may be shorter than the checkpoint delay, and must still record progress.
     */
    public void commitTransaction(Urgency urgency, Consumer<Transaction> body) {
        CompletableFuture<?> durable = context.submitTransaction(hasCommitted ? urgency : Urgency.IMMEDIATE, body);
        hasCommitted = true;
        if (urgency == Urgency.NEXT_CHECKPOINT) {
            // The next checkpoint may be many seconds away, in which other containers can run the job.
            releasePermit();
        }
        scheduler.awaitCompletion(CompletableFuture.anyOf(durable, getRequestArrival()));
        if (!durable.isDone() && urgency == Urgency.NEXT_CHECKPOINT) {
            scheduler.await(context.submitTransaction(Urgency.IMMEDIATE, _ -> {}));
        }
        scheduler.await(durable);
    }

    private Duration runPass(Supplier<Duration> pass) {
        int containerId = context.store().containerId();
        try {
            Duration delay = pass.get();
            backoff.reset();
            return delay;
        } catch (CancellationException cancellation) {
            throw cancellation;
        } catch (FencedException | Error fatal) {
            // After an Error, the job may have left intents pending, which only the next epoch resolves.
            context.host().stopEpoch(fatal);
        } catch (ContainerException refusal) {
            LOGGER.debug("Container {}: {} was refused: {}", containerId, name, refusal.getMessage());
        } catch (ObjectStoreException failure) {
            LOGGER.warn("Container {}: {} will be retried: {}", containerId, name, failure.getMessage());
        } catch (CorruptObjectException corruption) {
            LOGGER.warn("Container {}: {} waits for a damaged object: {}", containerId, name, corruption.getMessage());
        } catch (RuntimeException defect) {
            // The scheduler reports what escapes a task. It must not be this task, which requests wait for.
            scheduler.start(name, () -> {
                throw defect;
            });
        }
        return backoff.nextDelay();
    }

    private synchronized CompletableFuture<Void> addRequest(Runnable request) {
        if (requests.size() >= MAX_WAITING_REQUESTS) {
            throw new ContainerException(ErrorCode.OVERLOADED, requests.size() + " requests already wait for " + name);
        }
        requests.add(request);
        return requestArrival;
    }

    private synchronized CompletableFuture<Void> getRequestArrival() {
        return requestArrival;
    }

    private synchronized @Nullable Runnable pollRequest() {
        if (requests.isEmpty()) {
            // Also replaces an incomplete future, which would otherwise keep a listener for every elapsed wait.
            requestArrival = new CompletableFuture<>();
        }
        return requests.poll();
    }
}
