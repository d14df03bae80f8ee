package io.epochstore.kafka.topic;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.grpc.Deadline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.PolicyViolationException;

/**
 * Makes the segments of partitions follow their topic's entry. Methods block. Thread-safe.
 *
 * <p>Every change reads the segment's version, then reads the entry, and is conditional on that version. Whoever acts on a later entry
 * advances the version, so a node may pause for any time between these steps.
 */
final class PartitionSegments {
    /** The calls that all changes together run in addition to one each. */
    private static final int MAX_ADDITIONAL_CALLS = 1024;

    /** What the caller has done to the entry. */
    enum Change {
        NONE,
        /** It has added the partitions, so no deleted segment has their names. */
        ADDED_PARTITIONS,
        /** It has changed the limits. A segment that already has the new ones gets a new version too. */
        CHANGED_RETENTION,
        /** It has written the same limits again. Segments get new versions too, but the limits may predate a repair. */
        UNCHANGED_RETENTION
    }

    /** The state of a partition before the read of its entry. {@code nameVersion} is present if the segment is to be created. */
    private record Observation(int index, Optional<SegmentDescription> segment, OptionalLong nameVersion) {
        boolean isShortenedBy(Topic entry) {
            return segment.map(SegmentDescription::getRetention)
                    .map(limits -> new RetentionPolicy(limits.getMaxAgeMillis(), limits.getMaxSizeBytes()))
                    .filter(entry.config().toPolicy()::hasShorterLimitThan)
                    .isPresent();
        }
    }

    private final NodeSegmentAccess segments;
    private final CatalogEntries entries;
    private final Scheduler scheduler;
    private final Semaphore additionalCalls = new Semaphore(MAX_ADDITIONAL_CALLS);

    PartitionSegments(NodeSegmentAccess segments, CatalogEntries entries, Scheduler scheduler) {
        this.segments = segments;
        this.entries = entries;
        this.scheduler = scheduler;
    }

    /**
     * Creates the missing segments of {@code indexes}, and gives all of them the topic's current limits. It skips a segment that is suspended,
     * is being imported, or is deleted and recoverable: an empty successor would reuse its offsets. Stops once the topic is deleted.
     */
    void reconcileSegments(Topic topic, List<Integer> indexes, Change change, Deadline deadline) {
        forEachPage(indexes, page -> reconcilePage(topic, page, change, deadline));
    }

    /**
     * Throws {@link PolicyViolationException} if a partition would refuse its deletion. Otherwise creates the segments that an interrupted
     * change has left missing: a recovery cannot distinguish them from segments whose grace period has ended, and would wait for them.
     */
    void prepareDeletion(Topic topic, Deadline deadline) {
        List<Integer> indexes = topic.listPartitionIndexes();
        Set<String> existingNames = new HashSet<>();
        segments.checkNotHeld(indexes.stream().map(topic::getSegmentName).toList(), deadline);
        forEachPage(indexes, page -> {
            for (SegmentDescription segment : findSegments(topic, page, deadline)) {
                if (segment.getSuspended()) {
                    throw new PolicyViolationException(
                            "segment %s is suspended after a repair; run 'epochstore repair resolve' first"
                                    .formatted(segment.getName()));
                }
                existingNames.add(segment.getName());
            }
            return true;
        });
        List<Integer> missingIndexes = indexes.stream()
                .filter(index -> !existingNames.contains(topic.getSegmentName(index)))
                .toList();
        reconcileSegments(topic, missingIndexes, Change.NONE, deadline);
    }

    /** Returns false if the entry is no longer {@code deleting}. A segment may then belong to the recovered topic. */
    boolean deleteSegments(Topic deleting, Deadline deadline) {
        return forEachPage(deleting.listPartitionIndexes(), page -> {
            while (true) {
                List<SegmentDescription> existing = findSegments(deleting, page, deadline);
                if (!entries.readEntry(deleting.name(), deadline).equals(Optional.of(deleting))) {
                    return false;
                }
                if (!mapAll(existing, segment -> segments.deleteSegment(segment, deadline))
                        .contains(false)) {
                    return true;
                }
            }
        });
    }

    private boolean reconcilePage(Topic topic, List<Integer> page, Change change, Deadline deadline) {
        Queue<SegmentDescription> created = new ConcurrentLinkedQueue<>();
        List<Integer> remaining = page;
        while (true) {
            List<Observation> observations = mapAll(remaining, index -> observeSegment(topic, index, change, deadline));
            Optional<Topic> entry = entries.readEntry(topic.name(), deadline);
            Optional<Topic> current = entry.filter(topic::isContinuedBy);
            if (current.isEmpty()) {
                // The deletion may have passed these names before they existed. A restored catalog proves no deletion.
                if (entry.filter(other -> other.catalogSegmentId() == topic.catalogSegmentId()
                                && (!other.isActive() || other.serial() != topic.serial()))
                        .isPresent()) {
                    mapAll(List.copyOf(created), segment -> segments.deleteSegment(segment, deadline));
                }
                return false;
            }
            if (observations.isEmpty()) {
                return true;
            }
            if (change != Change.ADDED_PARTITIONS
                    && !current.get().mayHaveLostRecords()
                    && observations.stream()
                            .anyMatch(observed -> observed.nameVersion().isPresent())) {
                // The missing segment may have had records, whose offsets its successor reuses.
                var _ = entries.raiseLeaderEpoch(current.get(), LeaderEpochs.INITIAL, deadline);
                continue;
            }
            // A repair may have lost the change that lengthened the limits.
            boolean keepsLongerLimits = change != Change.CHANGED_RETENTION
                    && observations.stream().anyMatch(observed -> observed.isShortenedBy(current.get()))
                    && segments.hasRepairPin(KafkaSegments.CATALOG_NAME, deadline);
            List<Boolean> results = mapAll(
                    observations,
                    observed -> (keepsLongerLimits && observed.isShortenedBy(current.get()))
                            || applyEntry(current.get(), observed, change, created, deadline));
            remaining = new ArrayList<>();
            for (int position = 0; position < results.size(); position++) {
                if (!results.get(position)) {
                    remaining.add(observations.get(position).index());
                }
            }
            if (remaining.isEmpty() && created.isEmpty()) {
                return true;
            }
        }
    }

    private Observation observeSegment(Topic topic, int index, Change change, Deadline deadline) {
        String name = topic.getSegmentName(index);
        Optional<SegmentDescription> segment =
                change == Change.ADDED_PARTITIONS ? Optional.empty() : segments.findSegmentForUpdate(name, deadline);
        while (segment.isEmpty()) {
            OptionalLong nameVersion = segments.readNameVersion(name, deadline);
            if (nameVersion.isPresent()) {
                boolean awaitsRecovery = change != Change.ADDED_PARTITIONS && segments.isRecoverable(name, deadline);
                return new Observation(index, segment, awaitsRecovery ? OptionalLong.empty() : nameVersion);
            }
            segment = segments.findSegmentForUpdate(name, deadline);
        }
        return new Observation(index, segment, OptionalLong.empty());
    }

    /** Returns false if the segment has changed since it was {@code observed}. Adds a new segment to {@code created}. */
    private boolean applyEntry(
            Topic entry, Observation observed, Change change, Queue<SegmentDescription> created, Deadline deadline) {
        RetentionLimits retention = entry.config().toRetention();
        if (observed.nameVersion().isPresent()) {
            Optional<SegmentDescription> segment = segments.createSegment(
                    entry.getSegmentName(observed.index()),
                    retention,
                    observed.nameVersion().getAsLong(),
                    deadline);
            segment.ifPresent(created::add);
            return segment.isPresent();
        }
        return observed.segment()
                .filter(segment -> !segment.getSuspended() && !segment.getImportOpen())
                .filter(segment -> change == Change.CHANGED_RETENTION
                        || change == Change.UNCHANGED_RETENTION
                        || !segment.getRetention().equals(retention))
                .map(segment -> segments.setRetention(segment, retention, deadline))
                .orElse(true);
    }

    private List<SegmentDescription> findSegments(Topic topic, List<Integer> page, Deadline deadline) {
        return mapAll(page, index -> segments.findSegment(topic.getSegmentName(index), deadline)).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    @CanIgnoreReturnValue
    private <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function) {
        return Parallel.map(scheduler, "kafka-segment", MAX_ADDITIONAL_CALLS + 1, inputs, function);
    }

    /** Stops and returns false once {@code action} does. It may run one call at a time for each element of its page. */
    @CanIgnoreReturnValue
    private boolean forEachPage(List<Integer> indexes, Predicate<List<Integer>> action) {
        // Each page takes half of the permits that are free then, so concurrent changes converge to equal shares.
        for (int startIndex = 0; startIndex < indexes.size(); ) {
            int permitCount = 0;
            int maxPermitCount = Math.min(indexes.size() - startIndex - 1, additionalCalls.availablePermits() / 2);
            while (permitCount < maxPermitCount && additionalCalls.tryAcquire()) {
                permitCount++;
            }
            List<Integer> page = indexes.subList(startIndex, startIndex + permitCount + 1);
            try {
                if (!action.test(page)) {
                    return false;
                }
            } finally {
                additionalCalls.release(permitCount);
            }
            startIndex += page.size();
        }
        return true;
    }
}
