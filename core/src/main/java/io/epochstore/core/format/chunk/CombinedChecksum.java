package io.epochstore.core.format.chunk;

/**
 * Computes the CRC32C of a concatenation from the CRC32Cs of its parts, without reading their bytes. Not thread-safe.
 *
 * <p>{@code crc(a + b) = crc(a) * x^(8 * length(b)) + crc(b)} over GF(2), modulo the CRC's polynomial. Polynomials are
 * bit-reversed, as in the CRC itself: the highest bit is the coefficient of x^0.
 */
public final class CombinedChecksum {
    private static final int CASTAGNOLI_POLYNOMIAL = 0x82f63b78;

    private static final int ONE = Integer.MIN_VALUE;
    private static final int DIGIT_COUNT = 1 << Byte.SIZE;

    private static final long EVERY_FOURTH_BIT = 0x1111_1111_1111_1111L;

    /** Element {@code b} is the polynomial in the lowest byte {@code b}, times x^8. */
    private static final int[] BYTE_REMAINDERS = computeByteRemainders();

    /** Element {@code [i][d]} is {@code x^(8 * d * 256^i)}, the factor for the digit d at index i of a length in base 256. */
    private static final int[][] LENGTH_FACTORS = computeLengthFactors();

    private int crc32c;

    /** Returns the CRC32C of two parts, of which the second has {@code secondLength} bytes. */
    static int combineCrc32cs(int firstCrc32c, int secondCrc32c, int secondLength) {
        int shifted = firstCrc32c;
        for (int index = 0, digits = secondLength; digits != 0 && shifted != 0; index++, digits /= DIGIT_COUNT) {
            shifted = multiplyPolynomials(LENGTH_FACTORS[index][digits % DIGIT_COUNT], shifted);
        }
        return shifted ^ secondCrc32c;
    }

    /** Returns the CRC32C of {@code length} bytes, given that of each of their blocks of {@code blockBytes}. */
    static int combineBlockCrc32cs(int[] blockCrc32cs, int blockBytes, int length) {
        int combined = 0;
        for (int index = 0; index < blockCrc32cs.length; index++) {
            combined = combineCrc32cs(combined, blockCrc32cs[index], Math.min(blockBytes, length - index * blockBytes));
        }
        return combined;
    }

    public void addPart(int partCrc32c, int partLength) {
        crc32c = combineCrc32cs(crc32c, partCrc32c, partLength);
    }

    public int getCrc32c() {
        return crc32c;
    }

    private static int[][] computeLengthFactors() {
        int[][] factors = new int[Integer.BYTES][DIGIT_COUNT];
        int unitFactor = ONE >>> Byte.SIZE;
        for (int[] row : factors) {
            row[0] = ONE;
            for (int digit = 1; digit < DIGIT_COUNT; digit++) {
                row[digit] = multiplyPolynomials(row[digit - 1], unitFactor);
            }
            unitFactor = multiplyPolynomials(row[DIGIT_COUNT - 1], unitFactor);
        }
        return factors;
    }

    private static int[] computeByteRemainders() {
        int[] remainders = new int[DIGIT_COUNT];
        for (int value = 0; value < DIGIT_COUNT; value++) {
            int remainder = value;
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                remainder = (remainder >>> 1) ^ (CASTAGNOLI_POLYNOMIAL & -(remainder & 1));
            }
            remainders[value] = remainder;
        }
        return remainders;
    }

    private static int multiplyPolynomials(int left, int right) {
        // The high half has the coefficients of x^0 to x^31, and the low half a polynomial that still lacks its factor
        // x^32.
        long product = multiplyWithoutCarries(Integer.toUnsignedLong(left), Integer.toUnsignedLong(right)) << 1;
        int remainder = (int) product;
        for (int index = 0; index < Integer.BYTES; index++) {
            remainder = (remainder >>> Byte.SIZE) ^ BYTE_REMAINDERS[remainder & (DIGIT_COUNT - 1)];
        }
        return (int) (product >>> Integer.SIZE) ^ remainder;
    }

    /** Multiplies every fourth bit of each 32-bit factor at a time. At most 8 terms add up, so carries stay in the bits between. */
    private static long multiplyWithoutCarries(long left, long right) {
        long product = 0;
        for (int productShift = 0; productShift < 4; productShift++) {
            long terms = 0;
            for (int leftShift = 0; leftShift < 4; leftShift++) {
                int rightShift = (productShift - leftShift) & 3;
                terms ^= (left & (EVERY_FOURTH_BIT << leftShift)) * (right & (EVERY_FOURTH_BIT << rightShift));
            }
            product |= terms & (EVERY_FOURTH_BIT << productShift);
        }
        return product;
    }
}
