package io.epochstore.repair;

/** A stored chunk holds operations beyond the end of the log, so the rebuild must start again with that end unproved. */
final class LostTailException extends RuntimeException {
    private static final long serialVersionUID = 1;
}
