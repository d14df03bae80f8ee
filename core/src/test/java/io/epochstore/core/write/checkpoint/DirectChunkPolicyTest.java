package io.epochstore.core.write.checkpoint;

import static io.epochstore.core.write.checkpoint.CheckpointSettings.MAX_CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DirectChunkPolicyTest {
    private record SizedRun(long getSegmentId, int getLength) implements DirectChunkPolicy.Run {}

    @Example
    void creditOfAllContainersGoesToTheLargestRuns() {
        DirectChunkPolicy policy = createPolicy();
        List<SizedRun> coldRuns = LongStream.range(0, 100)
                .mapToObj(id -> new SizedRun(id, 1_000_000))
                .toList();
        List<SizedRun> hotRuns =
                List.of(new SizedRun(1, 5_000_000), new SizedRun(2, 18_000_000), new SizedRun(3, 9_000_000));
        Set<Long> directSegmentIds = new HashSet<>();
        List<Long> selectedIds = new ArrayList<>();

        for (int checkpoint = 0; checkpoint < 100; checkpoint++) {
            assertThat(policy.selectDirectRuns(coldRuns, new HashSet<>())).isEmpty();
            policy.selectDirectRuns(hotRuns, directSegmentIds).forEach(run -> selectedIds.add(run.getSegmentId()));
        }

        assertThat(Collections.frequency(selectedIds, 1L)).isLessThan(20);
        assertThat(Collections.frequency(selectedIds, 2L)).isGreaterThan(90);
        assertThat(Collections.frequency(selectedIds, 3L)).isGreaterThan(90);
    }

    /** Packed bytes form full chunks, except that a direct chunk ends the one before it. */
    @Property(tries = 300, seed = "1")
    void anyLoadLeavesAtMostTwiceTheCountOfFullChunks(@ForAll long seed) {
        var random = new Random(seed);
        long[] packedBytes = new long[1 + random.nextInt(20)];
        double hottestBytes = random.nextDouble(1e6, 70e6);
        double zipfExponent = random.nextDouble(2);
        DirectChunkPolicy policy = createPolicy();
        Set<Long> directSegmentIds = new HashSet<>();
        long totalBytes = 0;
        long chunkCount = 0;
        for (int checkpoint = 0; checkpoint < 200; checkpoint++) {
            List<SizedRun> runs = IntStream.range(0, packedBytes.length)
                    .mapToObj(index -> new SizedRun(index, (int)
                            (hottestBytes * Math.pow(index + 1, -zipfExponent) * random.nextDouble(0.8, 1.2))))
                    .toList();
            List<SizedRun> direct = policy.selectDirectRuns(runs, directSegmentIds);
            for (int index = 0; index < runs.size(); index++) {
                SizedRun run = runs.get(index);
                totalBytes += run.getLength();
                if (direct.contains(run)) {
                    chunkCount += Math.ceilDiv(packedBytes[index], MAX_CHUNK_BYTES)
                            + Math.ceilDiv(run.getLength(), MAX_CHUNK_BYTES);
                    packedBytes[index] = 0;
                } else {
                    packedBytes[index] += run.getLength();
                }
            }
        }
        chunkCount += LongStream.of(packedBytes).sum() / MAX_CHUNK_BYTES;

        assertThat(chunkCount).isLessThanOrEqualTo(2 * totalBytes / MAX_CHUNK_BYTES);
    }

    private static DirectChunkPolicy createPolicy() {
        return new DirectChunkPolicy(CheckpointSettings.DEFAULT.segmentChunkBytes());
    }
}
