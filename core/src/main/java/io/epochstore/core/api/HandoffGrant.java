package io.epochstore.core.api;

import java.nio.ByteBuffer;

/**
 * States that the store has confirmed the epoch record that a {@link HandoffOffer} asked for.
 *
 * @param position the start of the new epoch
 * @param content that record and the newest log headers, encoded and checksummed; read-only
 */
public record HandoffGrant(TakeoverHint position, ByteBuffer content) {}
