package io.epochstore.harness.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Creates histograms, and converts them to and from text. */
final class Histograms {
    private static final int SIGNIFICANT_DIGITS = 3;

    private Histograms() {}

    static Histogram createHistogram() {
        return new Histogram(SIGNIFICANT_DIGITS);
    }

    static String encodeHistogram(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    static Histogram decodeHistogram(String text) {
        try {
            return Histogram.fromString(text);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("a shard result contains a malformed histogram", e);
        }
    }
}
