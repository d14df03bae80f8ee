package io.epochstore.core.write.checkpoint;

import static io.epochstore.core.write.checkpoint.CheckpointSettings.MAX_CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DirectChunkPolicyTest {
    private record SizedRun(long getSegmentId, int getLength) implements DirectChunkPolicy.Run {}

    @Example
    void largestRunOfASkewedLoadBypassesThePacks() {
        var hottest = new SizedRun(1, 18_000_000);
        List<SizedRun> runs = new ArrayList<>(List.of(new SizedRun(2, 9_000_000), hottest));
        LongStream.range(3, 48).forEach(segmentId -> runs.add(new SizedRun(segmentId, 1_000_000)));

        assertThat(createPolicy().selectDirectRuns(runs)).containsExactly(hottest);
    }

    /** Packed bytes form full chunks, except that a direct chunk ends the one before it. */
    @Property(tries = 300, seed = "1")
    void anyLoadLeavesAtMostTwiceTheCountOfFullChunks(@ForAll long seed) {
        var random = new Random(seed);
        long[] packedBytes = new long[1 + random.nextInt(20)];
        double hottestBytes = random.nextDouble(1e6, 70e6);
        double zipfExponent = random.nextDouble(2);
        DirectChunkPolicy policy = createPolicy();
        long totalBytes = 0;
        long chunkCount = 0;
        for (int checkpoint = 0; checkpoint < 200; checkpoint++) {
            List<SizedRun> runs = IntStream.range(0, packedBytes.length)
                    .mapToObj(index -> new SizedRun(index, (int)
                            (hottestBytes * Math.pow(index + 1, -zipfExponent) * random.nextDouble(0.8, 1.2))))
                    .toList();
            List<SizedRun> direct = policy.selectDirectRuns(runs);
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
