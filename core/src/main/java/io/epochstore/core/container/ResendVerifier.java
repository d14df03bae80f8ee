package io.epochstore.core.container;

import com.google.common.hash.Hasher;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.VerificationBudget;
import io.epochstore.core.write.command.AppendCommand;
import io.epochstore.core.write.command.MatchedResend;
import io.epochstore.core.write.command.SetMismatchCommand;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the resends of one batch with the bytes of their originals, because a CRC32C does not distinguish records that contain their own.
 * It runs after the batch's commit, so it does not stop the container's queue. If an original is truncated, unreadable or not read before the
 * deadline from the {@link VerificationBudget}, the match of its length and CRC32C stands. Single use.
 */
final class ResendVerifier {
    /** Opens a read of a segment, given its stored id. */
    interface RangeOpener {
        CompletableFuture<RangeRead> openRead(long segmentId, long offset, long length);
    }

    private static final int MAX_CONCURRENT_READS = 64;

    /** One read covers originals that at most this many bytes of other writers separate. */
    private static final int MAX_GAP_BYTES = 64 << 10;

    /** Appends continue during an outage of a chunk bucket, so a resend must not wait for its end. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    private final ContainerLifecycle lifecycle;
    private final Scheduler scheduler;
    private final Clock clock;
    private final RangeOpener opener;

    /** Each run has resends of one segment, in the order of their offsets. Guarded by this. */
    private final Queue<List<MatchedResend>> runs = new ArrayDeque<>();

    /** Guarded by this. */
    private int activeReaderCount;

    private final Queue<CompletableFuture<Void>> readers = new ConcurrentLinkedQueue<>();

    /** Set before the first reader starts. */
    private long deadlineNanos;

    private final Queue<MatchedResend> mismatches = new ConcurrentLinkedQueue<>();

    /** Guarded by this. */
    private final AppendResults results;

    ResendVerifier(ContainerLifecycle lifecycle, RangeOpener opener, AppendResults results) {
        this.lifecycle = lifecycle;
        this.scheduler = lifecycle.getEnvironment().scheduler();
        this.clock = lifecycle.getEnvironment().clock();
        this.opener = opener;
        this.results = results;
    }

    /** Returns the results, in which the resends of {@code command} that differ from their originals have failed. */
    CompletableFuture<AppendResults> verifyResends(AppendCommand command) {
        return scheduler.fork("verify-resends", () -> {
            VerificationBudget budget = command.getVerificationBudget();
            deadlineNanos = budget.startVerification(clock.nanoTime());
            try {
                groupIntoRuns(command.getMatchedResends()).forEach(this::addRun);
                // A reader adds its successors before it ends.
                for (CompletableFuture<Void> reader = readers.poll(); reader != null; reader = readers.poll()) {
                    scheduler.await(reader);
                }
            } finally {
                budget.finishVerification(clock.nanoTime());
            }
            commitComparisons(command);
            return results;
        });
    }

    private static List<List<MatchedResend>> groupIntoRuns(List<MatchedResend> resends) {
        List<MatchedResend> sorted = resends.stream()
                .sorted(Comparator.comparingLong(
                                (MatchedResend resend) -> resend.writer().segmentId())
                        .thenComparingLong(MatchedResend::offset))
                .toList();
        List<List<MatchedResend>> groups = new ArrayList<>();
        int startIndex = 0;
        for (int index = 1; index <= sorted.size(); index++) {
            MatchedResend previous = sorted.get(index - 1);
            if (index == sorted.size()
                    || sorted.get(index).writer().segmentId()
                            != previous.writer().segmentId()
                    || sorted.get(index).offset() - previous.getEndOffset() > MAX_GAP_BYTES) {
                groups.add(sorted.subList(startIndex, index));
                startIndex = index;
            }
        }
        return groups;
    }

    private void addRun(List<MatchedResend> run) {
        if (run.isEmpty()) {
            return;
        }
        synchronized (this) {
            runs.add(run);
            if (activeReaderCount == MAX_CONCURRENT_READS) {
                return;
            }
            activeReaderCount++;
        }
        readers.add(scheduler.forkAction("read-originals", this::compareRuns));
    }

    /** Returns null if the calling reader must end. */
    private synchronized @Nullable List<MatchedResend> pollRun() {
        if (runs.isEmpty() || deadlineNanos - clock.nanoTime() <= 0) {
            activeReaderCount--;
            return null;
        }
        return runs.remove();
    }

    private void compareRuns() {
        for (List<MatchedResend> run = pollRun(); run != null; run = pollRun()) {
            compareRun(run);
        }
    }

    private void compareRun(List<MatchedResend> run) {
        MatchedResend first = run.getFirst();
        long runLength = run.getLast().getEndOffset() - first.offset();
        int comparedCount = 0;
        try (var cursor = new ReadCursor(
                awaitRead(opener.openRead(first.writer().segmentId(), first.offset(), runLength), RangeRead::close))) {
            long offset = first.offset();
            long originalHash = 0;
            for (MatchedResend resend : run) {
                // A batch can repeat one sequence.
                if (resend.offset() >= offset) {
                    cursor.consumeBytes(resend.offset() - offset, _ -> {});
                    Hasher hasher = MatchedResend.createHasher();
                    cursor.consumeBytes(resend.length(), bytes -> hasher.putBytes(bytes.nioBuffer()));
                    originalHash = hasher.hash().asLong();
                    offset = resend.getEndOffset();
                }
                if (originalHash != resend.payloadHash()) {
                    mismatches.add(resend);
                }
                comparedCount++;
            }
        } catch (ContainerException failure) {
            handleReadFailure(run, run.subList(comparedCount, run.size()), failure);
        }
    }

    private void handleReadFailure(List<MatchedResend> run, List<MatchedResend> remaining, ContainerException failure) {
        if (failure.getCode() == ErrorCode.NOT_OWNER) {
            remaining.forEach(resend -> setFailure(resend, failure));
        } else if (failure.getCode() == ErrorCode.OFFSET_TRUNCATED) {
            List<MatchedResend> retained = remaining.stream()
                    .filter(resend -> resend.offset() >= failure.getOffset())
                    .toList();
            if (retained.size() < run.size()) {
                addRun(retained);
            }
        } else if (run.size() > 1 && !remaining.isEmpty()) {
            // The failure can concern other bytes of the run, so the current original gets a read of its own.
            // The others form two runs, so that the many originals of one lost chunk do not fail sequentially.
            int middleIndex = (remaining.size() + 1) / 2;
            addRun(remaining.subList(middleIndex, remaining.size()));
            addRun(remaining.subList(1, middleIndex));
            addRun(remaining.subList(0, 1));
        }
    }

    /** After a timeout, passes the late value to {@code releaseValue}. */
    private <T> T awaitRead(CompletableFuture<T> read, Consumer<T> releaseValue) {
        Duration timeout = Duration.ofNanos(Math.clamp(deadlineNanos - clock.nanoTime(), 0, READ_TIMEOUT.toNanos()));
        if (!scheduler.awaitCompletion(read, timeout)) {
            Futures.addCallback(read, releaseValue, _ -> {});
            throw new ContainerException(
                    ErrorCode.UNAVAILABLE, "the read of an original append timed out after " + timeout);
        }
        return Futures.getCompleted(read);
    }

    /** A mismatch is reported only once it blocks the writer's new appends, and a later match only once it has unblocked them. */
    private void commitComparisons(AppendCommand batch) {
        Set<MatchedResend> mismatchSet = Set.copyOf(mismatches);
        List<MatchedResend> resends = batch.getMatchedResends().stream()
                .filter(resend -> mismatchSet.contains(resend) || (resend.followsMismatch() && !hasFailed(resend)))
                .toList();
        if (resends.isEmpty()) {
            return;
        }
        var command = new SetMismatchCommand(resends, mismatchSet);
        lifecycle.submitCommand(command);
        try {
            scheduler.await(command.getFuture());
            mismatches.forEach(resend -> setFailure(resend, resend.createMismatch()));
            batch.refuseDeferredAppends(mismatches);
        } catch (ContainerException failure) {
            resends.forEach(resend -> setFailure(resend, failure));
        }
    }

    private synchronized boolean hasFailed(MatchedResend resend) {
        return results.getFailure(resend.index()) != null;
    }

    private synchronized void setFailure(MatchedResend resend, ContainerException failure) {
        results.setOutcome(resend.index(), Outcome.Failure.of(failure));
    }

    /** Splits the buffers of a read at the boundaries of appends. */
    private final class ReadCursor implements AutoCloseable {
        private final RangeRead read;
        private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

        ReadCursor(RangeRead read) {
            this.read = read;
        }

        /** Passes the next {@code byteCount} bytes to {@code consumer}, which must not retain them. */
        void consumeBytes(long byteCount, Consumer<ByteBuf> consumer) {
            for (long remaining = byteCount; remaining > 0; ) {
                if (!buffer.isReadable()) {
                    buffer.release();
                    buffer = Unpooled.EMPTY_BUFFER;
                    Optional<ByteBuf> next = awaitRead(read.readNext(), late -> late.ifPresent(ByteBuf::release));
                    buffer = next.orElseThrow(() -> new ContainerException(
                            ErrorCode.DATA_CORRUPTED, "an original append ends after offset " + read.getEndOffset()));
                }
                int length = (int) Math.min(remaining, buffer.readableBytes());
                consumer.accept(buffer.readSlice(length));
                remaining -= length;
            }
        }

        @Override
        public void close() {
            buffer.release();
            read.close();
        }
    }
}
