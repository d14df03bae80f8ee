package io.epochstore.harness.trace;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The appends that may be above a segment's verifiable length. The lock of its {@link SegmentTrace} guards the collections.
 *
 * @param acknowledged by offset, those acknowledged before an append at a lower offset
 * @param unresolved those that were sent and have no definite outcome
 * @param identified by offset, those that a reader saw there. Every other reader must see the same
 */
record UnverifiableAppends(
        NavigableMap<Long, AcknowledgedAppend> acknowledged, Set<Append> unresolved, Map<Long, Append> identified) {
    UnverifiableAppends() {
        this(new TreeMap<>(), new HashSet<>(), new HashMap<>());
    }

    void addAll(UnverifiableAppends other) {
        acknowledged.putAll(other.acknowledged);
        unresolved.addAll(other.unresolved);
        identified.putAll(other.identified);
    }

    long sumBytes() {
        return Stream.concat(unresolved.stream(), acknowledged.values().stream().map(AcknowledgedAppend::append))
                .mapToLong(Append::length)
                .sum();
    }
}
