package io.epochstore.client;

import io.epochstore.client.route.OwnerCalls;

/** Selects the segments that have {@code name} or, if {@code isPrefix}, whose names start with it. */
public record SegmentSelector(String name, boolean isPrefix) {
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
        return isPrefix ? segmentName.startsWith(name) : segmentName.equals(name);
    }
}
