package io.epochstore.harness.load;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Sends a shard's appends on schedule. The shard is divided between senders, each a platform thread, and between
 * clients, so that no generator thread or client event loop limits the rate.
 */
final class AppendSenders implements AutoCloseable {
    /** The size of the appends sent, and the 99th percentile of their {@link SendLag}. */
    record Result(long sizeBytes, long sendLagP99Micros) {}

    private static final double BYTES_PER_SECOND_PER_THREAD = 250e6;
    private static final double APPENDS_PER_SECOND_PER_CLIENT = 80_000;

    /** With many writers, an append misses the processor's cache for each object, and takes a sender about 12 microseconds. */
    private static final double APPENDS_PER_SECOND_PER_SENDER = 20_000;

    private static final int MAX_THREADS = 16;

    /** Bounds a sender's wake-ups. The delay that it adds counts as latency. */
    private static final long MIN_SLEEP_MICROS = 500;

    private final LoadContext context;
    private final int senderCount;
    private final List<EpochstoreClient> clients;
    private final List<AppendSchedule> schedules;

    AppendSenders(LoadContext context, ClientConfig config) {
        this.context = context;
        senderCount = countThreads(context, APPENDS_PER_SECOND_PER_SENDER);
        schedules = IntStream.range(0, senderCount)
                .mapToObj(index -> new AppendSchedule(
                        context.workload(), context.plan(), context.shard().split(index, senderCount)))
                .toList();
        int clientCount = Math.max(
                countThreads(context, APPENDS_PER_SECOND_PER_CLIENT),
                Math.ceilDiv(context.workload().clients(), context.shard().count()));
        // A blocked sender delays the appends to all containers, so by default the buffers may use half of the heap.
        long bufferBytes = (long) (context.workload().appendBufferMB() * Workload.BYTES_PER_MB);
        config.setAppendBufferBytes(
                bufferBytes > 0 ? bufferBytes : Runtime.getRuntime().maxMemory() / 2 / clientCount);
        clients = Stream.generate(() -> EpochstoreClient.connect(config))
                .limit(clientCount)
                .toList();
    }

    /** Returns the client of a segment's reads and subscription. */
    EpochstoreClient getClient(int segmentIndex) {
        return getWriterClient(segmentIndex, 0);
    }

    /** If the workload has several clients, the writers of a segment use consecutive ones. */
    EpochstoreClient getWriterClient(int segmentIndex, int indexInSegment) {
        int offset = context.workload().clients() > 1 ? indexInSegment : 0;
        return clients.get((segmentIndex / context.shard().count() + offset) % clients.size());
    }

    /**
     * Sends the appends of {@code interval}, without waiting for their acknowledgements.
     *
     * @param startSeconds the position of the interval's start in the workload; negative for the warmup
     */
    @CanIgnoreReturnValue
    Result sendAppends(SegmentSet segments, Interval interval, double startSeconds)
            throws InterruptedException, ExecutionException {
        LongAdder sentBytes = new LongAdder();
        List<Callable<Histogram>> senders = new ArrayList<>();
        for (int index = 0; index < senderCount; index++) {
            int senderIndex = index;
            senders.add(() -> runSender(senderIndex, segments, interval, startSeconds, sentBytes));
        }
        Histogram lagMicros = new Histogram(2);
        try (ExecutorService threads = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("append-sender-", 0).factory())) {
            for (Future<Histogram> result : threads.invokeAll(senders)) {
                lagMicros.add(result.get());
            }
        }
        RunClock.sleepUntil(interval.endMicros());
        return new Result(sentBytes.sum(), lagMicros.getValueAtPercentile(99));
    }

    @Override
    public void close() {
        clients.forEach(EpochstoreClient::abort);
    }

    private Histogram runSender(
            int senderIndex, SegmentSet segments, Interval interval, double startSeconds, LongAdder sentBytes)
            throws InterruptedException {
        var lag = new SendLag();
        RandomGenerator random = context.createRandom("writer choice " + senderIndex);
        AppendSchedule schedule = schedules.get(senderIndex);
        schedule.generateAppends(startSeconds, startSeconds + interval.toSeconds(), (seconds, segmentIndex, length) -> {
            long scheduledMicros = interval.resolveTime(seconds - startSeconds);
            long nowMicros = RunClock.readMicros();
            while (nowMicros < scheduledMicros) {
                RunClock.sleepUntil(Math.max(scheduledMicros, nowMicros + MIN_SLEEP_MICROS));
                nowMicros = RunClock.readMicros();
            }
            lag.recordSend(nowMicros - scheduledMicros);
            sentBytes.add(length);
            lag.addBlockedTime(segments.getSegment(segmentIndex).submitAppend(length, scheduledMicros, random));
        });
        return lag.getHistogram();
    }

    private static int countThreads(LoadContext context, double appendsPerSecondPerThread) {
        Workload workload = context.workload();
        double peakBytesPerSecond = context.divideRate(workload.computePeakBytesPerSecond());
        double threadBytesPerSecond =
                Math.min(BYTES_PER_SECOND_PER_THREAD, appendsPerSecondPerThread * workload.computeMeanAppendBytes());
        int maxCount =
                Math.min(MAX_THREADS, workload.segments() / context.shard().count());
        return Math.clamp((long) Math.ceil(peakBytesPerSecond / threadBytesPerSecond), 1, maxCount);
    }
}
