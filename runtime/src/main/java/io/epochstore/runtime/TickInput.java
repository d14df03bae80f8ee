package io.epochstore.runtime;

/** Sockets whose requests wait for the commit tick anyway, so that their arrival need not wake a thread. Thread-safe. */
public interface TickInput {
    /** The input of a process that reads all its sockets on arrival. */
    TickInput NONE = new TickInput() {
        @Override
        public void readSockets(Runnable onRead) {
            onRead.run();
        }

        @Override
        public void resumeReadingOnArrival() {}
    };

    /**
     * Delivers what the sockets have received, and then runs {@code onRead} on any thread. Further input may stay unread
     * until the next call of either method.
     */
    void readSockets(Runnable onRead);

    /** Reports that no further tick is scheduled. */
    void resumeReadingOnArrival();
}
