package io.epochstore.kafka.topic;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.grpc.Deadline;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes a deleted topic active again once the segments of all its partitions are imported. Methods block. */
public final class TopicRecovery {
    private static final int MAX_CONCURRENT_CALLS = 256;

    private final SegmentAccess segments;
    private final CatalogEntries entries;
    private final Scheduler scheduler;

    /** The outcome for one topic. */
    public sealed interface Result {
        /** The catalog has no entry for the segments. */
        record Unknown() implements Result {}

        record AlreadyActive(Topic topic, boolean removedLimits) implements Result {}

        /** The deletion of the topic or of its successor has not finished. */
        record Deleting(String name) implements Result {}

        record NameInUse(String name) implements Result {}

        record Incomplete(String name, List<String> missingNames) implements Result {}

        record Recovered(Topic topic, int emptyPartitionCount) implements Result {}
    }

    public TopicRecovery(SegmentAccess segments, Environment environment) {
        this.segments = segments;
        this.entries = new CatalogEntries(segments, environment.clock());
        this.scheduler = environment.scheduler();
    }

    /** Returns whether no other topic has taken the name of the one whose segments have {@code prefix}. */
    public boolean isLatest(SegmentPrefix prefix, Deadline deadline) {
        return entries.findBySegmentPrefix(prefix, deadline)
                .flatMap(entry -> entries.readEntry(entry.name(), deadline))
                .filter(prefix::belongsTo)
                .isPresent();
    }

    /** Returns the limits that a recovery would apply to the segments under {@code prefix}; empty if their topic is active or unknown. */
    public Optional<RetentionPolicy> findPendingRetention(SegmentPrefix prefix, Deadline deadline) {
        return entries.findBySegmentPrefix(prefix, deadline)
                .filter(entry -> !entry.isActive())
                .map(entry -> entry.config().toPolicy());
    }

    /**
     * Recovers the topic whose segments have {@code prefix}.
     *
     * @param removesLimits whether to remove the limits of retention from the topic's settings
     * @param isAbsentFromSource selects the segment names that the caller cannot import. Unless recoverable, they return empty
     */
    public Result recoverTopic(
            SegmentPrefix prefix, boolean removesLimits, Predicate<String> isAbsentFromSource, Deadline deadline) {
        return Stream.generate(() -> tryRecovery(prefix, removesLimits, isAbsentFromSource, deadline))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow();
    }

    /** Returns empty after a concurrent change. */
    private Optional<Result> tryRecovery(
            SegmentPrefix prefix, boolean removesLimits, Predicate<String> isAbsentFromSource, Deadline deadline) {
        Topic entry = entries.findBySegmentPrefix(prefix, deadline).orElse(null);
        if (entry == null) {
            return Optional.of(new Result.Unknown());
        }
        Topic changed = removesLimits && entry.config().hasLimits()
                ? entry.withConfig(entry.config().withoutLimits())
                : entry;
        if (entry.isActive()) {
            return changed.equals(entry) || entries.replaceEntry(Optional.of(entry), changed, deadline)
                    ? Optional.of(new Result.AlreadyActive(changed, !changed.equals(entry)))
                    : Optional.empty();
        }
        Topic latest = entries.readEntry(entry.name(), deadline).orElse(entry);
        if (!entries.findBySegmentPrefix(prefix, deadline).equals(Optional.of(entry))
                || (latest.serial() == entry.serial() && !latest.equals(entry))) {
            return Optional.empty();
        }
        return switch (latest.state()) {
            case ACTIVE -> Optional.of(new Result.NameInUse(entry.name()));
            case DELETING -> Optional.of(new Result.Deleting(entry.name()));
            case DELETED ->
                reactivateTopic(
                        latest,
                        changed.reactivate(countPartitions(entry, deadline))
                                .withMinLeaderEpoch(latest.getLeaderEpoch()),
                        isAbsentFromSource,
                        deadline);
        };
    }

    private Optional<Result> reactivateTopic(
            Topic latest, Topic topic, Predicate<String> isAbsentFromSource, Deadline deadline) {
        List<String> names =
                topic.listPartitionIndexes().stream().map(topic::getSegmentName).toList();
        List<SegmentDescription> existing = mapAll(names, name -> segments.findSegment(name, deadline)).stream()
                .flatMap(Optional::stream)
                .toList();
        Set<String> existingNames =
                existing.stream().map(SegmentDescription::getName).collect(Collectors.toSet());
        List<String> missingNames = Stream.concat(
                        existing.stream()
                                .filter(SegmentDescription::getImportOpen)
                                .map(SegmentDescription::getName),
                        names.stream()
                                .filter(name -> !existingNames.contains(name)
                                        && (!isAbsentFromSource.test(name) || segments.isRecoverable(name, deadline))))
                .toList();
        if (!missingNames.isEmpty()) {
            return Optional.of(new Result.Incomplete(topic.name(), missingNames));
        }
        // The new versions also refuse the requests of a node that still deletes the topic.
        boolean isActive = entries.readEntry(topic.name(), deadline).equals(Optional.of(latest))
                && !mapAll(
                                existing,
                                segment -> segments.setRetention(
                                        segment, topic.config().toRetention(), deadline))
                        .contains(false)
                && entries.replaceEntry(Optional.of(latest), topic, deadline);
        return isActive ? Optional.of(new Result.Recovered(topic, names.size() - existing.size())) : Optional.empty();
    }

    /** Format 6 kept no partition count of a deleted topic. */
    private int countPartitions(Topic entry, Deadline deadline) {
        int count = entry.partitionCount();
        while (entry.partitionCount() == 0
                && segments.findSegment(entry.getSegmentName(count), deadline).isPresent()) {
            count++;
        }
        return Math.max(1, count);
    }

    private <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function) {
        return Parallel.map(scheduler, "kafka-recovery", MAX_CONCURRENT_CALLS, inputs, function);
    }
}
