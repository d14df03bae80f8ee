package io.epochstore.harness.load;

import io.epochstore.harness.workload.Seeds;
import io.epochstore.harness.workload.SegmentPlan;
import io.epochstore.harness.workload.Shard;
import io.epochstore.harness.workload.Workload;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The times, segments and sizes of one shard's appends. It depends only on the workload, never on responses.
 *
 * <p>Each append is followed by a gap proportional to its size. The byte rate is therefore exact even when a few large
 * appends dominate it, while the random choice of segments makes the arrivals at each container nearly Poisson.
 */
final class AppendSchedule {
    /** Receives the appends in time order. */
    interface Sink {
        void accept(double seconds, int segmentIndex, int length) throws InterruptedException;
    }

    /** The rate and the ranks are constant within each step of this length. */
    private static final double STEP_SECONDS = 0.01;

    private final Workload workload;
    private final SegmentPlan plan;
    private final Shard shard;
    private final int[] segmentIndexes;
    private final WeightedSampler sizeSampler;

    /** By shift count. Creating one takes time in proportion to all segments, for which a sender must not stop. */
    private final Map<Long, CompletableFuture<WeightedSampler>> segmentSamplers = new HashMap<>();

    AppendSchedule(Workload workload, SegmentPlan plan, Shard shard) {
        this.workload = workload;
        this.plan = plan;
        this.shard = shard;
        segmentIndexes =
                IntStream.range(0, workload.segments()).filter(shard::contains).toArray();
        sizeSampler = new WeightedSampler(workload.appendSizes().stream()
                .mapToDouble(Workload.AppendSize::weight)
                .toArray());
        var _ = getSegmentSampler(0);
    }

    /** Generates the appends in {@code [startSeconds, endSeconds)}, counted from the end of warmup. */
    void generateAppends(double startSeconds, double endSeconds, Sink sink) throws InterruptedException {
        RandomGenerator random =
                Seeds.createRandom(workload.seed(), "appends of " + shard.index() + " from " + startSeconds);
        long shiftCount = 0;
        WeightedSampler segmentSampler = getSegmentSampler(shiftCount);
        double sentBytes = 0; // Counted from the start of the step; a large append carries over into later steps.
        for (long step = 0; startSeconds + step * STEP_SECONDS < endSeconds; step++) {
            double stepStart = startSeconds + step * STEP_SECONDS;
            if (plan.countShifts(stepStart) != shiftCount) {
                shiftCount = plan.countShifts(stepStart);
                segmentSampler = getSegmentSampler(shiftCount);
            }
            double bytesPerSecond = workload.computeBytesPerSecond(stepStart) * segmentSampler.getTotalWeight();
            double stepBytes = bytesPerSecond * Math.min(STEP_SECONDS, endSeconds - stepStart);
            while (sentBytes < stepBytes) {
                int length = workload.appendSizes()
                        .get(sizeSampler.drawIndex(random))
                        .bytes();
                sink.accept(
                        stepStart + sentBytes / bytesPerSecond,
                        segmentIndexes[segmentSampler.drawIndex(random)],
                        length);
                sentBytes += length;
            }
            sentBytes -= stepBytes;
        }
    }

    /** Starts to create the sampler of the next shift. */
    private WeightedSampler getSegmentSampler(long shiftCount) {
        segmentSamplers.keySet().removeIf(count -> count < shiftCount);
        if (workload.hotSetShiftSeconds() > 0) {
            var _ = prepareSegmentSampler(shiftCount + 1);
        }
        return prepareSegmentSampler(shiftCount).join();
    }

    private CompletableFuture<WeightedSampler> prepareSegmentSampler(long shiftCount) {
        return segmentSamplers.computeIfAbsent(
                shiftCount, _ -> CompletableFuture.supplyAsync(() -> createSegmentSampler(shiftCount)));
    }

    private WeightedSampler createSegmentSampler(long shiftCount) {
        double[] shares = plan.computeShares(shiftCount);
        return new WeightedSampler(Arrays.stream(segmentIndexes)
                .mapToDouble(index -> shares[index])
                .toArray());
    }
}
