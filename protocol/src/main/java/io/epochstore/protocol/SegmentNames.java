package io.epochstore.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Validation of segment names. Names are compared as UTF-8 bytes, with no case folding or normalization. */
public final class SegmentNames {
    private SegmentNames() {}

    /**
     * Checks that {@code name} is 1 to 255 bytes of UTF-8 without control characters.
     *
     * @throws IllegalArgumentException if it is not; the message omits the name, which may be unprintable
     */
    public static void validateName(String name) {
        int sizeBytes = name.getBytes(UTF_8).length;
        if (sizeBytes == 0 || sizeBytes > ProtocolLimits.MAX_NAME_BYTES) {
            throw new IllegalArgumentException("segment name must have 1 to %s bytes of UTF-8, but has %s"
                    .formatted(ProtocolLimits.MAX_NAME_BYTES, sizeBytes));
        }
        name.codePoints().forEach(SegmentNames::validateCodePoint);
    }

    private static void validateCodePoint(int codePoint) {
        if (Character.isISOControl(codePoint)) {
            throw new IllegalArgumentException(
                    "segment name contains the control character U+%04X".formatted(codePoint));
        }
        if (Character.getType(codePoint) == Character.SURROGATE) {
            throw new IllegalArgumentException(
                    "segment name contains the unpaired surrogate U+%04X".formatted(codePoint));
        }
    }
}
