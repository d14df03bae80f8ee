package io.epochstore.core.api;

import java.util.List;

/** Receives the events of one {@link TailSession}. Called on the container's executor, so it must not block. */
public interface TailListener {
    /**
     * Returns whether the listener can accept more data. After it returns false, subscriptions fall behind without
     * buffering until {@link TailSession#resume()}, and then catch up from storage.
     */
    boolean isReady();

    /** Receives the events of one commit or one catch-up step. */
    void onEvents(List<TailEvent> events);
}
