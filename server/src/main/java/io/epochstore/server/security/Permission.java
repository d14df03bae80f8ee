package io.epochstore.server.security;

/** What a call requires of its caller. */
public enum Permission {
    /** Look up a segment's id and length. */
    DESCRIBE,
    /** List and read segments; on all names, also inspect the cluster. */
    READ,
    /** Create, append to and seal segments. */
    WRITE,
    /** Discard data; on all names, also operate the cluster. */
    ADMINISTER,
    /** Make node-to-node calls. */
    COORDINATE
}
