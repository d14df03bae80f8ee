package io.epochstore.core.api;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * States that the store has confirmed the epoch record that a {@link HandoffOffer} asked for.
 *
 * @param position the start of the new epoch
 * @param content that record and the newest log headers, encoded and checksummed; read-only
 * @param minimumNameVersions the oldest valid version of a create, by hash of the name; empty if the owner sent none
 */
public record HandoffGrant(TakeoverHint position, ByteBuffer content, List<Long> minimumNameVersions) {}
