package io.epochstore.client.frame;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The threads that the sockets of all clients in a process share. They end with the last client. Thread-safe. */
final class SocketThreads {
    /** One thread encrypts and sends about a gigabyte a second. */
    private static final int MAX_IO_THREADS = 8;

    @GuardedBy("SocketThreads.class")
    private static @Nullable SocketThreads shared;

    @GuardedBy("SocketThreads.class")
    private static int referenceCount;

    final EventLoopGroup ioLoops = new MultiThreadIoEventLoopGroup(
            Math.min(MAX_IO_THREADS, Runtime.getRuntime().availableProcessors()),
            new DefaultThreadFactory("epochstore-client-io", /* daemon= */ true),
            NioIoHandler.newFactory());

    /** Resolves host names and obtains call credentials. */
    final ExecutorService blockingExecutor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("epochstore-client-resolver", /* daemon= */ true));

    private SocketThreads() {}

    static synchronized SocketThreads acquireThreads() {
        if (shared == null) {
            shared = new SocketThreads();
        }
        referenceCount++;
        return shared;
    }

    static synchronized void releaseThreads() {
        if (--referenceCount == 0) {
            var unused = requireNonNull(shared).ioLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
            shared.blockingExecutor.shutdown();
            shared = null;
        }
    }
}
