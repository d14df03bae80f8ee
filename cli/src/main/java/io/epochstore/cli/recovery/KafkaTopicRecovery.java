package io.epochstore.cli.recovery;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.kafka.topic.SegmentPrefix;
import io.epochstore.kafka.topic.TopicRecovery;
import io.epochstore.kafka.topic.TopicRecovery.Result;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.grpc.Deadline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.ApiException;

/** Brings a deleted Kafka topic back once the segments of all its partitions exist again. */
public final class KafkaTopicRecovery {
    /** The client bounds each call by its own timeout. */
    private static final Deadline NO_DEADLINE = Deadline.after(Long.MAX_VALUE, TimeUnit.NANOSECONDS);

    private KafkaTopicRecovery() {}

    /**
     * Call it after segments were recovered. Prints a message for each topic that they belong to, unless that exists already. Returns the
     * prefixes of the topics that stay deleted because they lack partitions.
     */
    public static List<SegmentPrefix> recoverTopics(
            EpochstoreClient client, Collection<String> segmentNames, ResultPrinter printer) {
        return recoverTopics(client, segmentNames, /* removesLimits= */ false, (_, _) -> false, _ -> false, printer);
    }

    /** Like the other overload, with the parameters of {@link TopicRecovery#recoverTopic}. A topic also returns without limits if {@code wouldRemoveBytes} holds for them and one of its segments. */
    @CanIgnoreReturnValue
    public static List<SegmentPrefix> recoverTopics(
            EpochstoreClient client,
            Collection<String> segmentNames,
            boolean removesLimits,
            BiPredicate<String, RetentionPolicy> wouldRemoveBytes,
            Predicate<String> isAbsentFromSource,
            ResultPrinter printer) {
        List<SegmentPrefix> prefixes = segmentNames.stream()
                .filter(KafkaSegments::isPartition)
                .map(SegmentPrefix::ofPartition)
                .distinct()
                .toList();
        if (prefixes.isEmpty()) {
            return List.of();
        }
        Environment environment = SystemEnvironment.create();
        var recovery = new TopicRecovery(new ClientSegmentAccess(client, environment.scheduler()), environment);
        try {
            Predicate<SegmentPrefix> losesBytes = prefix -> recovery.findPendingRetention(prefix, NO_DEADLINE)
                    .filter(policy -> segmentNames.stream()
                            .anyMatch(name -> KafkaSegments.isPartition(name)
                                    && SegmentPrefix.ofPartition(name).equals(prefix)
                                    && wouldRemoveBytes.test(name, policy)))
                    .isPresent();
            // Of several deleted topics of one name, the latest returns.
            Set<SegmentPrefix> latest = prefixes.stream()
                    .filter(prefix -> recovery.isLatest(prefix, NO_DEADLINE))
                    .collect(Collectors.toSet());
            List<SegmentPrefix> incomplete = new ArrayList<>();
            prefixes.stream()
                    .sorted(Comparator.comparing(prefix -> !latest.contains(prefix)))
                    .forEachOrdered(prefix -> {
                        Result result = recovery.recoverTopic(
                                prefix, removesLimits || losesBytes.test(prefix), isAbsentFromSource, NO_DEADLINE);
                        describeResult(prefix, result)
                                .ifPresent(message -> printer.printResult(Map.of("kafkaTopic", message), message));
                        if (result instanceof Result.Incomplete) {
                            incomplete.add(prefix);
                        }
                    });
            return incomplete;
        } catch (ApiException refusal) {
            throw new CommandFailedException(ExitCodes.CONFLICT, refusal.getMessage() + ", and repeat this command");
        }
    }

    private static Optional<String> describeResult(SegmentPrefix prefix, Result result) {
        return switch (result) {
            case Result.Unknown _ ->
                Optional.of(
                        "No Kafka topic uses the segments under %s: this cluster has no record of that topic. They are readable only as segments"
                                .formatted(prefix));
            case Result.AlreadyActive(var topic, boolean removedLimits) ->
                removedLimits
                        ? Optional.of("The Kafka topic '%s' now has no retention limits".formatted(topic.name()))
                        : Optional.empty();
            case Result.Deleting(String name) ->
                throw new CommandFailedException(
                        ExitCodes.CONFLICT,
                        "the deletion of the Kafka topic '%s' has not finished; list the topics to finish it, and restore it again"
                                .formatted(name));
            case Result.NameInUse(String name) ->
                Optional.of(
                        ("The segments under %1$s are readable only as segments, because another Kafka topic has the name '%2$s'."
                                        + " To bring theirs back, delete that topic, and repeat this command for only these segments")
                                .formatted(prefix, name));
            case Result.Incomplete(String name, List<String> missingNames) ->
                Optional.of("The Kafka topic '%s' returns when %d more of its partitions are restored, such as %s"
                        .formatted(name, missingNames.size(), missingNames.getFirst()));
            case Result.Recovered(var topic, int emptyCount) ->
                Optional.of("The Kafka topic '%s' exists again, with %d partitions%s%s"
                        .formatted(
                                topic.name(),
                                topic.partitionCount(),
                                emptyCount == 0
                                        ? ""
                                        : "; %d are empty, since the backup lacks them".formatted(emptyCount),
                                topic.config().hasLimits() ? "" : ". It has no retention limits"));
        };
    }
}
