package io.epochstore.harness.workload;

import com.google.common.hash.Hashing;
import java.util.SplittableRandom;

/** Derives independent random streams from a workload's seed, identically in every process. */
public final class Seeds {
    private Seeds() {}

    public static long deriveSeed(long seed, String purpose) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(seed)
                .putUnencodedChars(purpose)
                .hash()
                .asLong();
    }

    public static SplittableRandom createRandom(long seed, String purpose) {
        return new SplittableRandom(deriveSeed(seed, purpose));
    }
}
