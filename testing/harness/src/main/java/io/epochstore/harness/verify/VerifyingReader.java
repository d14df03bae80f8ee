package io.epochstore.harness.verify;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentInputStream;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.SegmentState;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.trace.TracedSegment;
import io.epochstore.protocol.v1.ErrorReason;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongFunction;

/** Makes blocking requests about one segment, and checks each response against its trace. Thread-safe. */
public final class VerifyingReader {
    /** Receives the size of each part of a read after it is checked. Blocking slows the read. */
    public interface PartListener {
        void onPart(int sizeBytes) throws InterruptedException;
    }

    private final EpochstoreClient client;
    private final SegmentTrace trace;
    private final TracedSegment segment;

    public VerifyingReader(EpochstoreClient client, SegmentTrace trace) {
        this.client = client;
        this.trace = trace;
        this.segment = trace.getSegment();
    }

    /** Returns whether {@code error} or one of its causes is a refusal for {@code reason}. */
    public static boolean isRefusal(Throwable error, ErrorReason reason) {
        return Throwables.getCausalChain(error).stream()
                .anyMatch(cause -> cause instanceof RequestRefusedException refusal && refusal.getReason() == reason);
    }

    /** Requests and checks the segment's state. Returns empty if the segment was deleted on request. */
    @CanIgnoreReturnValue
    public Optional<SegmentState> checkState() throws InterruptedException, ExecutionException {
        try {
            return Optional.of(checkResponse(client::getSegmentInfo, Long.MAX_VALUE));
        } catch (ExecutionException e) {
            if (isExpectedDeletion(e)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Applies {@code request} to the segment id, and checks the state that it returns. */
    public void checkResponse(LongFunction<CompletableFuture<SegmentInfo>> request)
            throws InterruptedException, ExecutionException {
        checkResponse(request, Long.MAX_VALUE);
    }

    @CanIgnoreReturnValue
    SegmentState checkResponse(LongFunction<CompletableFuture<SegmentInfo>> request, long retentionStoppedMicros)
            throws InterruptedException, ExecutionException {
        SegmentState stateBeforeRequest = trace.getProvenState();
        SegmentInfo info = request.apply(segment.id()).get();
        SegmentState state = new SegmentState(info.startOffset(), info.length(), info.sealed());
        trace.checkState(stateBeforeRequest, state, Math.min(RunClock.readMicros(), retentionStoppedMicros));
        return state;
    }

    /** Requests, checks and returns the offset of {@code timeMicros}. */
    @CanIgnoreReturnValue
    public long checkTimeLookup(long timeMicros) throws InterruptedException, ExecutionException {
        long offset = client.findOffset(segment.id(), Instant.ofEpochMilli(timeMicros / 1000))
                .get();
        if (!trace.isTimeLookupValid(timeMicros, offset)) {
            // The lookup may skip truncated bytes, so the trace needs a start offset that is at least as recent.
            checkState();
            trace.checkTimeLookup(timeMicros, offset);
        }
        return offset;
    }

    /** Reads and checks a verifiable range, and returns how many of its bytes were still retained. */
    @CanIgnoreReturnValue
    public long checkRange(long startOffset, long endOffset) throws InterruptedException, ExecutionException {
        return checkRange(startOffset, endOffset, _ -> {});
    }

    /** Like {@link #checkRange(long, long)}, and reports progress to {@code listener}. */
    @CanIgnoreReturnValue
    public long checkRange(long startOffset, long endOffset, PartListener listener)
            throws InterruptedException, ExecutionException {
        long readBytes = 0;
        long offset = Math.max(startOffset, trace.getProvenState().startOffset());
        while (offset < endOffset) {
            try (SegmentInputStream input = client.openInputStream(segment.id(), offset, endOffset - offset)) {
                for (ByteString part = input.readBuffer(); !part.isEmpty(); part = input.readBuffer()) {
                    trace.checkBytes(offset, part.asReadOnlyByteBuffer());
                    offset += part.size();
                    readBytes += part.size();
                    listener.onPart(part.size());
                }
                trace.checkReadEnd(endOffset, offset);
                break;
            } catch (IOException e) {
                if (!checkReadFailure(offset, e)) {
                    break;
                }
                offset = trace.getProvenState().startOffset();
            }
        }
        return readBytes;
    }

    /** Reads and checks the bytes above the verifiable length, unless they are truncated. No append may be in progress. */
    void checkSuffix() throws ExecutionException {
        long offset = trace.getVerifiableLength();
        SegmentState state = trace.getProvenState();
        if (offset < state.startOffset() || offset >= state.length()) {
            return;
        }
        try (SegmentInputStream input = client.openInputStream(segment.id(), offset, state.length() - offset)) {
            trace.checkSuffix(input, true);
        } catch (IOException e) {
            throw new ExecutionException("read of %s above offset %d failed".formatted(segment, offset), e);
        }
    }

    /**
     * Checks that a permitted truncation or deletion explains why a read of {@code offset} failed, or else throws.
     *
     * @return whether the read can continue from the trace's start offset
     */
    public boolean checkReadFailure(long offset, Exception error) throws InterruptedException, ExecutionException {
        if (isExpectedDeletion(error)) {
            return false;
        }
        if (isRefusal(error, ErrorReason.OFFSET_TRUNCATED)) {
            trace.checkStartOffset(offset + 1, RunClock.readMicros());
            return checkState().filter(state -> state.startOffset() > offset).isPresent();
        }
        throw new ExecutionException("read of %s at offset %d failed".formatted(segment, offset), error);
    }

    /** Returns whether {@code error} reports a deletion that the harness requested. */
    public boolean isExpectedDeletion(Throwable error) {
        return trace.isDeletionRequested() && isRefusal(error, ErrorReason.SEGMENT_NOT_FOUND);
    }
}
