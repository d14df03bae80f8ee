package io.epochstore.core.container;

import com.google.common.hash.Hasher;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.write.command.MatchedResend;
import io.epochstore.core.write.command.SetMismatchCommand;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Compares the resends of one batch with the bytes of their originals, because a CRC32C does not distinguish records that contain their own.
 * It runs after the batch's commit, so it delays only that reply. If an original is truncated or unreadable, the match of its length and
 * CRC32C stands. Single use.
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
    private final RangeOpener opener;

    /** Each run has resends of one segment, in the order of their offsets. */
    private final Queue<List<MatchedResend>> runs = new ConcurrentLinkedQueue<>();

    private final Queue<MatchedResend> mismatches = new ConcurrentLinkedQueue<>();

    /** Guarded by this. */
    private final AppendResults results;

    ResendVerifier(ContainerLifecycle lifecycle, RangeOpener opener, AppendResults results) {
        this.lifecycle = lifecycle;
        this.scheduler = lifecycle.getScheduler();
        this.opener = opener;
        this.results = results;
    }

    /** Returns the results, in which those of {@code resends} that differ from their originals have failed. */
    CompletableFuture<AppendResults> verifyResends(List<MatchedResend> resends) {
        return scheduler.fork("verify-resends", () -> {
            runs.addAll(groupIntoRuns(resends));
            List<CompletableFuture<Void>> readers = Stream.generate(
                            () -> scheduler.forkAction("read-originals", this::compareRuns))
                    .limit(Math.min(runs.size(), MAX_CONCURRENT_READS))
                    .toList();
            readers.forEach(scheduler::await);
            if (!mismatches.isEmpty()) {
                refuseMismatches(List.copyOf(mismatches));
            }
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

    private void compareRuns() {
        for (List<MatchedResend> run = runs.poll(); run != null; run = runs.poll()) {
            try {
                compareRun(run);
            } catch (ContainerException failure) {
                handleReadFailure(run, failure);
            }
        }
    }

    private void handleReadFailure(List<MatchedResend> run, ContainerException failure) {
        if (failure.getCode() == ErrorCode.NOT_OWNER) {
            run.forEach(resend -> setFailure(resend, failure));
        } else if (failure.getCode() == ErrorCode.OFFSET_TRUNCATED) {
            List<MatchedResend> retained = run.stream()
                    .filter(resend -> resend.offset() >= failure.getOffset())
                    .toList();
            if (!retained.isEmpty() && retained.size() < run.size()) {
                runs.add(retained);
            }
        }
    }

    private void compareRun(List<MatchedResend> run) {
        MatchedResend first = run.getFirst();
        long runLength = run.getLast().getEndOffset() - first.offset();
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
            }
        }
    }

    /** After a timeout, passes the late value to {@code releaseValue} and starts no further read. */
    private <T> T awaitRead(CompletableFuture<T> read, Consumer<T> releaseValue) {
        if (!scheduler.awaitCompletion(read, READ_TIMEOUT)) {
            Futures.addCallback(read, releaseValue, _ -> {});
            runs.clear();
            throw new ContainerException(
                    ErrorCode.UNAVAILABLE, "the read of an original append timed out after " + READ_TIMEOUT);
        }
        return Futures.getCompleted(read);
    }

    /** A mismatch is reported only once it blocks the writer's new appends. */
    private void refuseMismatches(List<MatchedResend> resends) {
        var command = new SetMismatchCommand(resends);
        lifecycle.submitCommand(command);
        try {
            scheduler.await(command.getFuture());
            resends.forEach(resend -> setFailure(resend, resend.createMismatch()));
        } catch (ContainerException failure) {
            resends.forEach(resend -> setFailure(resend, failure));
        }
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
