package io.epochstore.core.layout;

/** A stored object is damaged, or is absent although committed state references it. */
public sealed class CorruptObjectException extends RuntimeException permits BucketBehindException {
    private static final long serialVersionUID = 1;

    private final String key;
    private final String detail;
    private final boolean missing;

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
        return new CorruptObjectException(key.format(), detail, true);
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
}
