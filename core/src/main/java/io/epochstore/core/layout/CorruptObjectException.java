package io.epochstore.core.layout;

/** A stored object is damaged, or is absent although committed state references it. */
public sealed class CorruptObjectException extends RuntimeException permits BucketBehindException {
    private static final long serialVersionUID = 1;

    private final String key;
    private final String detail;
    private final boolean missing;
    private volatile boolean confirmed;

    public CorruptObjectException(String key, String detail) {
        this(key, detail, false);
    }

    public CorruptObjectException(ChunkKey key, String detail) {
        this(key.format(), detail, false);
    }

    CorruptObjectException(String key, String detail, boolean missing) {
        super("object " + key + " is " + (missing ? "missing" : "corrupt") + ": " + detail);
        this.key = key;
        this.detail = detail;
        this.missing = missing;
    }

    /** Returns the exception for an absent object; {@code detail} says why it must exist. */
    public static CorruptObjectException forMissingObject(ChunkKey key, String detail) {
        return forMissingObject(key.format(), detail);
    }

    /** Like {@link #forMissingObject(ChunkKey, String)}, for an object that belongs to no container. */
    public static CorruptObjectException forMissingObject(String key, String detail) {
        return new CorruptObjectException(key, detail, true);
    }

    public String getKey() {
        return key;
    }

    /** Returns the message without the key. */
    public String getDetail() {
        return detail;
    }

    public boolean isMissing() {
        return missing;
    }

    /** Returns whether a {@link Rereader} has already repeated the read. */
    boolean isConfirmed() {
        return confirmed;
    }

    void markConfirmed() {
        confirmed = true;
    }
}
