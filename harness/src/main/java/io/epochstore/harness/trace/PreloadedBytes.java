package io.epochstore.harness.trace;

/** The bytes that segments contained before the run. Implementations are thread-safe. */
public interface PreloadedBytes {
    /** For runs whose segments start empty. */
    PreloadedBytes NONE = new PreloadedBytes() {
        @Override
        public long getLength(String segmentName) {
            return 0;
        }

        @Override
        public byte[] readBytes(String segmentName, long offset, int length) {
            throw new IndexOutOfBoundsException(offset);
        }

        @Override
        public long getCommitTimeMillis(String segmentName, long offset) {
            throw new IndexOutOfBoundsException(offset);
        }
    };

    long getLength(String segmentName);

    byte[] readBytes(String segmentName, long offset, int length);

    long getCommitTimeMillis(String segmentName, long offset);
}
