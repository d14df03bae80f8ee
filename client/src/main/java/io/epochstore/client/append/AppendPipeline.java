package io.epochstore.client.append;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import io.epochstore.client.call.Connection;
import io.epochstore.client.call.ExceptionFactory;
import io.epochstore.client.flow.AppendBuffer;
import io.epochstore.client.flow.SendPacer;
import io.epochstore.client.flow.UploadCredits;
import io.epochstore.client.loop.EventLoop;
import io.epochstore.client.loop.ScheduledTask;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.RoutingTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Carries appends from application threads to the nodes: {@code SegmentWriter}, then on the event loop
 * {@link WriterSession}, {@link ContainerAppendQueue} and {@link AppendStream}. Appends cross to the loop in batches, as
 * {@link SendPacer} decides. Confined to the loop, except for {@link #reserveMemory}, {@link #awaitReturn}, {@link #submitAppend} and
 * the getters of final fields.
 */
public final class AppendPipeline {
    private static final int TIMEOUT_CHECKS_PER_TIMEOUT = 10;
    private static final Duration MAX_TIMEOUT_CHECK_INTERVAL = Duration.ofSeconds(10);

    private static final Duration WAITER_CHECK_INTERVAL = Duration.ofMillis(250);

    /** Bounds one loop task while application threads submit faster than the loop accepts. */
    private static final int MAX_APPENDS_PER_DRAIN = 16_384;

    private final CallDispatcher dispatcher;
    private final RoutingTable routes;
    private final AppendBuffer buffer;
    private final UploadCredits uploadCredits;
    private final SendPacer pacer;
    private final Duration timeout;
    private final Queue<PendingAppend> submitted = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final AtomicBoolean waiterCheckScheduled = new AtomicBoolean();
    private final Map<Integer, ContainerAppendQueue> queues = new HashMap<>();
    private final int[] lastBulkIndexByContainer;
    private final Map<Connection, AppendStream> streams = new HashMap<>();

    /** Every writer that has had an unresolved append since the last timeout check, whether or not a queue holds one. */
    private final List<WriterSession> activeWriters = new ArrayList<>();

    private @Nullable ScheduledTask timeoutTimer;

    public AppendPipeline(
            CallDispatcher dispatcher, RoutingTable routes, long bufferBytes, Duration linger, Duration timeout) {
        this.dispatcher = dispatcher;
        this.routes = routes;
        this.buffer = new AppendBuffer(bufferBytes, timeout, dispatcher.getLoop()::nanoTime);
        this.pacer = new SendPacer(linger, dispatcher.getLoop().nanoTime());
        this.lastBulkIndexByContainer = new int[routes.getContainerCount()];
        this.timeout = timeout;
        this.uploadCredits = new UploadCredits(timeout);
        dispatcher.getLoop().execute(() -> dispatcher.addPendingWork(this::failAllWriters));
    }

    public EventLoop getLoop() {
        return dispatcher.getLoop();
    }

    public ExceptionFactory getExceptions() {
        return dispatcher.getExceptions();
    }

    SendPacer getPacer() {
        return pacer;
    }

    public AppendBuffer getBuffer() {
        return buffer;
    }

    UploadCredits getUploadCredits() {
        return uploadCredits;
    }

    public Duration getTimeout() {
        return timeout;
    }

    /**
     * Blocks until memory is reserved. Returns empty if the client closes or the request timeout elapses first. Throws
     * if the thread is interrupted first.
     */
    public Optional<AppendBuffer.Waiter> reserveMemory(AppendBuffer.Account writer, int payloadBytes) {
        checkState(!getLoop().isLoopThread(), "append would block the client's event loop");
        AppendBuffer.Waiter waiter = buffer.addWaiter(writer, payloadBytes);
        scheduleWaiterCheck();
        ScheduledTask timer = getLoop().schedule(timeout, () -> buffer.cancelWaiter(waiter));
        try {
            getLoop().getCallbacks().awaitAppends(waiter.result());
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            buffer.cancelWaiter(waiter);
            if (!waiter.result().join()) {
                throw getExceptions().createUnavailable("interrupted while waiting for append buffer memory");
            }
        } finally {
            timer.cancel();
        }
        return waiter.result().join() ? Optional.of(waiter) : Optional.empty();
    }

    private void scheduleWaiterCheck() {
        if (buffer.hasWaiters() && waiterCheckScheduled.compareAndSet(false, true)) {
            getLoop().schedule(WAITER_CHECK_INTERVAL, () -> {
                waiterCheckScheduled.set(false);
                buffer.serveWaiters();
                scheduleWaiterCheck();
            });
        }
    }

    /** Blocks while the submitted append of {@code reservation} uses its caller's memory. An interrupt only ends the wait. */
    public void awaitReturn(AppendBuffer.Waiter reservation) {
        if (reservation.returnable().isDone()) {
            return;
        }
        try {
            getLoop().getCallbacks().awaitAppends(reservation.returnable());
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            reservation.returnable().complete(false);
        }
    }

    void addActiveWriter(WriterSession writer) {
        activeWriters.add(writer);
        scheduleTimeoutCheck();
    }

    /** Accepts an append whose memory is reserved. A writer submits its appends in sequence order. */
    public void submitAppend(PendingAppend append) {
        submitted.add(append);
        if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
            getLoop().schedule(pacer.getDelay(getLoop().nanoTime()), this::drainSubmitted);
        }
    }

    /**
     * Returns the queue for a writer that has no unacknowledged append. Bulk writers, and all writers while the shared
     * connection is blocked, use the bulk connections in rotation.
     */
    ContainerAppendQueue selectQueue(int containerId, boolean bulkWriter) {
        ContainerAppendQueue shared = getQueue(containerId, Connection.APPEND_INDEX);
        if (!bulkWriter && !shared.isStreamBlocked()) {
            return shared;
        }
        lastBulkIndexByContainer[containerId] =
                lastBulkIndexByContainer[containerId] % Connection.BULK_APPEND_COUNT + 1;
        return getQueue(containerId, lastBulkIndexByContainer[containerId]);
    }

    public ContainerAppendQueue getQueue(int containerId, int connectionIndex) {
        return queues.computeIfAbsent(
                connectionIndex * routes.getContainerCount() + containerId,
                key -> new ContainerAppendQueue(this, containerId, connectionIndex, routes.getRoute(containerId)));
    }

    AppendStream getStream(Connection connection) {
        return streams.computeIfAbsent(connection, key -> new AppendStream(this, dispatcher, routes, key));
    }

    /** Returns how long an append to the node at {@code address} must have been queued, so that it delays no overdue one. */
    long computeMinAgeNanos(String address, long nowNanos) {
        long minAgeNanos = 0;
        for (AppendStream stream : streams.values()) {
            if (stream.getAddress().equals(address)) {
                minAgeNanos = Math.max(minAgeNanos, stream.getBacklog().computeMinAgeNanos(nowNanos));
            }
        }
        return minAgeNanos;
    }

    void removeStream(Connection connection, AppendStream stream) {
        streams.remove(connection, stream);
    }

    private void drainSubmitted() {
        try {
            long nowNanos = getLoop().nanoTime();
            pacer.recordSend(nowNanos);
            for (int count = 0; count < MAX_APPENDS_PER_DRAIN && !submitted.isEmpty(); count++) {
                PendingAppend append = submitted.remove();
                if (dispatcher.isClosed()) {
                    append.writer.fail(getExceptions().createClosedClient());
                }
                append.writer.addAppend(append, nowNanos);
            }
        } finally {
            boolean backlogged = !submitted.isEmpty();
            drainScheduled.set(false);
            if (!submitted.isEmpty() && drainScheduled.compareAndSet(false, true)) {
                Duration delay =
                        backlogged ? Duration.ZERO : pacer.getDelay(getLoop().nanoTime());
                getLoop().schedule(delay, this::drainSubmitted);
            }
        }
    }

    private void scheduleTimeoutCheck() {
        if (timeoutTimer == null && !activeWriters.isEmpty()) {
            Duration interval =
                    Comparators.min(timeout.dividedBy(TIMEOUT_CHECKS_PER_TIMEOUT), MAX_TIMEOUT_CHECK_INTERVAL);
            timeoutTimer = getLoop().schedule(interval, this::checkTimeouts);
        }
    }

    private void checkTimeouts() {
        timeoutTimer = null;
        long nowNanos = getLoop().nanoTime();
        queues.values().forEach(queue -> queue.expireAppends(timeout, nowNanos));
        activeWriters.forEach(WriterSession::expireCallbackWait);
        activeWriters.removeIf(WriterSession::deactivateIfIdle);
        scheduleTimeoutCheck();
    }

    private void failAllWriters(RuntimeException cause) {
        if (timeoutTimer != null) {
            timeoutTimer.cancel();
            timeoutTimer = null;
        }
        activeWriters.forEach(writer -> {
            if (!writer.deactivateIfIdle()) {
                writer.fail(cause);
            }
        });
        activeWriters.clear();
        queues.values().forEach(queue -> queue.failAllWriters(cause));
    }
}
