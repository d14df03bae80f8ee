package io.epochstore.harness.load;

import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.client.AppendResult;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OutcomeUnknownException;
import io.epochstore.client.SegmentWriter;
import io.epochstore.client.WriterDigest;
import io.epochstore.harness.trace.AcknowledgedAppend;
import io.epochstore.harness.trace.Append;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.trace.ViolationKind;
import io.epochstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One logical writer, which records its appends and their results in the segment's trace. Thread-safe.
 *
 * <p>Between {@link #disconnect} and the end of {@link #reconnect}, new appends are buffered behind the ones to resend.
 */
final class LoadWriter {
    private final LoadContext context;
    private final SegmentTrace trace;
    private final Consumer<Throwable> failureHandler;
    private final int number;
    private final UUID writerId;

    private final Deque<Append> inFlight = new ArrayDeque<>(1);
    private final Deque<Append> buffered = new ArrayDeque<>(0);
    /** Offsets, by sequence, from acknowledgements that arrived after a disconnection. A resend must repeat them. */
    private final Map<Integer, Long> droppedOffsets = new HashMap<>();

    private @Nullable SegmentWriter connection;
    private boolean buffering;
    private int lastSequence;
    private WriterDigest sentDigest = WriterDigest.EMPTY;
    private WriterDigest acknowledgedDigest = WriterDigest.EMPTY;

    LoadWriter(
            LoadContext context,
            SegmentTrace trace,
            Consumer<Throwable> failureHandler,
            int number,
            SegmentWriter connection) {
        this.context = context;
        this.trace = trace;
        this.failureHandler = failureHandler;
        this.number = number;
        this.writerId = connection.getWriterId();
        this.connection = connection;
    }

    int getNumber() {
        return number;
    }

    /** Returns the microseconds for which the client's backpressure has blocked the caller. */
    synchronized long submitAppend(int length, long scheduledMicros) {
        Append append = new Append(number, ++lastSequence, length, scheduledMicros);
        trace.recordSend(append);
        if (buffering || connection == null) {
            buffered.add(append);
            return 0;
        }
        return sendAppend(connection, append);
    }

    /** Discards the pending acknowledgements. Returns false, with no effect, if the writer is already buffering. */
    synchronized boolean disconnect() {
        if (buffering || connection == null) {
            return false;
        }
        connection.abort();
        connection = null;
        buffering = true;
        buffered.addAll(inFlight);
        inFlight.clear();
        return true;
    }

    /**
     * Reopens the writer id, and blocks until the buffered appends are sent with their original sequences.
     *
     * @param resendTime maps an append's scheduled time to the time at which to send it
     */
    void reconnect(EpochstoreClient client, LongUnaryOperator resendTime)
            throws InterruptedException, ExecutionException {
        SegmentWriter resumed = client.resumeWriter(trace.getSegment().id(), writerId, getFirstUnsentSequence())
                .get();
        verifyBufferedAppends(resumed);
        for (Append next = peekBuffered(resumed); next != null; next = peekBuffered(resumed)) {
            RunClock.sleepUntil(resendTime.applyAsLong(next.scheduledMicros()));
            synchronized (this) {
                sendAppend(resumed, buffered.remove());
            }
        }
    }

    private synchronized void verifyBufferedAppends(SegmentWriter resumed) {
        sentDigest = acknowledgedDigest;
        resumed.verifyReplay(acknowledgedDigest, Iterators.transform(buffered.iterator(), this::createPayload));
    }

    private ByteString createPayload(Append append) {
        return UnsafeByteOperations.unsafeWrap(trace.getSegment().createPayload(append));
    }

    private synchronized int getFirstUnsentSequence() {
        return lastSequence + 1 - buffered.size();
    }

    /** Returns the next append to resend. If there is none, buffering ends in the same critical section. */
    private synchronized @Nullable Append peekBuffered(SegmentWriter resumed) {
        connection = resumed;
        buffering = !buffered.isEmpty();
        return buffered.peek();
    }

    @CanIgnoreReturnValue
    private long sendAppend(SegmentWriter sender, Append append) {
        inFlight.add(append);
        ByteString payload = createPayload(append);
        WriterDigest digest = sentDigest.add(payload);
        sentDigest = digest;
        CompletableFuture<AppendResult> acknowledgement =
                sender.tryAppend(payload).orElse(null);
        long blockedMicros = 0;
        if (acknowledgement == null) {
            long startMicros = RunClock.readMicros();
            acknowledgement = sender.append(payload);
            blockedMicros = RunClock.readMicros() - startMicros;
        }
        Futures.addCallback(
                acknowledgement,
                result -> onAcknowledged(sender, append, digest, result.offset()),
                error -> onFailed(sender, append, error));
        return blockedMicros;
    }

    private synchronized void onAcknowledged(
            SegmentWriter sender, Append append, WriterDigest digest, long reportedOffset) {
        if (!sender.equals(connection)) {
            droppedOffsets.putIfAbsent(append.sequence(), reportedOffset);
            return;
        }
        inFlight.remove(append);
        acknowledgedDigest = digest;
        Long droppedOffset = droppedOffsets.remove(append.sequence());
        long offset = droppedOffset == null ? reportedOffset : droppedOffset;
        if (reportedOffset != offset && reportedOffset != AppendResult.UNKNOWN_OFFSET) {
            context.violations()
                    .add(
                            ViolationKind.DUPLICATE,
                            "%s acknowledged %s at offsets %d and %d",
                            trace.getSegment(),
                            append,
                            offset,
                            reportedOffset);
        }
        AcknowledgedAppend entry = new AcknowledgedAppend(append, offset, RunClock.readMicros());
        trace.recordAcknowledgement(entry);
        context.meter().recordAcknowledgement(entry);
    }

    private synchronized void onFailed(SegmentWriter sender, Append append, Throwable error) {
        if (sender.equals(connection)) {
            inFlight.remove(append);
            failureHandler.accept(error);
            if (!(error instanceof OutcomeUnknownException)) {
                trace.recordRejection(append);
            }
        }
    }
}
