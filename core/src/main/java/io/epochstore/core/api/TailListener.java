package io.epochstore.core.api;

import io.netty.buffer.ByteBuf;

/**
 * Receives the events of one {@link TailSession}. Called on the container's executor, so it must not block.
 *
 * @param <K> the key of a subscription
 */
public interface TailListener<K> {
    /** The most bytes of one {@link #offerData} call. */
    int MAX_DATA_BYTES = 4 << 20;

    /**
     * Returns whether the listener can accept more data. After it returns false, subscriptions fall behind without
     * buffering until {@link TailSession#resume()}, and then catch up from storage.
     */
    boolean isReady();

    /** Like {@link #isReady}, for a subscription at or near the end of its segment, which replays must not starve. */
    default boolean isReadyForTail() {
        return isReady();
    }

    /**
     * Like {@link #isReadyForTail}, for a resumed subscription that was live before its pause. Replays of short segments, which
     * are near the tail too, must not starve it.
     */
    default boolean isReadyForResumedLive() {
        return true;
    }

    /**
     * Returns how many bytes the longest-waiting replay of a session may offer after {@link TailSession#resume()}, even if
     * faster ones have filled the listener by the time that it has read them.
     */
    default int getReservedReplayBytes() {
        return 0;
    }

    /**
     * Offers the next committed bytes of a subscription, which are at {@code index} of {@code source}.
     *
     * @param source borrowed until {@link #flush}, and shared, so its indexes must not change. It may be a whole log chunk
     * @return false to refuse them, with the same effect as of {@link #isReady}
     */
    boolean offerData(K key, long offset, ByteBuf source, int index, int length);

    /** Ends a subscription that has received all bytes of its sealed segment. */
    void onEndOfSegment(K key, long length);

    /** Ends a subscription. After {@link ErrorCode#NOT_OWNER}, subscribe again at the current owner. */
    void onFailure(K key, ContainerException failure);

    /** Follows the events of one commit or one catch-up step. */
    void flush();
}
