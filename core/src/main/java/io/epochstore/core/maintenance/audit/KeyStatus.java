package io.epochstore.core.maintenance.audit;

/** What one version of a container's metadata says about a listed key. */
public enum KeyStatus {
    /** An epoch record, a seal that an epoch record names, or a slot that a damaged record may name. */
    PERMANENT,
    /** Referenced, or a log or journal slot that is live or that the epoch's owner may have written since. */
    LIVE,
    /** Named by a pending intent. */
    INTENDED,
    /** Unreferenced, and marked by the journal. */
    MARKED,
    /** Unreferenced, and kept by a pin. */
    PINNED,
    /** No version can reference it again. It is an orphan, unless a row of the garbage queue marks it. */
    UNREFERENCED,
    /** Of an epoch after the version's, which knows nothing about it. */
    NEWER_EPOCH,
    /** Not a key that this container writes. */
    UNKNOWN
}
