package io.epochstore.core.api;

/** The limits on requests. A container refuses a request that exceeds one. */
public final class Limits {
    public static final int MAX_APPEND_BYTES = 16 << 20;
    public static final int MAX_NAME_BYTES = 255;
    public static final int MAX_PAGE_SIZE = 10_000;
    public static final int MAX_BATCH_ITEMS = 65_536;
    public static final int MAX_BATCH_BYTES = 32 << 20;

    /** How many of a writer's latest appends can be retried and return their original offsets. */
    public static final int MAX_UNACKNOWLEDGED_APPENDS = 4096;

    public static final int MAX_ATTRIBUTE_VALUE_BYTES = 4096;

    /** The conditions, deletions and puts of one update together. */
    public static final int MAX_ATTRIBUTE_UPDATE_ITEMS = 128;

    /** The new and the expected values of one update together. */
    public static final int MAX_ATTRIBUTE_UPDATE_BYTES = 2 * MAX_ATTRIBUTE_VALUE_BYTES;

    public static final int MAX_ATTRIBUTE_PAGE_SIZE = 256;

    private Limits() {}
}
