package io.epochstore.runtime;

import java.util.Arrays;

/** Sorts without comparisons, whose branches the processor would mispredict. */
public final class RadixSort {
    private static final int DIGIT_MASK = (1 << Byte.SIZE) - 1;

    private RadixSort() {}

    /**
     * Returns the indexes of {@code keys} in ascending unsigned order of their keys, and in their own order for equal ones. It makes one
     * pass for each 8 bits in which the keys differ.
     */
    public static int[] sortIndexes(long[] keys) {
        int[] indexes = new int[keys.length];
        long differingBits = 0;
        for (int index = 0; index < keys.length; index++) {
            indexes[index] = index;
            differingBits |= keys[index] ^ keys[0];
        }
        int[] spare = new int[differingBits == 0 ? 0 : keys.length];
        int[] starts = new int[differingBits == 0 ? 0 : DIGIT_MASK + 2];
        while (differingBits != 0) {
            int shift = Long.numberOfTrailingZeros(differingBits);
            differingBits &= ~((long) DIGIT_MASK << shift);
            sortByDigit(keys, shift, indexes, spare, starts);
            int[] sorted = spare;
            spare = indexes;
            indexes = sorted;
        }
        return indexes;
    }

    private static void sortByDigit(long[] keys, int shift, int[] source, int[] target, int[] starts) {
        Arrays.fill(starts, 0);
        for (long key : keys) {
            starts[((int) (key >>> shift) & DIGIT_MASK) + 1]++;
        }
        for (int digit = 1; digit <= DIGIT_MASK; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (int index : source) {
            target[starts[(int) (keys[index] >>> shift) & DIGIT_MASK]++] = index;
        }
    }
}
