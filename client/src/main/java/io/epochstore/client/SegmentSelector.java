package io.epochstore.client;

import io.epochstore.client.route.OwnerCalls;

/**
 * Selects the segments that have {@code name} or, if {@code isPrefix}, whose names start with it. A prefix selects the names under
 * {@code kafka-internal/}, which hold Kafka's catalog and groups, only if it starts with that itself.
 */
public record SegmentSelector(String name, boolean isPrefix) {
    private static final String INTERNAL_PREFIX = "kafka-internal/";

    public SegmentSelector {
        OwnerCalls.checkEncodable("name", name);
    }

    public static SegmentSelector ofName(String name) {
        return new SegmentSelector(name, /* isPrefix= */ false);
    }

    public static SegmentSelector ofPrefix(String prefix) {
        return new SegmentSelector(prefix, /* isPrefix= */ true);
    }

    public boolean selects(String segmentName) {
        return isPrefix
                ? segmentName.startsWith(name)
                        && segmentName.startsWith(INTERNAL_PREFIX) == name.startsWith(INTERNAL_PREFIX)
                : segmentName.equals(name);
    }
}
