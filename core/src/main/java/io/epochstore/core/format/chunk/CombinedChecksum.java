package io.epochstore.core.format.chunk;

/**
 * Computes the CRC32C of a concatenation from the CRC32Cs of its parts, without reading their bytes. Not thread-safe.
 *
 * <p>{@code crc(a + b) = crc(a) * x^(8 * length(b)) + crc(b)} over GF(2), modulo the CRC's polynomial. Polynomials are
 * bit-reversed, as in the CRC itself: the highest bit is the coefficient of x^0.
 */
final class CombinedChecksum {
    private static final int CASTAGNOLI_POLYNOMIAL = 0x82f63b78;

    /** Element i is x^(8 * 2^i). */
    private static final int[] LENGTH_FACTORS = computeLengthFactors();

    private int crc32c;

    void addPart(int partCrc32c, int partLength) {
        for (int bits = partLength; bits != 0; bits &= bits - 1) {
            crc32c = multiplyPolynomials(crc32c, LENGTH_FACTORS[Integer.numberOfTrailingZeros(bits)]);
        }
        crc32c ^= partCrc32c;
    }

    int getCrc32c() {
        return crc32c;
    }

    private static int[] computeLengthFactors() {
        int[] factors = new int[Integer.SIZE - 1];
        factors[0] = Integer.MIN_VALUE >>> Byte.SIZE;
        for (int index = 1; index < factors.length; index++) {
            factors[index] = multiplyPolynomials(factors[index - 1], factors[index - 1]);
        }
        return factors;
    }

    private static int multiplyPolynomials(int left, int right) {
        int product = 0;
        int term = right;
        for (int coefficients = left; coefficients != 0; coefficients <<= 1) {
            product ^= term & (coefficients >> (Integer.SIZE - 1));
            term = (term >>> 1) ^ (CASTAGNOLI_POLYNOMIAL & -(term & 1));
        }
        return product;
    }
}
