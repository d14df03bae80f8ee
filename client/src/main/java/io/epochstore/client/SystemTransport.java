package io.epochstore.client;

import com.google.common.base.Suppliers;
import io.epochstore.client.call.ChannelPool;
import io.epochstore.client.call.Connection;
import io.epochstore.client.frame.NodeSocket;
import io.epochstore.client.frame.NodeSocketFactory;
import io.grpc.Channel;
import java.lang.ref.Cleaner;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Real sockets, the system clock and two threads.
 *
 * <p>The threads exit when idle and are never shut down. A request that races with the closing of the client therefore
 * still reaches the loop and fails there, instead of being dropped.
 */
final class SystemTransport implements NodeTransport {
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 2;
    private static final Supplier<Cleaner> CLEANER = Suppliers.memoize(Cleaner::create);

    private final ChannelPool channels;
    private final NodeSocketFactory sockets;
    private final boolean proxied;
    private final RandomGenerator random = new SecureRandom();
    private final ScheduledThreadPoolExecutor loop;
    private final ThreadPoolExecutor callbackExecutor;

    SystemTransport(ClientConfig config) {
        channels = new ChannelPool(config.credentials, config.proxy);
        sockets = new NodeSocketFactory(config.credentials);
        proxied = config.proxy != null;
        loop = new ScheduledThreadPoolExecutor(1, task -> createDaemonThread(task, "epochstore-client-loop"));
        loop.setRemoveOnCancelPolicy(true);
        loop.setKeepAliveTime(IDLE_THREAD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        loop.allowCoreThreadTimeOut(true);
        callbackExecutor = new ThreadPoolExecutor(
                1,
                1,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                task -> createDaemonThread(task, "epochstore-client-callback"));
        callbackExecutor.allowCoreThreadTimeOut(true);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        Future<?> scheduled = loop.schedule(task, toDelayNanos(delay), TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    @Override
    public void executeCallback(Runnable callback) {
        callbackExecutor.execute(callback);
    }

    @Override
    public void registerCleanup(Object object, Runnable action) {
        CLEANER.get().register(object, action);
    }

    @Override
    public Channel getChannel(String address, int connectionIndex) {
        return channels.prepareChannel(new Connection(address, connectionIndex));
    }

    @Override
    public Optional<NodeSocket> createSocket(String address) {
        return proxied ? Optional.empty() : sockets.createSocket(address);
    }

    @Override
    public void resetChannel(String address, int connectionIndex) {
        channels.closeConnection(new Connection(address, connectionIndex));
    }

    @Override
    public void retainChannels(Set<String> addresses) {
        channels.retainConnections(addresses);
    }

    @Override
    public void close() {
        channels.close();
        sockets.close();
    }

    /** The executor of Java 17 compares tasks by the difference of their times, which a longer delay overflows. */
    static long toDelayNanos(Duration delay) {
        return Math.min(TimeUnit.NANOSECONDS.convert(delay), Long.MAX_VALUE / 2);
    }

    private static Thread createDaemonThread(Runnable task, String name) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }
}
