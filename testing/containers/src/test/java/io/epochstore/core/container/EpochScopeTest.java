package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EpochScopeTest {
    /** Exceeds the connection limit, so that the last request stays queued. */
    private static final int REQUEST_COUNT = 2000;

    private static final ByteRange RANGE = new ByteRange.Suffix(1);

    @Test
    void taskThatUsesTheStoreDuringCancellationReportsNoException() {
        var storeAvailable = new CompletableFuture<Void>();
        var store = new ForwardingObjectStore(new InMemoryObjectStore()) {
            @Override
            public Optional<ObjectContent> read(String key, ByteRange range) {
                storeAvailable.join();
                return Optional.empty();
            }
        };
        var runtime = new ContainerRuntime(
                SystemEnvironment.create(),
                store,
                UnpooledByteBufAllocator.DEFAULT,
                TestCluster.CLUSTER,
                "node",
                ContainerConfig.DEFAULT);
        EpochScope scope = runtime.createScope(0);
        StoreSession session = scope.getSessions().getSession(0);
        var queuedRequest = Stream.generate(() -> session.startRead("key", RANGE, 1))
                .limit(REQUEST_COUNT)
                .toList()
                .getLast();
        List<Throwable> uncaughtExceptions = new CopyOnWriteArrayList<>();
        var taskThread = new CompletableFuture<Thread>();
        var sessionClosed = new CompletableFuture<Void>();
        scope.getEnvironment().scheduler().start("collection", () -> {
            Thread.currentThread().setUncaughtExceptionHandler((_, exception) -> uncaughtExceptions.add(exception));
            taskThread.complete(Thread.currentThread());
            sessionClosed.join();
            var _ = session.read("key", RANGE);
        });
        // Runs the task to its end within cancel().
        Futures.addListener(queuedRequest, () -> {
            sessionClosed.complete(null);
            Uninterruptibles.joinUninterruptibly(taskThread.join());
        });

        scope.cancel();
        storeAvailable.complete(null);

        assertThat(taskThread.join().isAlive()).isFalse();
        assertThat(uncaughtExceptions).isEmpty();
    }
}
