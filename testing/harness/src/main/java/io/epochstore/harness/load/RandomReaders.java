package io.epochstore.harness.load;

import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.ReadSample;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.SegmentTrace;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;

/** Makes the workload's timed reads of 64 KiB and lookups by time, and the checker's own sampled reads. */
final class RandomReaders {
    private record Range(LoadSegment segment, long startOffset, long endOffset) {
        long checkBytes() throws InterruptedException, ExecutionException {
            return segment.getReader().checkRange(startOffset, endOffset);
        }
    }

    private static final int READ_BYTES = 64 * 1024;
    private static final double SAMPLES_PER_SECOND = 5;

    private final LoadContext context;
    private final SegmentSet segments;
    private final RandomGenerator readRandom;
    private final RandomGenerator sampleRandom;
    private final RandomGenerator lookupRandom;
    private final Queue<ReadSample> lookupSamples = new ConcurrentLinkedQueue<>();
    private final Queue<ReadSample> samples = new ConcurrentLinkedQueue<>();

    RandomReaders(LoadContext context, SegmentSet segments) {
        this.context = context;
        this.segments = segments;
        readRandom = context.createRandom("random reads");
        sampleRandom = context.createRandom("sampled reads");
        lookupRandom = context.createRandom("time lookups");
    }

    /** Starts the reads of {@code window}. Those of an earlier window must have finished. */
    void startTasks(TaskGroup tasks, Interval window) {
        double readRate = context.divideRate(context.workload().randomReadsPerSecond());
        tasks.startAtRate("random read", window, readRate, this::planTimedRead);
        tasks.startAtRate("sampled read", window, SAMPLES_PER_SECOND, _ -> planSampledRead());
        double lookupRate = context.divideRate(context.workload().timeLookupsPerSecond());
        tasks.startAtRate("time lookup", window, lookupRate, this::planTimeLookup);
    }

    List<ReadSample> getSamples() {
        return List.copyOf(samples);
    }

    List<ReadSample> getLookupSamples() {
        return List.copyOf(lookupSamples);
    }

    /** Draws an age of up to the span of the preloaded history plus the warmup. */
    private TaskGroup.Task planTimeLookup(long scheduledMicros) {
        double spanSeconds =
                context.workload().historySpanSeconds() + context.workload().warmupSeconds();
        long timeMicros = scheduledMicros - RunClock.toMicros(lookupRandom.nextDouble() * spanSeconds);
        LoadSegment segment = segments.drawSegment(lookupRandom);
        int containerId = segment.getTrace().getSegment().computeContainerId();
        return () -> segment.runUnlessDeleted(() -> {
            segment.getReader().checkTimeLookup(timeMicros);
            lookupSamples.add(new ReadSample(containerId, scheduledMicros, RunClock.readMicros(), 0));
        });
    }

    private TaskGroup.Task planTimedRead(long scheduledMicros) {
        boolean preloaded = readRandom.nextDouble() < context.workload().historyReadFraction();
        Optional<Range> range = drawRange(readRandom, preloaded).or(() -> drawRange(readRandom, !preloaded));
        return () -> {
            long readBytes = range.isPresent() ? range.get().checkBytes() : 0;
            if (readBytes > 0) {
                int containerId =
                        range.orElseThrow().segment().getTrace().getSegment().computeContainerId();
                samples.add(new ReadSample(containerId, scheduledMicros, RunClock.readMicros(), readBytes));
            }
        };
    }

    /** Samples bytes that may not survive until the read-back, and the state of their segment. */
    private TaskGroup.Task planSampledRead() {
        Optional<Range> range = drawRange(sampleRandom, false);
        return () -> {
            if (range.isPresent()) {
                range.get().segment().getReader().checkState();
                range.get().checkBytes();
            }
        };
    }

    private Optional<Range> drawRange(RandomGenerator random, boolean preloaded) {
        return segments.drawSegments(random)
                .map(segment -> findUnexpiredRange(segment, preloaded))
                .filter(range -> range.startOffset() < range.endOffset())
                .findFirst()
                .map(range -> {
                    long lastStart = Math.max(range.startOffset(), range.endOffset() - READ_BYTES);
                    long offset = random.nextLong(range.startOffset(), lastStart + 1);
                    return new Range(range.segment(), offset, Math.min(offset + READ_BYTES, range.endOffset()));
                });
    }

    private static Range findUnexpiredRange(LoadSegment segment, boolean preloaded) {
        SegmentTrace trace = segment.getTrace();
        long startOffset = trace.findFirstUnexpiredOffset(RunClock.readMicros());
        long preloadedLength = trace.getSegment().preloadedLength();
        return preloaded
                ? new Range(segment, startOffset, preloadedLength)
                : new Range(segment, Math.max(startOffset, preloadedLength), trace.getVerifiableLength());
    }
}
