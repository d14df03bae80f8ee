package io.epochstore.kafka.topic;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.runtime.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Revises the entries of a catalog that a restore or a repair has taken from an earlier time, before any node acts on them. A lost change may
 * have lengthened a topic's limits, so they stay only if its partitions confirm them. Thread-safe.
 */
public final class OutdatedCatalog {
    private final Clock clock;
    private final boolean keepsLimits;
    private final Multiset<SegmentPrefix> partitionCounts = HashMultiset.create();
    private final SetMultimap<SegmentPrefix, RetentionPolicy> partitionPolicies = HashMultimap.create();
    private final Map<String, TopicConfig> replacedConfigs = new TreeMap<>();

    /** With {@code keepsLimits}, the operator vouches for all limits. */
    public OutdatedCatalog(Clock clock, boolean keepsLimits) {
        this.clock = clock;
        this.keepsLimits = keepsLimits;
    }

    /** Adds a segment of the cluster. Every acknowledged change of a topic's limits has reached its partitions. */
    public synchronized void addSegment(String name, RetentionPolicy policy) {
        if (KafkaSegments.isPartition(name)) {
            SegmentPrefix prefix = SegmentPrefix.ofPartition(name);
            partitionCounts.add(prefix);
            partitionPolicies.put(prefix, policy);
        }
    }

    /** Returns the replacement of an attribute of the catalog's segment. Clients may also have seen a later leader epoch than its entry has. */
    public synchronized Attribute reviseAttribute(Attribute attribute) {
        if (!CatalogEntries.isEntryKey(attribute.key())) {
            return attribute;
        }
        Topic entry;
        try {
            entry = Topic.decode(ByteString.copyFrom(attribute.value().toByteArray()), /* catalogSegmentId= */ 0);
        } catch (CorruptObjectException | IncompatibleStoreException _) {
            // A native update has stored it. No node acts on it, and it must not prevent a repair.
            return attribute;
        }
        if (entry.config().hasLimits() && !keepsLimits && !isConfirmed(entry)) {
            if (entry.isActive()) {
                replacedConfigs.put(entry.name(), entry.config());
            }
            entry = entry.withConfig(entry.config().withoutLimits());
        }
        entry = entry.withLaterLeaderEpoch(LeaderEpochs.INITIAL, clock.currentTimeMillis());
        return new Attribute(
                attribute.key(), AttributeValue.wrap(entry.encode().toByteArray()), attribute.expiryOffset());
    }

    /** Returns a message for each active topic whose limits {@link #reviseAttribute} has removed. */
    public synchronized List<String> describeRemovedLimits() {
        return replacedConfigs.entrySet().stream()
                .map(topic ->
                        "The Kafka topic '%s' returns without retention limits, because %s may be outdated; set them again"
                                .formatted(topic.getKey(), topic.getValue().formatLimits()))
                .toList();
    }

    private boolean isConfirmed(Topic entry) {
        SegmentPrefix prefix = SegmentPrefix.ofTopic(entry);
        return partitionCounts.count(prefix) >= Math.max(1, entry.partitionCount())
                && partitionPolicies.get(prefix).stream()
                        .noneMatch(entry.config().toPolicy()::hasShorterLimitThan);
    }
}
