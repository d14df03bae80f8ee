package io.epochstore.core.api;

import io.netty.buffer.ByteBuf;

/** What happened to one subscription of a {@link TailSession}. */
public sealed interface TailEvent {
    long subscriptionId();

    /** The committed bytes that follow those of the previous event. The listener releases {@code bytes}. */
    record Data(long subscriptionId, long offset, ByteBuf bytes) implements TailEvent {}

    /** The segment is sealed and all its bytes were delivered. Ends the subscription. */
    record EndOfSegment(long subscriptionId, long length) implements TailEvent {}

    /** Ends the subscription. After {@link ErrorCode#NOT_OWNER}, subscribe again at the current owner. */
    record Failed(long subscriptionId, ErrorCode code, String message, long offset) implements TailEvent {}
}
