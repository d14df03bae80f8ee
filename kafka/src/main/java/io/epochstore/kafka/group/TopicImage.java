package io.epochstore.kafka.group;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterators;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataDelta;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.apache.kafka.coordinator.group.streams.TopicMetadata;

/**
 * All topics at about one time, from which the state machine computes assignments.
 *
 * @param version increases with each change. It is a wall-clock time, since a group compares it with the versions of earlier coordinators
 * @param yieldThread runs between two topics of an iteration, in which the state machine matches patterns on a task
 */
public record TopicImage(
        long version,
        ImmutableMap<String, CoordinatorMetadataImage.TopicMetadata> byName,
        ImmutableMap<Uuid, CoordinatorMetadataImage.TopicMetadata> byId,
        Runnable yieldThread)
        implements CoordinatorMetadataImage {
    static final TopicImage UNKNOWN = create(0, List.of(), () -> {});

    record Entry(String name, Uuid id, int partitionCount) implements TopicMetadata {
        /** The caller sorts the result. */
        @Override
        public List<String> partitionRacks(int partitionIndex) {
            return new ArrayList<>();
        }
    }

    /** Its {@code image} is the earlier one. */
    private record Delta(
            Set<Uuid> createdTopicIds, Set<Uuid> changedTopicIds, Set<Uuid> deletedTopicIds, TopicImage image)
            implements CoordinatorMetadataDelta {}

    static TopicImage create(long version, List<TopicMetadata> topics, Runnable yieldThread) {
        return new TopicImage(
                version,
                Maps.uniqueIndex(topics, TopicMetadata::name),
                Maps.uniqueIndex(topics, TopicMetadata::id),
                yieldThread);
    }

    CoordinatorMetadataDelta computeDeltaTo(TopicImage next) {
        MapDifference<Uuid, TopicMetadata> difference = Maps.difference(byId, next.byId);
        Set<Uuid> createdIds = difference.entriesOnlyOnRight().keySet();
        return new Delta(
                createdIds,
                Sets.union(createdIds, difference.entriesDiffering().keySet()),
                difference.entriesOnlyOnLeft().keySet(),
                this);
    }

    @Override
    public Set<Uuid> topicIds() {
        return byId.keySet();
    }

    @Override
    public Set<String> topicNames() {
        return new AbstractSet<>() {
            @Override
            public Iterator<String> iterator() {
                return Iterators.transform(byName.keySet().iterator(), name -> {
                    yieldThread.run();
                    return name;
                });
            }

            @Override
            public boolean contains(Object name) {
                return byName.containsKey(name);
            }

            @Override
            public int size() {
                return byName.size();
            }
        };
    }

    @Override
    public Optional<TopicMetadata> topicMetadata(String topicName) {
        return Optional.ofNullable(byName.get(topicName));
    }

    @Override
    public Optional<TopicMetadata> topicMetadata(Uuid topicId) {
        return Optional.ofNullable(byId.get(topicId));
    }

    @Override
    public CoordinatorMetadataDelta emptyDelta() {
        return new Delta(Set.of(), Set.of(), Set.of(), this);
    }

    @Override
    public boolean isEmpty() {
        return byId.isEmpty();
    }
}
