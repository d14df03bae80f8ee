package io.epochstore.emulator.control;

/** The request classes that latency profiles, fault rules and statistics distinguish. */
public enum Operation {
    PUT,
    GET,
    HEAD,
    /** DeleteObject and DeleteObjects. */
    DELETE,
    /** One page of a listing. */
    LIST,
    /** CreateBucket, HeadBucket and ListBuckets. */
    BUCKET
}
