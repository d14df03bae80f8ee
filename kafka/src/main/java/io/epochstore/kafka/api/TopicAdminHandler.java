package io.epochstore.kafka.api;

import com.google.common.collect.ImmutableSet;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCatalog;
import io.epochstore.kafka.topic.TopicConfig;
import io.epochstore.kafka.wire.Request;
import io.epochstore.runtime.Futures;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Serves the requests that create, change and delete topics. It blocks. */
record TopicAdminHandler(BrokerContext context) {
    static final int DEFAULT_PARTITION_COUNT = 1;

    /** The settings of one topic in a response. */
    private static final int SETTINGS_BYTES = 2048;

    /** About the heap of a parsed creation, as a multiple of its encoding. */
    private static final int PARSED_SIZE_MULTIPLE = 8;

    private static final Duration CONFIG_TIMEOUT = Duration.ofSeconds(25);

    private static final byte TOPIC_RESOURCE = 2;
    private static final byte TOPIC_SOURCE = 1;
    private static final byte DEFAULT_SOURCE = 5;
    private static final byte SET_OPERATION = 0;
    private static final byte DELETE_OPERATION = 1;
    private static final byte APPEND_OPERATION = 2;
    private static final byte SUBTRACT_OPERATION = 3;

    CreateTopicsResponseData createTopics(Request request) {
        admitCreation(request);
        CreateTopicsRequestData body = request.parseBody(CreateTopicsRequestData::new);
        Deadline deadline = createDeadline(body.timeoutMs());
        var response = new CreateTopicsResponseData();
        response.topics().addAll(context.mapInParallel(request, body.topics(), query -> {
            CreatableTopicResult result = new CreatableTopicResult().setName(query.name());
            ApiError error = runChange(
                    request,
                    Permission.WRITE,
                    query.name(),
                    query,
                    body.validateOnly(),
                    () -> createTopic(query, body.validateOnly(), deadline, result));
            return result.setErrorCode(error.error().code()).setErrorMessage(error.message());
        }));
        return response;
    }

    DeleteTopicsResponseData deleteTopics(Request request) {
        DeleteTopicsRequestData body = request.parseBody(DeleteTopicsRequestData::new);
        Deadline deadline = subtractPause(createDeadline(body.timeoutMs()));
        Set<String> names = ImmutableSet.copyOf(body.topicNames());
        DelayedRequestGuard guard = DelayedRequestGuard.forDeletion(context, request, deadline, names.size());
        boolean needsRepetition = guard.needsRepetition(names);
        var response = new DeleteTopicsResponseData();
        response.responses().addAll(context.mapInParallel(request, names, name -> {
            ApiError error = needsRepetition
                    ? new ApiError(Errors.NOT_CONTROLLER, "a topic may be later than the request; repeat it")
                    : runChange(
                            request,
                            Permission.ADMINISTER,
                            name,
                            name,
                            /* validateOnly= */ false,
                            () -> context.catalog().deleteTopic(name, deadline, () -> guard.checkStillRequested(name)));
            return new DeleteTopicsResponseData.DeletableTopicResult()
                    .setName(name)
                    .setErrorCode(error.error().code())
                    .setErrorMessage(error.message());
        }));
        return response;
    }

    /** It moves keys to other partitions, which affects every client of the topic, so it needs the same role as a deletion. */
    CreatePartitionsResponseData createPartitions(Request request) {
        CreatePartitionsRequestData body = request.parseBody(CreatePartitionsRequestData::new);
        Deadline deadline = subtractPause(createDeadline(body.timeoutMs()));
        return new CreatePartitionsResponseData().setResults(context.mapInParallel(request, body.topics(), query -> {
            ApiError error = runChange(
                    request,
                    Permission.ADMINISTER,
                    query.name(),
                    query,
                    body.validateOnly(),
                    () -> addPartitions(request, query, body.validateOnly(), deadline));
            return new CreatePartitionsResponseData.CreatePartitionsTopicResult()
                    .setName(query.name())
                    .setErrorCode(error.error().code())
                    .setErrorMessage(error.message());
        }));
    }

    IncrementalAlterConfigsResponseData alterConfigs(Request request) {
        IncrementalAlterConfigsRequestData body = request.parseBody(IncrementalAlterConfigsRequestData::new);
        Deadline deadline = subtractPause(BrokerContext.createDeadline(CONFIG_TIMEOUT));
        return new IncrementalAlterConfigsResponseData()
                .setResponses(context.mapInParallel(request, body.resources(), query -> {
                    ApiError error = changeConfig(
                            request,
                            query.resourceType(),
                            query.resourceName(),
                            query,
                            body.validateOnly(),
                            deadline,
                            config -> applyOperations(config, query));
                    return new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                            .setResourceType(query.resourceType())
                            .setResourceName(query.resourceName())
                            .setErrorCode(error.error().code())
                            .setErrorMessage(error.message());
                }));
    }

    /** Each setting that the request does not state returns to its default. */
    AlterConfigsResponseData replaceConfigs(Request request) {
        AlterConfigsRequestData body = request.parseBody(AlterConfigsRequestData::new);
        Deadline deadline = subtractPause(BrokerContext.createDeadline(CONFIG_TIMEOUT));
        return new AlterConfigsResponseData().setResponses(context.mapInParallel(request, body.resources(), query -> {
            ApiError error = changeConfig(
                    request, query.resourceType(), query.resourceName(), query, body.validateOnly(), deadline, _ -> {
                        TopicConfig config = TopicConfig.DEFAULT;
                        for (AlterConfigsRequestData.AlterableConfig setting : query.configs()) {
                            config = config.withSetting(setting.name(), setting.value());
                        }
                        return config;
                    });
            return new AlterConfigsResponseData.AlterConfigsResourceResponse()
                    .setResourceType(query.resourceType())
                    .setResourceName(query.resourceName())
                    .setErrorCode(error.error().code())
                    .setErrorMessage(error.message());
        }));
    }

    /** A resource other than a topic has no settings. */
    DescribeConfigsResponseData describeConfigs(Request request) {
        DescribeConfigsRequestData body = request.parseBody(DescribeConfigsRequestData::new);
        Deadline deadline = BrokerContext.createDeadline(CONFIG_TIMEOUT);
        request.chargeHeap((long) SETTINGS_BYTES * body.resources().size());
        return new DescribeConfigsResponseData().setResults(context.mapInParallel(request, body.resources(), query -> {
            DescribeConfigsResult result = new DescribeConfigsResult()
                    .setResourceType(query.resourceType())
                    .setResourceName(query.resourceName());
            ApiError error = query.resourceType() == TOPIC_RESOURCE
                    ? runAction(
                            request,
                            Permission.DESCRIBE,
                            query.resourceName(),
                            () -> describeConfig(query, deadline, result))
                    : ApiError.NONE;
            return result.setErrorCode(error.error().code()).setErrorMessage(error.message());
        }));
    }

    /** Waits before the body is parsed. Creations hold their heap for seconds, and would otherwise leave none for the node's other requests. */
    private void admitCreation(Request request) {
        MemoryBudget budget = context.creationHeap();
        String tenant = request.getSession().getTenant();
        long sizeBytes = Math.min(
                (long) BrokerContext.MAX_CONCURRENT_ITEMS * Request.TASK_BYTES
                        + (long) PARSED_SIZE_MULTIPLE * request.getSizeBytes(),
                budget.getCapacityBytes() / 2);
        CompletableFuture<Void> grant = budget.acquire(tenant, sizeBytes);
        context.environment()
                .scheduler()
                .awaitCompletion(CompletableFuture.anyOf(grant, request.getDisconnection(), request.getAbortion()));
        if (grant.cancel(false)) {
            throw new TimeoutException("the connection has closed while its request waited for memory");
        }
        Futures.addListener(request.getWorkEnd(), () -> budget.release(tenant, sizeBytes));
    }

    private void createTopic(
            CreatableTopic query, boolean validateOnly, Deadline deadline, CreatableTopicResult result) {
        checkNoAssignments(query.assignments());
        int partitionCount = query.numPartitions() == -1 ? DEFAULT_PARTITION_COUNT : query.numPartitions();
        checkPartitionCount(partitionCount, 1);
        if (query.replicationFactor() == 0 || query.replicationFactor() < -1) {
            throw new InvalidReplicationFactorException(
                    "the replication factor is " + query.replicationFactor() + "; expected -1 or at least 1");
        }
        TopicConfig config = TopicConfig.DEFAULT;
        for (CreateTopicsRequestData.CreatableTopicConfig setting : query.configs()) {
            config = config.withSetting(setting.name(), setting.value());
        }
        if (!validateOnly) {
            result.setTopicId(context.catalog()
                    .createTopic(query.name(), partitionCount, config, deadline)
                    .getId());
        } else if (context.catalog().findTopic(query.name(), deadline).isPresent()) {
            throw TopicCatalog.newTopicExists(query.name());
        }
        result.setNumPartitions(partitionCount).setReplicationFactor((short) 1);
        for (Map.Entry<String, String> setting : config.listSettings().entrySet()) {
            result.configs()
                    .add(new CreateTopicsResponseData.CreatableTopicConfigs()
                            .setName(setting.getKey())
                            .setValue(setting.getValue())
                            .setConfigSource(getSource(config, setting.getKey())));
        }
    }

    private void addPartitions(Request request, CreatePartitionsTopic query, boolean validateOnly, Deadline deadline) {
        checkNoAssignments(query.assignments());
        Topic topic = context.catalog().requireTopic(query.name(), deadline);
        checkPartitionCount(query.count(), topic.partitionCount() + 1);
        if (!validateOnly) {
            context.catalog()
                    .addPartitions(
                            topic,
                            query.count(),
                            deadline,
                            () -> DelayedRequestGuard.forChange(context, request, deadline)
                                    .checkStillRequested(query.name()));
        }
    }

    private ApiError changeConfig(
            Request request,
            byte resourceType,
            String name,
            Object item,
            boolean validateOnly,
            Deadline deadline,
            UnaryOperator<TopicConfig> change) {
        if (resourceType != TOPIC_RESOURCE) {
            return new ApiError(Errors.INVALID_REQUEST, "only topics have settings");
        }
        return runChange(request, Permission.ADMINISTER, name, item, validateOnly, () -> {
            Topic topic = context.catalog().requireTopic(name, deadline);
            var _ = change.apply(topic.config());
            if (!validateOnly) {
                context.catalog()
                        .changeConfig(
                                topic,
                                change,
                                deadline,
                                () -> DelayedRequestGuard.forChange(context, request, deadline)
                                        .checkStillRequested(name));
            }
        });
    }

    private static TopicConfig applyOperations(TopicConfig original, AlterConfigsResource query) {
        TopicConfig config = original;
        for (IncrementalAlterConfigsRequestData.AlterableConfig setting : query.configs()) {
            config = switch (setting.configOperation()) {
                case SET_OPERATION -> config.withSetting(setting.name(), setting.value());
                case DELETE_OPERATION -> config.withSetting(setting.name(), null);
                case APPEND_OPERATION -> config.withListChange(setting.name(), setting.value(), Set::addAll);
                case SUBTRACT_OPERATION -> config.withListChange(setting.name(), setting.value(), Set::removeAll);
                default ->
                    throw new InvalidConfigurationException(
                            "the operation " + setting.configOperation() + " is unknown");
            };
        }
        return config;
    }

    private void describeConfig(DescribeConfigsResource query, Deadline deadline, DescribeConfigsResult result) {
        TopicConfig config =
                context.catalog().requireTopic(query.resourceName(), deadline).config();
        List<String> names = query.configurationKeys();
        config.listSettings().forEach((name, value) -> {
            if (names == null || names.isEmpty() || names.contains(name)) {
                result.configs()
                        .add(new DescribeConfigsResponseData.DescribeConfigsResourceResult()
                                .setName(name)
                                .setValue(value)
                                .setConfigSource(getSource(config, name)));
            }
        });
    }

    /** {@code item} is the part of the request that the audit log states. */
    private ApiError runChange(
            Request request, Permission permission, String name, Object item, boolean validateOnly, Runnable change) {
        return runAction(
                request,
                permission,
                name,
                validateOnly
                        ? change
                        : () -> request.runAudited(item, () -> {
                            change.run();
                            context.topics().invalidateTopic(name);
                            return name;
                        }));
    }

    private ApiError runAction(Request request, Permission permission, String name, Runnable action) {
        try {
            context.checkAccess(request, permission, name);
            action.run();
            return ApiError.NONE;
        } catch (RuntimeException failure) {
            return context.errors().mapFailure(request, failure);
        }
    }

    /** The time that a request may have waited for a paused node counts toward its timeout, since its client may have given up. */
    private Deadline subtractPause(Deadline deadline) {
        return deadline.offset(-context.pauses().getRecentPause().toNanos(), TimeUnit.NANOSECONDS);
    }

    /** A timeout of 0 asks for no wait, but the change must still complete. */
    private static Deadline createDeadline(int timeoutMillis) {
        return BrokerContext.createDeadline(
                timeoutMillis <= 0 ? CONFIG_TIMEOUT : BrokerContext.clampTimeout(timeoutMillis));
    }

    private static byte getSource(TopicConfig config, String name) {
        return config.overrides().containsKey(name) ? TOPIC_SOURCE : DEFAULT_SOURCE;
    }

    private static void checkNoAssignments(@Nullable Collection<?> assignments) {
        if (assignments != null && !assignments.isEmpty()) {
            throw new InvalidReplicaAssignmentException(
                    "partitions have no replicas, and the cluster chooses their leaders");
        }
    }

    private static void checkPartitionCount(int count, int minimum) {
        if (count < minimum || count > Topic.MAX_PARTITION_COUNT) {
            throw new InvalidPartitionsException("the partition count is %d; expected %d to %d"
                    .formatted(count, minimum, Topic.MAX_PARTITION_COUNT));
        }
    }
}
