package io.epochstore.client;

/**
 * The number of unacknowledged appends that an upload, or all uploads of a client together, may have. The request timeout of an append includes its wait behind
 * those, so the window grows only while they are acknowledged well within it. Not thread-safe.
 */
final class UploadWindow {
    /** An acknowledgement is late after this fraction of the timeout. The window may have doubled by then. */
    static final int TIMEOUT_DIVISOR = 4;

    private static final int INITIAL_SIZE = 16;
    private static final int MIN_SIZE = 2;

    private int size = INITIAL_SIZE;

    boolean hasRoom(long unacknowledgedCount) {
        return unacknowledgedCount < size;
    }

    /** {@code unacknowledgedCount} includes the acknowledged append. An upload that does not use its window does not enlarge it. */
    void recordAcknowledgement(long unacknowledgedCount, boolean late) {
        if (late) {
            size = Math.max(MIN_SIZE, size - 1);
        } else if (unacknowledgedCount >= size / 2) {
            size++;
        }
    }
}
