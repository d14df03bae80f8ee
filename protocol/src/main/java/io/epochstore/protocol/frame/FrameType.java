package io.epochstore.protocol.frame;

import java.util.List;

/** The kinds of frame. */
public enum FrameType {
    /** The client's first frame. */
    OPEN(1),
    /** A request or a response. */
    MESSAGE(2),
    /** An empty frame. A node sends it to accept a call, to answer the client's, and while a request waits for the node. */
    KEEPALIVE(3),
    /** The node's last frame. */
    CLOSE(4);

    private static final List<FrameType> TYPES = List.of(values());

    final int code;

    FrameType(int code) {
        this.code = code;
    }

    static FrameType fromCode(int code) {
        if (code < 1 || code > TYPES.size()) {
            throw FrameFormat.createViolation("frame type " + code + " is unknown");
        }
        return TYPES.get(code - 1);
    }
}
