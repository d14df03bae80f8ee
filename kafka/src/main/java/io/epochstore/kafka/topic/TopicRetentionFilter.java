package io.epochstore.kafka.topic;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.PartitionGuard;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.RequestException;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.ApiException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets retention remove only what the settings of a partition's topic let expire. A segment has other limits during a change, and after a
 * restore or an import, until the {@link TopicMonitor} corrects them.
 */
public record TopicRetentionFilter(TopicCatalog catalog, Scheduler scheduler)
        implements PartitionGuard.RetentionFilter, PartitionGuard.PolicyCheck {
    private static final Logger LOG = LoggerFactory.getLogger(TopicRetentionFilter.class);

    /** Bounds how long an unavailable catalog delays the container's next pass of retention. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_CONCURRENT_LOOKUPS = 64;

    @Override
    public CompletableFuture<Set<String>> selectPermitted(Map<String, RetentionPolicy> policies) {
        Deadline deadline = Deadline.after(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        Map<SegmentPrefix, List<String>> namesByTopic = policies.keySet().stream()
                .collect(Collectors.groupingBy(SegmentPrefix::ofPartition, LinkedHashMap::new, Collectors.toList()));
        return scheduler.fork(
                "kafka-retention",
                () -> Parallel.map(
                                scheduler,
                                "kafka-retention-lookup",
                                MAX_CONCURRENT_LOOKUPS,
                                List.copyOf(namesByTopic.entrySet()),
                                topic -> selectOfTopic(topic.getKey(), topic.getValue(), policies, deadline))
                        .stream()
                        .flatMap(List::stream)
                        .collect(Collectors.toSet()));
    }

    @Override
    public CompletableFuture<Boolean> conflictsWithTopic(String name, RetentionPolicy policy) {
        Deadline deadline = Deadline.after(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        return scheduler.fork("kafka-policy-check", () -> {
            try {
                return catalog.getEntries()
                        .findBySegmentPrefix(SegmentPrefix.ofPartition(name), deadline)
                        .filter(topic ->
                                topic.isActive() && !topic.config().toPolicy().equals(policy))
                        .isPresent();
            } catch (ApiException | RequestException failure) {
                throw new ContainerException(
                        ErrorCode.UNAVAILABLE, "the list of Kafka topics is unavailable: " + failure.getMessage());
            }
        });
    }

    /** A segment that belongs to no topic has only its own policy. */
    private List<String> selectOfTopic(
            SegmentPrefix prefix, List<String> names, Map<String, RetentionPolicy> policies, Deadline deadline) {
        Optional<RetentionPolicy> topicPolicy;
        try {
            topicPolicy = catalog.getEntries()
                    .findBySegmentPrefix(prefix, deadline)
                    .map(topic -> topic.config().toPolicy());
        } catch (RuntimeException failure) {
            LOG.debug("The retention of {} waits for the list of topics", prefix, failure);
            return List.of();
        }
        return names.stream()
                .filter(name -> topicPolicy
                        .filter(policies.getOrDefault(name, RetentionPolicy.KEEP_ALL)::hasShorterLimitThan)
                        .isEmpty())
                .toList();
    }
}
