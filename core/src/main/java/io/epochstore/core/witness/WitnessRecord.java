package io.epochstore.core.witness;

import io.epochstore.core.api.TakeoverHint;

/**
 * What the witness holds for one container.
 *
 * @param restoreCount the number of restores that the cluster had accepted when the writer of this record began its takeover
 * @param position the latest confirmed claim, with lower bounds of its committed offsets
 * @param revokedEpoch no position of this or an earlier epoch is accepted
 */
public record WitnessRecord(long restoreCount, TakeoverHint position, long revokedEpoch) {
    public static final WitnessRecord EMPTY = new WitnessRecord(0, TakeoverHint.NONE, 0);

    /** Returns this record, or an empty one if it describes the store of another restore than {@code count}. */
    public WitnessRecord restrictToRestore(long count) {
        return count == restoreCount ? this : new WitnessRecord(count, TakeoverHint.NONE, 0);
    }

    /**
     * Returns whether an owner that belongs to restore {@code count} may record {@code next}. A higher count alone proves
     * nothing, since the loss of ZooKeeper's data resets it. Only a {@linkplain ContainerWitness#revokeEpoch revocation} discards
     * the record of another restore.
     */
    boolean accepts(long count, TakeoverHint next) {
        return count >= restoreCount
                && next.epoch() > revokedEpoch
                && (next.epoch() > position.epoch() || (count == restoreCount && next.hasSameClaim(position)));
    }

    /** Returns the record with {@code next}, which this one {@linkplain #accepts accepts}. */
    WitnessRecord withPosition(long count, TakeoverHint next) {
        WitnessRecord current = restrictToRestore(count);
        return new WitnessRecord(count, current.position.merge(next), current.revokedEpoch);
    }

    WitnessRecord withRevokedEpoch(long epoch) {
        return new WitnessRecord(restoreCount, position, Math.max(revokedEpoch, epoch));
    }
}
