package io.epochstore.harness.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws indexes with probabilities proportional to their weights. Immutable. */
final class WeightedSampler {
    private final double[] cumulativeWeights;

    WeightedSampler(double[] weights) {
        cumulativeWeights = weights.clone();
        for (int index = 1; index < weights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    double getTotalWeight() {
        return cumulativeWeights[cumulativeWeights.length - 1];
    }

    int drawIndex(RandomGenerator random) {
        int position = Arrays.binarySearch(cumulativeWeights, random.nextDouble(getTotalWeight()));
        return position >= 0 ? position + 1 : -position - 1;
    }
}
