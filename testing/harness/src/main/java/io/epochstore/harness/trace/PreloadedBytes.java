package io.epochstore.harness.trace;

import java.util.OptionalLong;

/** The bytes that segments contained before the run. Implementations are thread-safe. */
public interface PreloadedBytes {
    /** For runs whose segments start empty. */
    PreloadedBytes NONE = new PreloadedBytes() {
        @Override
        public OptionalLong findLength(String segmentName) {
            return OptionalLong.empty();
        }

        @Override
        public byte[] readBytes(String segmentName, long offset, int length) {
            throw new IndexOutOfBoundsException(offset);
        }

        @Override
        public long getCommitTimeMillis(String segmentName, long offset) {
            throw new IndexOutOfBoundsException(offset);
        }

        @Override
        public long findOffset(String segmentName, long timeMillis) {
            return 0;
        }
    };

    /** Returns the preloaded length, or empty if the segment did not exist before the run. */
    OptionalLong findLength(String segmentName);

    byte[] readBytes(String segmentName, long offset, int length);

    long getCommitTimeMillis(String segmentName, long offset);

    /** Returns the first offset that committed at or after {@code timeMillis}, or else the preloaded length. */
    long findOffset(String segmentName, long timeMillis);
}
