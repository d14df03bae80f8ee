package io.epochstore.core.format.layout;

/** Constants of the stored format. Owners and their successors must agree on them, so none is configurable. */
public final class Format {
    /**
     * The version in the epoch records that this build writes, and the highest that it reads. It covers every object of
     * the epoch, so an older build refuses a container before it seals anything.
     */
    public static final int VERSION = 12;

    /** The version in all other envelopes. It never rises, so that an owner of any version recognizes a seal. */
    public static final int FIRST_VERSION = 1;

    /** The epoch of a container's first owner. Epoch 0 means that the container has never had an owner. */
    public static final long FIRST_EPOCH = 1;

    /** A segment id holds its container id in 16 bits. */
    public static final int MAX_CONTAINERS = 1 << 16;

    /** An owner starts the PUT of log slot {@code n} only when all slots up to {@code n - LOG_WINDOW} are committed. */
    public static final int LOG_WINDOW = 32;

    /** A journal record whose offset is a multiple of this is a snapshot. */
    public static final int SNAPSHOT_INTERVAL = 16;

    /** The journal length near which an owner starts a new epoch, so that the old journal can be deleted. */
    public static final int MAX_JOURNAL_RECORDS = 4096;

    /** The limit on live log chunks of a container, over all epochs. */
    public static final int MAX_LIVE_LOG_CHUNKS = 512;

    /** The limit on live log bytes of a container, over all epochs. */
    public static final long MAX_LIVE_LOG_BYTES = 2L << 30;

    /** A repair numbers its table and segment chunks from this value on, which no owner reaches. */
    public static final long MIN_REPAIR_CHUNK_NUMBER = 1L << 40;

    /** A history's first epoch exceeds all earlier epochs by a random number from this value to twice this value. */
    public static final long MIN_HISTORY_EPOCH_GAP = 1L << 42;

    /** No history reaches this many epochs. */
    private static final long MAX_HISTORY_EPOCHS = 1L << 31;

    private Format() {}

    /**
     * Returns whether two epochs are in the same history. That is exact within one lineage. Two histories that continue the same
     * state are taken for one with a probability of 2^-10.
     */
    public static boolean isSameHistory(long epoch, long otherEpoch) {
        return Math.abs(epoch - otherEpoch) < MAX_HISTORY_EPOCHS;
    }
}
