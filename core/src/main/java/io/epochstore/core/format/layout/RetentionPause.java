package io.epochstore.core.format.layout;

/**
 * Whether an operator has paused retention in the whole cluster.
 *
 * @param updateCount how often an operator has paused or resumed it
 */
public record RetentionPause(boolean paused, long updateCount) {
    /** The setting of a new cluster. */
    public static final RetentionPause INITIAL = new RetentionPause(false, 0);

    /** Returns whether this setting replaces {@code other}. A pause wins a tie, since truncation is irreversible. */
    public boolean supersedes(RetentionPause other) {
        return updateCount == other.updateCount ? paused && !other.paused : updateCount > other.updateCount;
    }
}
