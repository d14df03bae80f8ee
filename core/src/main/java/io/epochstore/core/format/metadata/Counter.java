package io.epochstore.core.format.metadata;

/** A container-wide number that starts at 0. The codes are part of the stored format. */
public enum Counter {
    /** The next unused serial, for segment ids and writer generations. */
    NEXT_SERIAL(1),
    /** The sequence below which the garbage queue is empty. */
    GARBAGE_HEAD(2),
    /** The sequence of the next garbage row. */
    GARBAGE_TAIL(3),
    /** The latest checkpointed commit time, in milliseconds. */
    LAST_COMMIT_TIME(4),
    /** With {@link #PACK_HEAD_OFFSET}, the key below which there is no pack row. */
    PACK_HEAD_EPOCH(5),
    PACK_HEAD_OFFSET(6),
    /** The {@linkplain LogPositions position} after the latest checkpoint, which shows a repair that the log has lost its end. Formats 1 to 4 lack it. */
    CHECKPOINT_END(7),
    /** The number of garbage rows. */
    GARBAGE_CHUNKS(10),
    /** The total size of the chunks of all garbage rows. */
    GARBAGE_BYTES(11),

    /** The segment id below which the retention queue is complete. */
    RETENTION_BACKFILL(20),
    /** The version of the rules, or 0 if there has never been one. */
    RULES_VERSION(68),
    /** 1 from a repair that may have lost a rule until its release. */
    RULES_UNPROVED(69),
    /** The number of {@link PrefixWatches} of non-empty prefixes. A repair can leave it too high. */
    PREFIX_WATCH_COUNT(70);

    /** The code of the rows that map the end of a suspect interval of commit times to its start. */
    public static final int SUSPECT_INTERVAL_CODE = 12;

    private final int code;

    Counter(int code) {
        this.code = code;
    }

    public int getCode() {
        return code;
    }
}
