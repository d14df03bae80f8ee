package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.RemoveWriterResponse;
import io.epochstore.protocol.v1.SegmentResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The public API under concurrent, cancelled, interrupted and re-entrant calls. */
class ConcurrentUseTest extends ScriptedClusterFixture {
    @Test
    void concurrentOpensOfOneWriterIdHaveDifferentTokens() throws Exception {
        reconnectClient(createConfig().setLinger(Duration.ofMillis(200)));
        UUID writerId = UUID.randomUUID();
        var first = client.openWriter(SEGMENT_ID, writerId);
        var second = client.resumeWriter(SEGMENT_ID, writerId, 1);

        List<Long> tokens = new ArrayList<>();
        for (int lastSequence = 0; lastSequence < 2; lastSequence++) {
            waitUntil(() -> !nodeA.opens.isEmpty());
            tokens.add(nodeA.opens.element().request().getOpenToken());
            assertThat(acceptOpen(nodeA, lastSequence)).isOne();
        }

        assertThat(tokens).doesNotHaveDuplicates();
        assertThat(first.join().getLastSequenceAtOpen()).isZero();
        assertThat(second.join().getLastSequenceAtOpen()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushIgnoresFutureThatTheCallerCompleted(boolean cancelled) throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var result = writer.append(PAYLOAD);
        assertThat(cancelled ? result.cancel(false) : result.complete(new AppendResult(1, 0)))
                .isTrue();

        var flush = startBlockingCall(writer::flush);
        nodeA.takeAppend().refuse(ErrorReason.SEGMENT_SEALED);

        assertRefused(flush, ErrorReason.SEGMENT_SEALED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushReturnsWhileCallbackOfLastAppendIsBlocked(boolean refused) throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var release = new CompletableFuture<Void>();
        var result = writer.append(PAYLOAD);
        var callback = result.handle((value, failure) -> release.join());
        var flush = startBlockingCall(writer::flush);

        if (refused) {
            nodeA.takeAppend().refuse(ErrorReason.SEGMENT_SEALED);
            assertRefused(flush, ErrorReason.SEGMENT_SEALED);
            assertThatThrownBy(writer::close).isInstanceOf(RequestRefusedException.class);
        } else {
            nodeA.takeAppend().acknowledge(0);
            flush.join();
            writer.close();
        }

        assertThat(result).isDone();
        release.complete(null);
        callback.join();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushReturnsUnderAMonitorThatAnEarlierCallbackNeeds(boolean refused) throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        List<AppendResult> recorded = Collections.synchronizedList(new ArrayList<>());
        var callback = writer.append(PAYLOAD).thenAccept(recorded::add);
        submitAppends(writer, 1);
        var flush = startBlockingCall(() -> {
            synchronized (recorded) {
                try (writer) {
                    writer.flush();
                } finally {
                    client.close();
                }
            }
        });
        var appends = nodeA.takeAppends(2);
        appends.get(0).acknowledge(0);
        assertStillBlocked(flush);

        if (refused) {
            appends.get(1).refuse(ErrorReason.SEGMENT_SEALED);
            assertThat(flush.exceptionally(failure -> null)).succeedsWithin(Duration.ofSeconds(1));
            assertRefused(flush, ErrorReason.SEGMENT_SEALED);
        } else {
            appends.get(1).acknowledge(PAYLOAD.size());
            assertThat(flush).succeedsWithin(Duration.ofSeconds(1));
        }

        callback.join();
    }

    @Test
    void flushUnderALockOfACallbackSendsMoreThanOneWindow() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var lock = new ReentrantLock();
        List<Long> sequences = Collections.synchronizedList(new ArrayList<>());
        int windowSize = ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS;
        int appendCount = 3 * windowSize;
        var callbacks = submitAppends(writer, appendCount).stream()
                .map(result -> result.thenApply(AppendResult::sequence).thenAccept(sequences::add))
                .toList();
        var flush = startBlockingCall(() -> runWithLock(lock, writer::flush));
        // The callbacks depend on the lock only through this thread.
        var monitorOwner = startBlockingCall(() -> {
            synchronized (sequences) {
                runWithLock(lock, () -> {});
            }
        });

        for (int index = 0; index < appendCount; index += windowSize) {
            nodeA.takeAppends(windowSize).forEach(append -> append.acknowledge(0));
        }

        flush.join();
        monitorOwner.join();
        waitUntil(callbacks.get(appendCount - 1)::isDone);
        assertThat(sequences).hasSize(appendCount).isSorted();
    }

    @Test
    void flushWaitsForCallbackThatNeedsALockOfAnotherThread() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var lock = new ReentrantLock();
        var release = new CompletableFuture<Void>();
        var lockOwner = startBlockingCall(() -> runWithLock(lock, release::join));
        var callback = writer.append(PAYLOAD).thenRun(() -> runWithLock(lock, () -> {}));
        var lastResult = writer.append(PAYLOAD);
        nodeA.takeAppends(2).forEach(append -> append.acknowledge(0));

        var flush = startBlockingCall(() -> {
            writer.flush();
            assertThat(callback).isDone();
            assertThat(lastResult).isDone();
        });

        assertStillBlocked(flush);
        release.complete(null);
        lockOwner.join();
        flush.join();
    }

    /** The JVM reports no owner for what this callback waits for, so only the request timeout ends the wait. */
    @Test
    void flushReturnsWhileCallbackOfEarlierAppendIsBlocked() throws Exception {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(3)));
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var release = new CompletableFuture<Void>();
        var callback = blockCallbackThread(writer, release);
        submitAppends(writer, 1);
        nodeA.takeAppend().acknowledge(PAYLOAD.size());

        assertThat(startBlockingCall(writer::flush)).succeedsWithin(Duration.ofSeconds(5));

        release.complete(null);
        callback.join();
    }

    @Test
    void flushDoesNotWaitForCallbackThatIsAddedLater() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var result = writer.append(PAYLOAD);
        var flush = startBlockingCall(writer::flush);
        var callback = result.thenRun(flush::join);

        nodeA.takeAppend().acknowledge(0);

        assertThat(callback).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void writerIsRemovedOnlyAfterCallbackOfLastAppend() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var release = new CompletableFuture<Void>();
        var callback = blockCallbackThread(writer, release);

        var removal = writer.closeAndRemove();

        assertThat(nodeA.removals.poll(500, TimeUnit.MILLISECONDS)).isNull();
        release.complete(null);
        callback.join();
        nodeA.removals.take().complete(RemoveWriterResponse.getDefaultInstance());
        removal.join();
    }

    @Test
    void cancellationDoesNotPreventWriterRemoval() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var release = new CompletableFuture<Void>();
        var callback = blockCallbackThread(writer, release);

        writer.closeAndRemove().cancel(false);
        release.complete(null);

        callback.join();
        assertThat(nodeA.removals.take().request().getSegmentId()).isEqualTo(SEGMENT_ID);
    }

    @Test
    void failureOfFlushSurvivesTheFailureOfClose() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        submitAppends(writer, 1);
        nodeA.takeAppend().refuse(ErrorReason.SEGMENT_SEALED);

        assertThatThrownBy(() -> {
                    try (writer) {
                        writer.flush();
                    }
                })
                .isInstanceOf(RequestRefusedException.class);
    }

    @Test
    void subscriptionIgnoresCompletionThatTheCallerCompleted() {
        Subscription subscription = client.subscribe(SEGMENT_ID, 5, (offset, data) -> {});
        subscription.getCompletion().complete(99L);

        subscription.close();

        assertThat(subscription.getCompletion().join()).isEqualTo(5);
    }

    @Test
    void closeRefusesLaterAppendsAndFinishesEarlierOnes() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var earlier = writer.append(PAYLOAD);
        var close = startBlockingCall(client::close);

        assertThat(writer.append(PAYLOAD)).isCompletedExceptionally();
        assertFailed(writer.tryAppend(PAYLOAD).orElseThrow(), UnavailableException.class);
        nodeA.takeAppend().acknowledge(3);
        close.join();

        assertThat(earlier).isCompletedWithValue(new AppendResult(1, 3));
        assertThatThrownBy(writer::flush).isInstanceOf(UnavailableException.class);
    }

    @Test
    void closeReturnsAfterTheCallbacksOfAllRequests() throws Exception {
        var release = new CompletableFuture<Void>();
        List<CompletableFuture<?>> results = List.of(
                blockCallbackThread(openWriter(nodeA, SEGMENT_ID), release),
                client.openWriter(SEGMENT_ID),
                client.read(SEGMENT_ID, 0, 1),
                client.updateRetention(SEGMENT_ID, policy -> policy),
                client.subscribe(SEGMENT_ID, 0, (offset, data) -> {}).getCompletion());

        var close = startBlockingCall(() -> {
            client.close();
            assertThat(results).allMatch(CompletableFuture::isDone);
        });
        release.complete(null);

        close.join();
    }

    @Test
    void closeEndsAlthoughCallbackNeverReturns() throws Exception {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(2)));
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var release = new CompletableFuture<Void>();
        var callback = blockCallbackThread(writer, release);
        int window = ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS;
        var results = submitAppends(writer, window);
        nodeA.takeAppends(window - 1).forEach(append -> append.acknowledge(0));

        client.close();

        assertThat(callback).isNotDone();
        release.complete(null);
        assertFailed(results.get(window - 1), UnavailableException.class);
    }

    @Test
    void callbackMayCloseItsWriterAndTheClient() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var closed = writer.append(PAYLOAD).thenRun(writer::close).thenRun(client::close);

        nodeA.takeAppend().acknowledge(0);

        closed.join();
        assertFailed(client.openWriter(SEGMENT_ID), UnavailableException.class);
    }

    @Test
    void callbackThatWouldDeadlockFails() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var first = writer.append(PAYLOAD);
        var second = writer.append(PAYLOAD);
        var callbacks = List.of(
                first.thenRun(writer::flush),
                first.thenRun(second::join),
                first.thenRun(() -> second.thenApply(AppendResult::offset).join()),
                first.thenRun(
                        client.subscribe(SEGMENT_ID, 0, (offset, data) -> {}).getCompletion()::join),
                first.thenRun(() -> client.truncateSegment(SEGMENT_ID, 0).join()));

        nodeA.takeAppends(2).forEach(append -> append.acknowledge(0));

        callbacks.forEach(callback -> assertFailed(callback, IllegalStateException.class));
        assertThat(second.join().sequence()).isEqualTo(2);
    }

    @Test
    void streamAcceptsWritesOnTheEventLoop() throws Exception {
        var stream = new SegmentOutputStream(openWriter(nodeA, SEGMENT_ID));
        var write = new FutureTask<>(() -> {
            stream.write(new byte[1 << 20]);
            return true;
        });

        client.getAppendPipeline().getLoop().execute(write);

        assertThat(write.get()).isTrue();
    }

    @Test
    void callbackMayJoinAStageWithSeveralSources() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var first = writer.append(PAYLOAD);
        var second = writer.append(PAYLOAD);
        CompletableFuture<AppendResult> failed = first.copy();
        failed.completeExceptionally(new ArithmeticException("injected"));
        Executor delayedExecutor = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);
        List<Supplier<CompletableFuture<?>>> stageFactories = List.of(
                () -> first.thenCombine(second, (earlier, later) -> later.offset()),
                () -> first.thenAcceptBothAsync(second, (earlier, later) -> {}),
                () -> first.runAfterBoth(second, () -> {}),
                () -> first.thenCompose(result -> second).thenApply(AppendResult::offset),
                () -> CompletableFuture.allOf(first, second),
                () -> CompletableFuture.completedFuture(1).thenCompose(number -> second),
                () -> first.thenComposeAsync(result -> second, delayedExecutor),
                () -> failed.exceptionallyCompose(failure -> second));
        var callbacks = stageFactories.stream()
                .map(factory -> first.thenRun(() -> factory.get().join()))
                .toList();
        var independent = first.thenApply(result -> first.thenCombine(
                        CompletableFuture.supplyAsync(() -> 7, delayedExecutor), (earlier, number) -> number)
                .join());

        nodeA.takeAppends(2).forEach(append -> append.acknowledge(0));

        callbacks.forEach(callback -> assertThat(callback).succeedsWithin(Duration.ofSeconds(10)));
        assertThat(independent.join()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"join", "get", "timedGet", "thenAcceptAsync", "thenComposeAsync", "thenCombineAsync"})
    void otherThreadRunsNoSynchronousCallback(String method) throws Exception {
        var threadNames = listCallbackThreads((result, executor) -> switch (method) {
            case "join" -> result.join();
            case "get" -> result.get();
            case "timedGet" -> result.get(1, TimeUnit.MINUTES);
            case "thenComposeAsync" -> result.thenComposeAsync(CompletableFuture::completedFuture, executor);
            case "thenCombineAsync" ->
                CompletableFuture.completedFuture(1).thenCombineAsync(result, (number, value) -> number, executor);
            default -> result.thenAcceptAsync(value -> {}, executor);
        });

        assertThat(threadNames).containsOnly("epochstore-client-callback");
    }

    @Test
    void longChainOfStagesNeedsNoDeepStack() throws Exception {
        CompletableFuture<Integer> stage =
                openWriter(nodeA, SEGMENT_ID).append(PAYLOAD).thenApply(result -> 0);
        for (int index = 0; index < 100_000; index++) {
            stage = stage.thenApply(count -> count + 1);
        }

        nodeA.takeAppend().acknowledge(0);

        assertThat(stage.join()).isEqualTo(100_000);
    }

    @Test
    void callbackMayJoinAStageWhoseCallbackJoinsAnAsynchronousOne() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        var joining = new CompletableFuture<Thread>();
        var middle = new CompletableFuture<CompletableFuture<Long>>();
        var release = new CompletableFuture<Long>();
        // Dependent actions run in reverse order.
        var last = result.thenApply(value -> middle.join().join());
        var first = new CompletableFuture<CompletableFuture<Long>>();
        middle.complete(result.thenApply(value -> {
            joining.complete(Thread.currentThread());
            return first.join().join();
        }));
        first.complete(result.thenApplyAsync(value -> release.join()));
        nodeA.takeAppend().acknowledge(0);

        waitUntil(() -> joining.join().getState() == Thread.State.WAITING);
        release.complete(7L);

        assertThat(last).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(7L);
    }

    @Test
    void repeatedTimedGetReturnsBeforeACallbackThatWasAddedInBetween() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        assertThatThrownBy(() -> result.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        var release = new CompletableFuture<Void>();
        var callback = result.thenRun(release::join);
        var call = new FutureTask<>(() -> result.get(1, TimeUnit.MINUTES));
        var caller = new Thread(call);
        caller.start();
        waitUntil(() -> caller.getState() == Thread.State.TIMED_WAITING);

        nodeA.takeAppend().acknowledge(0);

        try {
            assertThat(call).succeedsWithin(Duration.ofSeconds(10));
        } finally {
            release.complete(null);
        }
        callback.join();
    }

    @Test
    void uploadWindowCountsTheAppendsOfOtherUploads() throws Exception {
        for (int index = 0; index < 50; index++) {
            SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
            var unused = startBlockingCall(writer::awaitUploadWindow);
            submitAppends(writer, 16);
        }
        SegmentWriter lastWriter = openWriter(nodeA, SEGMENT_ID);
        submitAppends(lastWriter, 15);

        var opening = startBlockingCall(lastWriter::awaitUploadWindow);

        assertThatThrownBy(() -> opening.get(10, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }

    @Test
    void callbackThatJoinsAllOfReturnsBeforeLaterCallbacksRun() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var first = writer.append(PAYLOAD);
        var second = writer.append(PAYLOAD);
        var combined = CompletableFuture.allOf(first, second);
        var laterCallback = second.thenApply(result -> Thread.currentThread().getName());
        var callback = first.thenApply(result -> {
            combined.join();
            return laterCallback.isDone();
        });

        nodeA.takeAppends(2).forEach(append -> append.acknowledge(0));

        waitUntil(first::isDone);
        assertThat(callback).succeedsWithin(Duration.ofSeconds(1)).isEqualTo(false);
        assertThat(laterCallback.join()).isEqualTo("epochstore-client-callback");
    }

    @Test
    void callbackThatJoinsAllOfConvertedResponsesReturns() throws Exception {
        var callback = openWriter(nodeA, SEGMENT_ID)
                .append(PAYLOAD)
                .thenRun(() -> CompletableFuture.allOf(client.truncateSegment(SEGMENT_ID, 0))
                        .join());

        nodeA.takeAppend().acknowledge(0);
        nodeA.truncations.take().complete(SegmentResponse.getDefaultInstance());

        assertThat(callback).succeedsWithin(Duration.ofSeconds(10));
    }

    @Test
    void callbackThatJoinsAllOfLaterCallbacksFailsAfterTheRequestTimeout() throws Exception {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(1)));
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var first = writer.append(PAYLOAD);
        var recordedSequence = new CompletableFuture<Long>();
        var laterCallback =
                writer.append(PAYLOAD).thenApply(AppendResult::sequence).thenAccept(recordedSequence::complete);
        var callback = first.thenRun(CompletableFuture.allOf(laterCallback)::join);

        nodeA.takeAppends(2).forEach(append -> append.acknowledge(0));

        assertFailed(callback, IllegalStateException.class);
        assertThat(recordedSequence.join()).isEqualTo(2);
    }

    @Test
    void callbackThatJoinsAnotherStageOfItsFutureFails() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        var offset = result.thenApply(AppendResult::offset);
        var callback = result.thenRun(offset::join);

        nodeA.takeAppend().acknowledge(5);

        assertFailed(callback, IllegalStateException.class);
        assertThat(offset.join()).isEqualTo(5);
    }

    @Test
    void uploadWindowCountsAppendsThatStillLinger() throws Exception {
        reconnectClient(createConfig().setLinger(Duration.ofMillis(500)));
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        submitAppends(writer, 16);

        var opening = startBlockingCall(writer::awaitUploadWindow);
        var appends = nodeA.takeAppends(16);
        boolean openedEarly = opening.isDone();
        appends.forEach(append -> append.acknowledge(0));
        opening.join();

        assertThat(openedEarly).isFalse();
    }

    @Test
    void smallAppendDoesNotOvertakeWaiterForBufferMemory() throws Exception {
        reconnectClient(createConfig().setAppendBufferBytes(10_000));
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        submitAppends(writer, 1);
        var large = startBlockingCall(() -> writer.append(new byte[20_000]).join());

        assertThat(writer.tryAppend(PAYLOAD)).isEmpty();

        nodeA.takeAppend().acknowledge(0);
        nodeA.takeAppend().acknowledge(9);
        large.join();
    }

    @Test
    void closeReleasesWaiterForBufferMemory() throws Exception {
        SegmentWriter writer = openWriterWithFullBuffer();
        var blocked = startBlockingCall(() -> writer.append(PAYLOAD).join());

        var close = startBlockingCall(client::close);

        assertFailed(blocked, UnavailableException.class);
        nodeA.takeAppend().acknowledge(0);
        close.join();
    }

    @Test
    void interruptLeavesWriterUsableButEndsOutputStream() throws Exception {
        SegmentWriter writer = openWriterWithFullBuffer();
        var output = new SegmentOutputStream(writer);

        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> output.write(new byte[300 << 10])).hasCauseInstanceOf(UnavailableException.class);
        assertThatThrownBy(writer::flush).isInstanceOf(OutcomeUnknownException.class);
        assertThat(Thread.interrupted()).isTrue();

        nodeA.takeAppend().acknowledge(0);
        assertThatThrownBy(() -> output.write(1)).isInstanceOf(IOException.class);
        var result = writer.append(PAYLOAD);
        nodeA.takeAppend().acknowledge(9);
        assertThat(result.join()).isEqualTo(new AppendResult(2, 9));
    }

    @Test
    void closedSubscriptionCompletesNormallyAlthoughClientClosesNext() {
        var release = new CompletableFuture<Void>();
        blockBackgroundTasks(release).join();
        Subscription subscription = client.subscribe(SEGMENT_ID, 5, (offset, data) -> {});

        subscription.close();
        client.abort();
        release.complete(null);

        assertThat(subscription.getCompletion().join()).isEqualTo(5);
    }

    @Test
    void closeWaitsForSubscriptionThatHasNotStarted() throws Exception {
        var firstRelease = new CompletableFuture<Void>();
        var secondRelease = new CompletableFuture<Void>();
        blockBackgroundTasks(firstRelease).join();
        var secondStart = blockBackgroundTasks(secondRelease);
        var completion = client.subscribe(SEGMENT_ID, 0, (offset, data) -> {}).getCompletion();
        var close = startBlockingCall(client::close);

        firstRelease.complete(null);
        secondStart.join();
        assertThatThrownBy(() -> close.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        secondRelease.complete(null);
        close.join();

        assertThat(completion).isCompletedExceptionally();
    }

    /** Queues a loop task that waits for {@code release} and exceeds its time slice. The result completes when it starts. */
    private CompletableFuture<Void> blockBackgroundTasks(CompletableFuture<Void> release) {
        var started = new CompletableFuture<Void>();
        Executor blockingExecutor = task -> {
            started.complete(null);
            release.join();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        };
        client.subscribe(SEGMENT_ID, 0, (offset, data) -> {}, blockingExecutor).close();
        return started;
    }

    private SegmentWriter openWriterWithFullBuffer() throws InterruptedException {
        reconnectClient(createConfig().setAppendBufferBytes(1));
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        submitAppends(writer, 1);
        return writer;
    }

    /** Returns once the callback of one append of {@code writer} waits for {@code release}. */
    private CompletableFuture<Void> blockCallbackThread(SegmentWriter writer, CompletableFuture<Void> release)
            throws InterruptedException {
        var started = new CompletableFuture<Void>();
        var callback = writer.append(PAYLOAD).thenRun(() -> {
            started.complete(null);
            release.join();
        });
        nodeA.takeAppend().acknowledge(0);
        started.join();
        return callback;
    }

    /** Returns the threads of two callbacks of an append. The callback thread waits until {@code use} and its stage have ended. */
    private List<String> listCallbackThreads(FutureUse use) throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        ExecutorService executor = Executors.newSingleThreadExecutor();
        try {
            Function<AppendResult, String> callback = value -> {
                if (client.getAppendPipeline().getLoop().getCallbacks().isCallbackThread()) {
                    CompletableFuture.runAsync(() -> {}, executor).join();
                }
                return Thread.currentThread().getName();
            };
            var older = result.thenApply(callback);
            var newer = result.thenApply(callback);
            var call = executor.submit(() -> use.apply(result, executor));
            waitUntil(() -> result.getNumberOfDependents() == 3);
            nodeA.takeAppend().acknowledge(0);
            call.get();
            return List.of(older.join(), newer.join());
        } finally {
            executor.shutdown();
        }
    }

    private interface FutureUse {
        Object apply(CompletableFuture<AppendResult> result, Executor executor) throws Exception;
    }

    private static void runWithLock(Lock lock, Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }

    private static void assertStillBlocked(CompletableFuture<Void> call) {
        assertThatThrownBy(() -> call.get(300, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
    }

    /** Runs {@code call} on a new thread, and returns once it blocks or has ended. */
    private static CompletableFuture<Void> startBlockingCall(Runnable call) throws InterruptedException {
        List<Thread> threads = new ArrayList<>();
        var result = CompletableFuture.runAsync(call, task -> threads.add(new Thread(task)));
        threads.get(0).start();
        waitUntil(() -> result.isDone() || threads.get(0).getState() == Thread.State.WAITING);
        return result;
    }
}
