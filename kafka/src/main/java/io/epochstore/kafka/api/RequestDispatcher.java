package io.epochstore.kafka.api;

import io.epochstore.kafka.wire.Request;
import io.epochstore.kafka.wire.RequestHandler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiMessage;

/** Passes each request to its handler. Produce requests and lookups overlap with the later requests of their connection. Thread-safe. */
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
            case LIST_OFFSETS -> startLookup(request, new ListOffsetsHandler(context)::handleRequest);
            case OFFSET_FOR_LEADER_EPOCH -> startLookup(request, new EpochEndHandler(context)::handleRequest);
            case METADATA -> startLookup(request, new MetadataHandler(context)::describeTopics);
            case DESCRIBE_CLUSTER -> toResult(new MetadataHandler(context).describeCluster(request));
            case FIND_COORDINATOR -> toResult(new CoordinatorHandler(context).findCoordinator(request));
            case INIT_PRODUCER_ID -> toResult(new CoordinatorHandler(context).initProducerId(request));
            case CREATE_TOPICS -> toResult(new TopicAdminHandler(context).createTopics(request));
            case DELETE_TOPICS -> toResult(new TopicAdminHandler(context).deleteTopics(request));
            case CREATE_PARTITIONS -> toResult(new TopicAdminHandler(context).createPartitions(request));
            case DESCRIBE_CONFIGS -> toResult(new TopicAdminHandler(context).describeConfigs(request));
            case ALTER_CONFIGS -> toResult(new TopicAdminHandler(context).replaceConfigs(request));
            case INCREMENTAL_ALTER_CONFIGS -> toResult(new TopicAdminHandler(context).alterConfigs(request));
            case JOIN_GROUP -> new MembershipHandler(context, request).joinGroup();
            case SYNC_GROUP -> new MembershipHandler(context, request).syncGroup();
            case HEARTBEAT -> new MembershipHandler(context, request).renewClassicSession();
            case LEAVE_GROUP -> new MembershipHandler(context, request).leaveGroup();
            case CONSUMER_GROUP_HEARTBEAT -> new MembershipHandler(context, request).reconcileMember();
            case OFFSET_COMMIT -> new OffsetCommitHandler(context, request).commitOffsets();
            case OFFSET_FETCH -> toResult(new OffsetFetchHandler(context, request).fetchOffsets());
            case OFFSET_DELETE -> toResult(new GroupAdminHandler(context, request).deleteOffsets());
            case LIST_GROUPS -> toResult(new GroupAdminHandler(context, request).listGroups());
            case DESCRIBE_GROUPS -> toResult(new GroupAdminHandler(context, request).describeClassicGroups());
            case CONSUMER_GROUP_DESCRIBE -> toResult(new GroupAdminHandler(context, request).describeConsumerGroups());
            case DELETE_GROUPS -> toResult(new GroupAdminHandler(context, request).deleteGroups());
            case API_VERSIONS, SASL_HANDSHAKE, SASL_AUTHENTICATE ->
                throw new IllegalArgumentException(request.getApi() + " is answered by its connection");
        };
    }

    /** A lookup takes a round trip to the store, and librdkafka sends one for each partition. */
    private CompletableFuture<Optional<ApiMessage>> startLookup(
            Request request, Function<Request, ApiMessage> handler) {
        request.retainFrame();
        return context.environment().scheduler().fork("kafka-lookup", () -> {
            try {
                return Optional.of(handler.apply(request));
            } finally {
                request.releaseFrame();
            }
        });
    }

    private static CompletableFuture<Optional<ApiMessage>> toResult(ApiMessage response) {
        return CompletableFuture.completedFuture(Optional.of(response));
    }
}
