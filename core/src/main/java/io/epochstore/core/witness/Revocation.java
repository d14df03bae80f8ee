package io.epochstore.core.witness;

import io.epochstore.core.api.TakeoverHint;

/**
 * The result of {@link ContainerWitness#revokeEpoch}.
 *
 * @param position the last accepted position
 * @param isRecorded whether the witness has confirmed the revocation, and so accepts no later position
 */
public record Revocation(TakeoverHint position, boolean isRecorded) {}
