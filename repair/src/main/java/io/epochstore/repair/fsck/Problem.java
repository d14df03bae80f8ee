package io.epochstore.repair.fsck;

import io.epochstore.core.format.layout.CorruptObjectException;

/**
 * One finding of a check.
 *
 * @param subject an object key, {@code segment <id>} or {@code container <id>}
 */
public record Problem(Type type, String subject, String detail) {
    public static Problem of(CorruptObjectException damage) {
        return new Problem(damage.isMissing() ? Type.MISSING : Type.CORRUPT, damage.getKey(), damage.getDetail());
    }

    /** The kinds of findings. */
    public enum Type {
        /** Committed state needs an object that is absent. */
        MISSING,
        /** An object is neither needed nor marked. Only the audit will remove it. */
        LEAKED,
        /** An object fails verification, or the metadata about it is contradictory. */
        CORRUPT,
        /** The stored ranges of a segment omit or repeat an offset. */
        GAP,
        /** A key under a container's prefix is not one that Epochstore writes. */
        UNKNOWN,
        /** A container was imported from a copy that may lack acknowledged appends, and no operator has accepted that yet. */
        UNPROVED
    }
}
