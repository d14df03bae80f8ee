package io.epochstore.client;

/**
 * Limits the sum of a client's uploads, which share its link. Each also has its own window, so that one to an unavailable container
 * does not take the room that the acknowledgements of the others create. Not thread-safe.
 */
final class SharedUploadWindow {
    private final UploadWindow totalWindow = new UploadWindow();
    private long totalUnacknowledgedCount;

    Upload addUpload() {
        return new Upload();
    }

    final class Upload {
        private final UploadWindow window = new UploadWindow();
        private long unacknowledgedCount;

        private Upload() {}

        void setUnacknowledgedCount(long count) {
            totalUnacknowledgedCount += count - unacknowledgedCount;
            unacknowledgedCount = count;
        }

        /** One append always has room, so an upload waits only for its own acknowledgements. */
        boolean hasRoom() {
            return unacknowledgedCount == 0
                    || (window.hasRoom(unacknowledgedCount) && totalWindow.hasRoom(totalUnacknowledgedCount));
        }

        /** The unacknowledged count must still include the acknowledged append. */
        void recordAcknowledgement(boolean late) {
            window.recordAcknowledgement(unacknowledgedCount, late);
            totalWindow.recordAcknowledgement(totalUnacknowledgedCount, late);
        }
    }
}
