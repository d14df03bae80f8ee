package io.epochstore.harness.load;

import io.epochstore.harness.trace.ReadSample;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.workload.Workload;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Replays one random segment after another, from the workload's lag to the tail. Runs on one thread. */
final class CatchUpReader {
    private final Workload workload;
    private final SegmentSet segments;
    private final RandomGenerator random;
    private final Consumer<ReadSample> sampleSink;
    private long partStartMicros;

    /** When the rate limit allows the bytes that the current replay has read. */
    private long earliestEndMicros;

    CatchUpReader(LoadContext context, SegmentSet segments, int readerIndex, Consumer<ReadSample> sampleSink) {
        this.workload = context.workload();
        this.segments = segments;
        this.random = context.createRandom("catch-up reader " + readerIndex);
        this.sampleSink = sampleSink;
    }

    /** Waits until data of the workload's lag exists, then reads until the thread is interrupted. */
    void run(long warmupStartMicros) throws InterruptedException, ExecutionException {
        double preloadedSeconds = workload.historyChunksPerContainer() > 0 ? workload.historySpanSeconds() : 0;
        RunClock.sleepUntil(warmupStartMicros + RunClock.toMicros(workload.catchUpLagSeconds() - preloadedSeconds));
        partStartMicros = RunClock.readMicros();
        while (!Thread.currentThread().isInterrupted()) {
            LoadSegment segment = segments.drawSegment(random);
            segment.runUnlessDeleted(() -> replaySegment(segment));
        }
    }

    private void replaySegment(LoadSegment segment) throws InterruptedException, ExecutionException {
        SegmentTrace trace = segment.getTrace();
        long timeMicros = RunClock.readMicros() - RunClock.toMicros(workload.catchUpLagSeconds());
        earliestEndMicros = partStartMicros;
        long offset = segment.getReader().checkTimeLookup(timeMicros);
        int containerId = trace.getSegment().computeContainerId();
        segment.getReader()
                .checkRange(offset, trace.getVerifiableLength(), sizeBytes -> finishPart(containerId, sizeBytes));
    }

    private void finishPart(int containerId, int sizeBytes) throws InterruptedException {
        if (workload.catchUpLimitMBps() > 0) {
            // One MB per second is one byte per microsecond.
            earliestEndMicros += (long) (sizeBytes / workload.catchUpLimitMBps());
            RunClock.sleepUntil(earliestEndMicros);
        }
        long nowMicros = RunClock.readMicros();
        sampleSink.accept(new ReadSample(containerId, partStartMicros, nowMicros, sizeBytes));
        partStartMicros = nowMicros;
    }
}
