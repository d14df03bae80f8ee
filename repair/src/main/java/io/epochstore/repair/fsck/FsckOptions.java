package io.epochstore.repair.fsck;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.Format;

/**
 * How much of the store a check reads.
 *
 * @param payloadFraction the share of checked chunks whose payload is read and verified, beyond the header or footer
 * @param firstEpoch objects of earlier epochs are not listed, and their records and seals are not checked
 * @param historyFraction the share of the segment chunks of those earlier epochs that is checked
 * @param historyRowFraction the share of those epochs' table chunks, and of segments, whose rows are all read. The other
 *     segments are checked from a point where their chunks change from an earlier epoch to {@code firstEpoch} or later
 */
public record FsckOptions(double payloadFraction, long firstEpoch, double historyFraction, double historyRowFraction) {
    /** Lists every object and verifies every retained byte. */
    public static final FsckOptions FULL = new FsckOptions(1, Format.FIRST_EPOCH, 1);

    public FsckOptions {
        checkArgument(
                payloadFraction >= 0 && payloadFraction <= 1,
                "payload fraction %s is not between 0 and 1",
                payloadFraction);
        checkArgument(firstEpoch >= Format.FIRST_EPOCH, "first epoch %s is below %s", firstEpoch, Format.FIRST_EPOCH);
        checkArgument(
                historyFraction >= 0 && historyFraction <= 1,
                "history fraction %s is not between 0 and 1",
                historyFraction);
        checkArgument(
                historyRowFraction >= 0 && historyRowFraction <= 1,
                "history row fraction %s is not between 0 and 1",
                historyRowFraction);
    }

    /** Creates options that read every table row. */
    public FsckOptions(double payloadFraction, long firstEpoch, double historyFraction) {
        this(payloadFraction, firstEpoch, historyFraction, 1);
    }
}
