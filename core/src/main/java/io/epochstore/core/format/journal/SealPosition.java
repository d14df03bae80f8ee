package io.epochstore.core.format.journal;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Where a sealed log or journal ends.
 *
 * @param offset the slot of the first permanent seal; every slot below it is committed
 * @param lastFencedOffset the highest slot that the fenced owner or the sealing contender can have written
 */
public record SealPosition(long offset, long lastFencedOffset) {
    public SealPosition {
        checkArgument(
                offset <= lastFencedOffset, "seal offset %s exceeds lastFencedOffset %s", offset, lastFencedOffset);
    }
}
