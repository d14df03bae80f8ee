package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ObjectStoreException;
import java.util.List;

/** A stored object is damaged or unreadable, or is absent although committed state references it. */
public sealed class CorruptObjectException extends RuntimeException
        permits BucketBehindException, UnreadableRangeException {
    private static final long serialVersionUID = 1;

    private final String key;
    private final String detail;
    private final Condition condition;
    private volatile boolean confirmed;

    enum Condition {
        CORRUPT("corrupt"),
        MISSING("missing"),
        /** GETs find nothing, but no listing confirms that. */
        POSSIBLY_MISSING("missing"),
        UNREADABLE("unreadable"),
        UNAVAILABLE("unavailable"),
        RESERVED("reserved");

        private final String label;

        Condition(String label) {
            this.label = label;
        }
    }

    public CorruptObjectException(String key, String detail) {
        this(key, detail, Condition.CORRUPT);
    }

    public CorruptObjectException(ChunkKey key, String detail) {
        this(key.format(), detail);
    }

    CorruptObjectException(String key, String detail, Condition condition) {
        super("object " + key + " is " + condition.label + ": " + detail);
        this.key = key;
        this.detail = detail;
        this.condition = condition;
    }

    /** Returns the exception for an absent object; {@code detail} says why it must exist. */
    public static CorruptObjectException forMissingObject(ChunkKey key, String detail) {
        return forMissingObject(key.format(), detail);
    }

    /** Like {@link #forMissingObject(ChunkKey, String)}, for an object that belongs to no container. */
    public static CorruptObjectException forMissingObject(String key, String detail) {
        return new CorruptObjectException(key, detail, Condition.MISSING);
    }

    /** Like {@link #forMissingObject(ChunkKey, String)}, for a log chunk. {@code key} may be the one of its {@code copies} that was never written. */
    public static CorruptObjectException forMissingCopies(LogKey key, List<LogKey> copies, String detail) {
        return forMissingObject(key, detail + (copies.size() > 1 ? ", and none of " + copies + " was found" : ""));
    }

    /** Returns the exception for a GET that the store denies, because of a policy, an encryption key or a storage class. */
    public static CorruptObjectException forRefusedRead(String key, ObjectStoreException refusal) {
        return new CorruptObjectException(key, String.valueOf(refusal.getMessage()), Condition.UNREADABLE);
    }

    /** Returns the exception for an object whose GETs keep failing with retryable errors, the last with {@code failure}. */
    public static CorruptObjectException forFailedReads(String key, ObjectStoreException failure) {
        return new CorruptObjectException(
                key, "its GETs fail while its bucket answers others: " + failure.getMessage(), Condition.UNAVAILABLE);
    }

    /** Returns the exception for an intact epoch record with which a repair postpones takeovers. */
    public static CorruptObjectException forReservation(ChunkKey key, String detail) {
        return new CorruptObjectException(key.format(), detail, Condition.RESERVED);
    }

    /** Returns this absence, which has outlasted its rereads, as a retryable one. {@code reason} says why the object may exist. */
    public CorruptObjectException toRetryableAbsence(String reason) {
        var failure = new CorruptObjectException(key, detail + "; " + reason, Condition.POSSIBLY_MISSING);
        failure.markConfirmed();
        return failure;
    }

    public String getKey() {
        return key;
    }

    /** Returns the message without the key. */
    public String getDetail() {
        return detail;
    }

    public boolean isMissing() {
        return condition == Condition.MISSING || condition == Condition.POSSIBLY_MISSING;
    }

    /** Returns whether the store refused or failed the read, so that the object itself may be intact. */
    public boolean isRefused() {
        return condition == Condition.UNREADABLE || condition == Condition.UNAVAILABLE;
    }

    /** Returns whether the failure is no evidence of damage, so that clients repeat their requests. */
    public boolean isRetryable() {
        return condition == Condition.RESERVED
                || condition == Condition.POSSIBLY_MISSING
                || condition == Condition.UNAVAILABLE;
    }

    Condition getCondition() {
        return condition;
    }

    /** Returns whether a {@link Rereader} has already repeated the read. */
    boolean isConfirmed() {
        return confirmed;
    }

    void markConfirmed() {
        confirmed = true;
    }
}
