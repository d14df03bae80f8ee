package io.epochstore.core.api;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;

/**
 * One step of a {@link PrefixSession}. The consumer applies the components in their order.
 *
 * @param discoveryMark unless 0, all matching segments with lower ids have been discovered
 * @param segmentIds with {@code offsets} and {@code lengths}, the ranges whose bytes {@code payload} concatenates
 */
public record PrefixBatch(
        List<Discovery> discoveries,
        long discoveryMark,
        ImmutableLongArray segmentIds,
        ImmutableLongArray offsets,
        ImmutableIntArray lengths,
        List<ByteBuf> payload,
        List<Event> events) {
    /** A segment whose delivery starts or continues at {@code offset}. */
    public record Discovery(long segmentId, String name, long offset) {}

    /** What an {@link Event} means for its segment. */
    public enum Kind {
        /** It ends at the offset, and all its bytes have been delivered or skipped. Each session repeats this. */
        SEALED,
        /** Its id no longer exists. There is an error unless all its bytes have been delivered or skipped. */
        REMOVED,
        /** Its undelivered bytes below the offset no longer exist, and delivery continues there. */
        SKIPPED,
        /** Its bytes at the offset are unreadable. The session keeps trying, and delivers the other segments. */
        BLOCKED
    }

    /** A change of a segment other than its next bytes. */
    public record Event(Kind kind, long segmentId, long offset, Optional<ContainerException> error) {}
}
