package io.epochstore.harness.verify;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.trace.TracedSegment;
import io.epochstore.harness.trace.ViolationKind;
import io.epochstore.harness.trace.Violations;
import io.epochstore.protocol.v1.ErrorReason;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** Reads every retained append of a finished run, and samples the preloaded bytes. */
public final class ReadBack {
    private static final int MAX_CONCURRENT_SEGMENTS = 1024;

    /** The most that the read of one segment buffers. */
    private static final int READ_AHEAD_BYTES = 8 << 20;

    private static final int MAX_BUFFERED_BYTES = 48 * READ_AHEAD_BYTES;
    private static final int SAMPLE_BYTES = 64 * 1024;

    private final EpochstoreClient client;
    private final Violations violations;
    private final long retentionStoppedMicros;

    /** Creates a read-back that expects every byte that had not expired at {@code retentionStoppedMicros}. */
    public ReadBack(EpochstoreClient client, Violations violations, long retentionStoppedMicros) {
        this.client = client;
        this.violations = violations;
        this.retentionStoppedMicros = retentionStoppedMicros;
    }

    /** Checks {@code segments}, and returns the size of the retained appends that it read. */
    public long checkSegments(List<SegmentTrace> segments) throws InterruptedException, ExecutionException {
        LongAdder readBytes = new LongAdder();
        var bufferBytes = new Semaphore(MAX_BUFFERED_BYTES, /* fair= */ true);
        Tasks.runForEach(segments, MAX_CONCURRENT_SEGMENTS, trace -> {
            int reservedBytes = (int) Math.min(READ_AHEAD_BYTES, trace.getVerifiableLength());
            bufferBytes.acquire(reservedBytes);
            try {
                if (trace.isDeletionRequested()) {
                    checkDeletedSegment(trace.getSegment());
                } else {
                    readBytes.add(checkLiveSegment(trace));
                }
            } catch (ExecutionException e) {
                violations.addFailure("read-back of " + trace.getSegment(), e);
            } finally {
                bufferBytes.release(reservedBytes);
            }
            trace.checkCompleteness();
        });
        return readBytes.sum();
    }

    private long checkLiveSegment(SegmentTrace trace) throws InterruptedException, ExecutionException {
        TracedSegment segment = trace.getSegment();
        VerifyingReader reader = new VerifyingReader(client, trace);
        // Requesting the state by name and the bytes by id exercises both indexes.
        reader.checkResponse(_ -> client.getSegmentInfo(segment.name()), retentionStoppedMicros);
        long startOffset = trace.getProvenState().startOffset();
        if (startOffset < segment.preloadedLength()) {
            long randomOffset =
                    new SplittableRandom(segment.payloadSeed()).nextLong(startOffset, segment.preloadedLength());
            for (long offset : List.of(startOffset, randomOffset)) {
                reader.checkRange(offset, Math.min(offset + SAMPLE_BYTES, segment.preloadedLength()));
            }
        }
        reader.checkSuffix();
        return reader.checkRange(segment.preloadedLength(), trace.getVerifiableLength());
    }

    private void checkDeletedSegment(TracedSegment segment) throws InterruptedException, ExecutionException {
        try {
            client.getSegmentInfo(segment.id()).get();
            violations.add(ViolationKind.STALE_READ, "%s exists after its deletion", segment);
        } catch (ExecutionException e) {
            if (!VerifyingReader.isRefusal(e, ErrorReason.SEGMENT_NOT_FOUND)) {
                throw e;
            }
        }
    }
}
