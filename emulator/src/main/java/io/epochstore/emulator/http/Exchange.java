package io.epochstore.emulator.http;

import io.epochstore.emulator.s3.Request;
import io.netty.channel.Channel;

/** A received request, with its connection and arrival times. Owns the request's content; used by one thread. */
final class Exchange {
    private final Channel channel;
    private final Request request;
    private final long firstByteNanos;
    private final long lastByteNanos = System.nanoTime();
    private boolean isContentReleased;

    Exchange(Channel channel, Request request, long firstByteNanos) {
        this.channel = channel;
        this.request = request;
        this.firstByteNanos = firstByteNanos;
    }

    Channel getChannel() {
        return channel;
    }

    Request getRequest() {
        return request;
    }

    long getFirstByteNanos() {
        return firstByteNanos;
    }

    long getLastByteNanos() {
        return lastByteNanos;
    }

    /** Releases the content, unless that has been done. */
    void releaseContent() {
        if (!isContentReleased) {
            isContentReleased = true;
            request.content().release();
        }
    }
}
