package io.epochstore.client;

import io.epochstore.protocol.v1.ErrorReason;
import java.util.OptionalLong;

/**
 * Bytes of one segment that a {@link PrefixSubscription} cannot deliver. The reason of {@code cause} says what follows:
 *
 * <ul>
 *   <li>{@link ErrorReason#OFFSET_TRUNCATED}: they were truncated. Delivery continues at {@code endOffset}.
 *   <li>{@link ErrorReason#SEGMENT_NOT_FOUND}: the segment was deleted. Without an {@code endOffset}, its length is no longer
 *       recorded, so nothing may be missing.
 *   <li>{@link ErrorReason#HISTORY_DIVERGED}: a restore or repair has ended the id. The bytes that were delivered from the fork
 *       length on are lost. Delivery continues under the new id, if there is one, at the lower of that length and {@code offset}.
 *   <li>{@link ErrorReason#DATA_CORRUPTED}, {@link ErrorReason#INTERNAL}, {@link ErrorReason#CONTAINER_UNAVAILABLE}: they are unreadable.
 *       The segment stays at {@code offset} until they are readable or truncated. {@link PrefixPosition#withOffset} skips them.
 *   <li>{@link ErrorReason#OVERLOADED}: the owner of a container has no memory for the subscription, so all segments of that
 *       container wait while the client retries. {@code segment} has the container's id, which no segment has, and the prefix.
 * </ul>
 *
 * @param offset the first byte that was not delivered
 */
public record DeliveryError(
        PrefixSegment segment, long offset, OptionalLong endOffset, RequestRefusedException cause) {}
