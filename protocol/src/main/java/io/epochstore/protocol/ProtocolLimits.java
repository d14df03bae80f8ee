package io.epochstore.protocol;

import java.util.regex.Pattern;

/** The limits that every client and node of protocol version 1 observes. */
public final class ProtocolLimits {
    /** The maximum size of a segment name in UTF-8. */
    public static final int MAX_NAME_BYTES = 255;

    /** The valid ids of a node. */
    public static final Pattern NODE_ID_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,50}");

    /** The maximum payload size of one append. */
    public static final int MAX_APPEND_BYTES = 16 << 20;

    /** The maximum size of a gRPC message: the largest append plus the headers of a full batch. */
    public static final int MAX_MESSAGE_BYTES = 17 << 20;

    /** The maximum size of a request of {@code OpenWriter} or {@code Subscribe}. */
    public static final int MAX_BATCH_REQUEST_BYTES = 1 << 20;

    /** The maximum size of a request of {@code SubscribePrefix}. */
    public static final int MAX_PREFIX_REQUEST_BYTES = 256 << 10;

    /** The maximum payload size of one response of {@code SubscribePrefix}. */
    public static final int MAX_PREFIX_PAYLOAD_BYTES = 2 << 20;

    /** The maximum padding of a ping. */
    public static final int MAX_PING_PADDING_BYTES = 4 << 20;

    /** The maximum size of a request that has no batch. */
    public static final int MAX_SIMPLE_REQUEST_BYTES = 16 << 10;

    /** The maximum encoded size of the annotations of one append request. */
    public static final int MAX_ANNOTATION_BYTES = 256 << 10;

    /** The maximum number of items in one batch. */
    public static final int MAX_BATCH_ITEMS = 8192;

    /** The maximum number of subscriptions on one stream. */
    public static final int MAX_STREAM_SUBSCRIPTIONS = 1 << 17;

    /** The maximum difference between an append's sequence and its acknowledged sequence. */
    public static final int MAX_UNACKNOWLEDGED_APPENDS = 4096;

    /** The maximum data size of one response to a range read. */
    public static final int MAX_READ_RESPONSE_BYTES = 4 << 20;

    /** The maximum number of segments in one page of a listing. */
    public static final int MAX_LIST_PAGE_SIZE = 1000;

    /** The maximum interval between two updates of a routing watch. */
    public static final long ROUTING_HEARTBEAT_MILLIS = 500;

    /** The interval at which a client repeats its report of a node that it cannot use. */
    public static final long UNUSABLE_NODE_REPORT_MILLIS = 1000;

    private ProtocolLimits() {}
}
