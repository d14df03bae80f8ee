package io.epochstore.cli.output;

/** The exit codes of failed commands, which {@code docs/cli.md} describes. */
public final class ExitCodes {
    public static final int FAILURE = 1;
    public static final int INVALID_INPUT = 2;
    public static final int NOT_FOUND = 3;
    public static final int CONFLICT = 4;
    public static final int UNAVAILABLE = 5;
    public static final int OUTCOME_UNKNOWN = 6;
    public static final int DATA_CORRUPTED = 7;
    public static final int ACCESS_DENIED = 8;

    private ExitCodes() {}
}
