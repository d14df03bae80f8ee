package io.epochstore.cli.recovery;

import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.Attribute;
import io.epochstore.client.AttributeUpdate;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCatalog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Brings a deleted Kafka topic back once the segments of all its partitions exist again. */
public final class KafkaTopicRecovery {
    private static final Pattern PARTITION_NAME = Pattern.compile("(kafka/[^/]+/\\p{XDigit}{16}/)\\d+");
    private static final int PAGE_SIZE = 256;

    private KafkaTopicRecovery() {}

    /** Call it after segments were restored. Prints a message for each topic that they belong to, unless that exists already. */
    public static void recoverTopics(EpochstoreClient client, Collection<String> segmentNames, ResultPrinter printer) {
        segmentNames.stream()
                .map(PARTITION_NAME::matcher)
                .filter(Matcher::matches)
                .map(matcher -> matcher.group(1))
                .distinct()
                .flatMap(prefix -> recoverTopic(client, prefix).stream())
                .forEach(message -> printer.printResult(Map.of("kafkaTopic", message), message));
    }

    private static Optional<String> recoverTopic(EpochstoreClient client, String prefix) {
        Optional<Topic> found = findEntry(client, prefix);
        if (found.isEmpty()) {
            return Optional.of(
                    ("No Kafka topic uses the segments under %s: this cluster never had that topic, or has created it again since."
                                    + " They are readable only as segments")
                            .formatted(prefix));
        }
        Topic entry = found.get();
        if (entry.isActive()) {
            return Optional.empty();
        }
        if (entry.state() == Topic.State.DELETING) {
            throw new CommandFailedException(
                    ExitCodes.CONFLICT,
                    "the deletion of the Kafka topic '%s' has not finished; list the topics to finish it, and restore it again"
                            .formatted(entry.name()));
        }
        Set<String> existingNames =
                client.listSegments(prefix).map(SegmentInfo::name).collect(Collectors.toSet());
        // Format 6 kept no partition count of a deleted topic.
        int partitionCount = entry.partitionCount() > 0 ? entry.partitionCount() : existingNames.size();
        List<String> missingNames = IntStream.range(0, partitionCount)
                .mapToObj(entry::getSegmentName)
                .filter(name -> !existingNames.contains(name))
                .toList();
        if (!missingNames.isEmpty()) {
            return Optional.of("The Kafka topic '%s' returns when %d more of its partitions are restored, such as %s"
                    .formatted(entry.name(), missingNames.size(), missingNames.getFirst()));
        }
        long index = TopicCatalog.hashName(entry.name());
        client.updateAttributes(
                        entry.catalogSegmentId(),
                        new AttributeUpdate()
                                .requireValue(TopicCatalog.NAMESPACE, index, entry.encode())
                                .put(
                                        TopicCatalog.NAMESPACE,
                                        index,
                                        entry.reactivate(partitionCount).encode()))
                .join();
        return Optional.of(
                "The Kafka topic '%s' exists again, with %d partitions".formatted(entry.name(), partitionCount));
    }

    /** A segment's name can have only a part of its topic's name, so this reads the whole catalog. */
    private static Optional<Topic> findEntry(EpochstoreClient client, String prefix) {
        return client.listSegments(TopicCatalog.SEGMENT_NAME)
                .filter(segment -> segment.name().equals(TopicCatalog.SEGMENT_NAME))
                .findFirst()
                .flatMap(catalog -> {
                    Function<Long, List<Attribute>> readPage = lastIndex -> client.scanAttributes(
                                    catalog.segmentId(), TopicCatalog.NAMESPACE, Long.MIN_VALUE, lastIndex, PAGE_SIZE)
                            .join();
                    return Stream.iterate(
                                    readPage.apply(Long.MAX_VALUE),
                                    page -> !page.isEmpty(),
                                    page -> readPage.apply(page.getLast().index() - 1))
                            .flatMap(List::stream)
                            .map(attribute -> Topic.decode(attribute.value(), catalog.segmentId()))
                            .filter(topic -> topic.getSegmentName(0).startsWith(prefix))
                            .findFirst();
                });
    }
}
