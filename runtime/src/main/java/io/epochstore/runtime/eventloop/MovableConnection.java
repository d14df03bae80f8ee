package io.epochstore.runtime.eventloop;

import io.epochstore.runtime.Futures;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A connection that its pool moves between loops as the load changes. Thread-safe.
 *
 * <p>Its handlers must keep neither the channel's loop nor a timer on it, and other code must reach them through
 * {@link #execute}.
 */
public final class MovableConnection implements Executor {
    private final Channel channel;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger pendingCount = new AtomicInteger();

    private volatile MeteredEventLoop assignedLoop;

    // Confined to the channel's current loop.
    private MeteredEventLoop currentLoop;
    private @Nullable TickReader tickReader;

    MovableConnection(Channel channel) {
        this.channel = channel;
        this.currentLoop = (MeteredEventLoop) channel.eventLoop();
        this.assignedLoop = currentLoop;
    }

    /** Runs {@code task} on the channel's loop, after that loop's current task and in submission order. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (pendingCount.getAndIncrement() == 0) {
            channel.eventLoop().execute(this::runPendingTasks);
        }
    }

    /** Makes this connection part of its pool's {@link io.epochstore.runtime.TickInput}. Needs epoll to take effect. */
    public void readOnTick() {
        execute(() -> {
            if (tickReader == null && channel.isOpen() && channel instanceof EpollSocketChannel socket) {
                var reader = new TickReader(socket);
                tickReader = reader;
                currentLoop.getTickReaders().add(reader);
                channel.closeFuture()
                        .addListener(
                                _ -> execute(() -> currentLoop.getTickReaders().remove(reader)));
            }
        });
    }

    MeteredEventLoop getAssignedLoop() {
        return assignedLoop;
    }

    void assignLoop(MeteredEventLoop loop) {
        assignedLoop = loop;
        execute(() -> {});
    }

    /** The tasks count as pending until a move has ended, so that no later one is scheduled meanwhile. */
    private void runPendingTasks() {
        int taskCount = pendingCount.get();
        for (int index = 0; index < taskCount; index++) {
            Futures.runReportingFailure(tasks.remove());
        }
        MeteredEventLoop target = assignedLoop;
        if (target.equals(currentLoop) || !channel.isOpen()) {
            finishTasks(taskCount);
        } else {
            moveChannel(target, () -> finishTasks(taskCount));
        }
    }

    private void finishTasks(int taskCount) {
        if (pendingCount.addAndGet(-taskCount) > 0) {
            channel.eventLoop().execute(this::runPendingTasks);
        }
    }

    /** A failed registration closes the channel. */
    private void moveChannel(MeteredEventLoop target, Runnable onMoved) {
        TickReader reader = tickReader;
        if (reader != null) {
            reader.resumeReadingOnArrival();
            currentLoop.getTickReaders().remove(reader);
        }
        channel.deregister()
                .addListener(_ -> target.register(channel).addListener(_ -> {
                    currentLoop = target;
                    if (reader != null) {
                        target.getTickReaders().add(reader);
                    }
                    // The old registration's interest in writability is lost.
                    channel.flush();
                    onMoved.run();
                }));
    }
}
