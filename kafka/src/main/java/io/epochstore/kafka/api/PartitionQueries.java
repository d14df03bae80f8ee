package io.epochstore.kafka.api;

import io.epochstore.kafka.partition.Partition;
import io.epochstore.kafka.partition.PartitionReader;
import io.epochstore.kafka.wire.Request;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The queries of one request, each of which reads one partition and fails independently. Not thread-safe. */
final class PartitionQueries {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final BrokerContext context;
    private final Request request;
    private final TopicResolver resolver;
    private final List<Query> queries = new ArrayList<>();

    private record Query(
            String topicName, int partitionIndex, Consumer<PartitionReader> fillAnswer, Consumer<Short> setErrorCode) {}

    PartitionQueries(BrokerContext context, Request request, TopicResolver resolver) {
        this.context = context;
        this.request = request;
        this.resolver = resolver;
    }

    /** {@code setErrorCode} runs if the partition cannot be resolved, or {@code fillAnswer} throws. */
    void addQuery(
            String topicName, int partitionIndex, Consumer<PartitionReader> fillAnswer, Consumer<Short> setErrorCode) {
        queries.add(new Query(topicName, partitionIndex, fillAnswer, setErrorCode));
    }

    /** Runs all queries in parallel. Blocks. */
    void runQueries() {
        Deadline deadline = BrokerContext.createDeadline(TIMEOUT);
        context.mapInParallel(request, BrokerContext.MAX_CONCURRENT_LOOKUPS, queries, query -> {
            try {
                Partition partition = resolver.getPartition(query.topicName(), query.partitionIndex());
                query.fillAnswer().accept(context.openReader(request, partition, deadline));
            } catch (RuntimeException failure) {
                query.setErrorCode()
                        .accept(context.mapPartitionFailure(request, query.topicName(), failure)
                                .error()
                                .code());
            }
            return query;
        });
    }
}
