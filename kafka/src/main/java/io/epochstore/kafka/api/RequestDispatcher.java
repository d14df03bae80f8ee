package io.epochstore.kafka.api;

import io.epochstore.kafka.wire.Request;
import io.epochstore.kafka.wire.RequestHandler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;

/** Passes each request to its handler. Only produce requests overlap with the later ones of their connection. Thread-safe. */
public record RequestDispatcher(BrokerContext context, MeterRegistry registry) implements RequestHandler {
    @Override
    public CompletableFuture<Optional<ApiMessage>> handleRequest(Request request) {
        Counter.builder("epochstore.kafka.requests")
                .description("Kafka requests of authenticated connections")
                .tag("api", request.getApi().getName())
                .register(registry)
                .increment();
        return switch (request.getApi()) {
            case PRODUCE -> new ProduceHandler(context).handleRequest(request);
            case FETCH -> toResult(new FetchOperation(context, request).run());
            case LIST_OFFSETS -> toResult(new ListOffsetsHandler(context).handleRequest(request));
            case METADATA -> toResult(new MetadataHandler(context).describeTopics(request));
            case DESCRIBE_CLUSTER -> toResult(new MetadataHandler(context).describeCluster(request));
            case FIND_COORDINATOR -> toResult(new CoordinatorHandler(context).findCoordinator(request));
            case INIT_PRODUCER_ID -> toResult(new CoordinatorHandler(context).initProducerId(request));
            case CREATE_TOPICS -> toResult(new TopicAdminHandler(context).createTopics(request));
            case DELETE_TOPICS -> toResult(new TopicAdminHandler(context).deleteTopics(request));
            case CREATE_PARTITIONS -> toResult(new TopicAdminHandler(context).createPartitions(request));
            case DESCRIBE_CONFIGS -> toResult(new TopicAdminHandler(context).describeConfigs(request));
            case INCREMENTAL_ALTER_CONFIGS -> toResult(new TopicAdminHandler(context).alterConfigs(request));
            case API_VERSIONS, SASL_HANDSHAKE, SASL_AUTHENTICATE ->
                throw new IllegalArgumentException(request.getApi() + " is answered by its connection");
        };
    }

    private static CompletableFuture<Optional<ApiMessage>> toResult(ApiMessage response) {
        return CompletableFuture.completedFuture(Optional.of(response));
    }
}
