package io.epochstore.runtime.eventloop;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.runtime.SerialExecutor;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventLoopPoolTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final EventLoopPool pool = new EventLoopPool("test", 3, nowNanos::get);
    private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();

    @AfterEach
    void closePool() {
        unblocked.complete(true);
        pool.close();
    }

    @Test
    void keepsWorkOnTheCallersLoopOrElseTheFirst() {
        assertThat((Object) pool.next()).isSameAs(pool.iterator().next());
        pool.forEach(loop -> assertThat(
                        (Object) CompletableFuture.supplyAsync(pool::next, loop).join())
                .isSameAs(loop));
    }

    @Test
    void usesEveryLoopAsTheOthersBecomeBusy() {
        assertThat(Stream.generate(this::blockNextLoop).limit(3)).doesNotHaveDuplicates();
    }

    @Test
    void serialExecutorKeepsItsOrderWhenItLeavesABusyLoop() {
        SerialExecutor executor = SystemEnvironment.create(pool).scheduler().newSerialExecutor();
        List<Integer> order = new ArrayList<>();
        Thread firstThread = executor.submit(() -> {
                    advanceClock();
                    IntStream.range(1, 1_000).forEach(index -> executor.execute(() -> order.add(index)));
                    order.add(0);
                    return Thread.currentThread();
                })
                .join();
        assertThat(executor.submit(Thread::currentThread).join()).isNotSameAs(firstThread);
        assertThat(order).hasSize(1_000).isSorted();
    }

    @Test
    void registersAConnectionOnTheLoopWithTheFewestOpenOnes() {
        List<Channel> channels = Stream.generate(this::registerChannel).limit(3).toList();
        assertThat(channels).extracting(Channel::eventLoop).doesNotHaveDuplicates();

        EventLoop vacatedLoop = channels.get(1).eventLoop();
        channels.get(1).close().syncUninterruptibly();
        vacatedLoop.submit(() -> {}).syncUninterruptibly();
        assertThat((Object) registerChannel().eventLoop()).isSameAs(vacatedLoop);
    }

    @Test
    void distantTimersShareDeadlinesAndAreNeverEarly() {
        long delayNanos = 10_000_000_000L;
        Set<Long> deadlines = new HashSet<>();
        for (long startNanos = 0; startNanos < 1_000_000_000; startNanos += 1_000_000) {
            long roundedNanos = MeteredEventLoop.addTimerSlack(delayNanos, startNanos);
            assertThat(roundedNanos).isBetween(delayNanos, delayNanos + 270_000_000);
            deadlines.add(startNanos + roundedNanos);
        }
        assertThat(deadlines).hasSizeLessThanOrEqualTo(5);
        assertThat(MeteredEventLoop.addTimerSlack(400_000_000, 1)).isEqualTo(400_000_000);
        assertThat(MeteredEventLoop.addTimerSlack(Long.MAX_VALUE, 2)).isEqualTo(Long.MAX_VALUE);
    }

    private EventLoop blockNextLoop() {
        EventLoop loop = pool.next();
        var started = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            started.complete(true);
            unblocked.join();
        });
        started.join();
        advanceClock();
        return loop;
    }

    private void advanceClock() {
        nowNanos.addAndGet(2 * UtilizationMeter.TIME_CONSTANT.toNanos());
    }

    private Channel registerChannel() {
        return pool.register(EventLoopPool.createSocketChannel())
                .syncUninterruptibly()
                .channel();
    }
}
