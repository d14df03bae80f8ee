package io.epochstore.kafka.api;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.epochstore.kafka.topic.ClusterMap;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCache;
import io.epochstore.kafka.topic.TopicCatalog;
import io.epochstore.kafka.topic.TopicConfig;
import io.epochstore.kafka.wire.ClientLibrary;
import io.epochstore.kafka.wire.MetadataRedirection;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves {@code Metadata} and {@code DescribeCluster}. It blocks. */
record MetadataHandler(BrokerContext context) {
    // The heap sizes of the parts of a response.
    private static final int TOPIC_BYTES = 384;
    private static final int PARTITION_BYTES = 128;

    private static final int YIELD_PARTITION_COUNT = 2048;
    private static final byte BROKER_ENDPOINT_TYPE = 1;

    /** A topic of the response, whose leaders are added last, so that they are as recent as possible. */
    private record Item(
            MetadataResponseTopic answer, @Nullable Topic topic) {}

    MetadataResponseData describeTopics(Request request) {
        MetadataRequestData body = request.parseBody(MetadataRequestData::new);
        boolean listsAll = body.topics() == null || (body.topics().isEmpty() && request.getVersion() == 0);
        List<Item> items = listsAll ? listTopics(request) : findTopics(request, body);
        if (!listsAll) {
            request.chargeHeap(estimateHeapBytes(items.stream().map(Item::topic).filter(Objects::nonNull)));
        }
        Map<String, ClusterMap.Broker> brokers = context.cluster().listBrokers();
        MetadataResponseData response = new MetadataResponseData()
                .setClusterId(context.clusterId())
                .setControllerId(context.cluster().selectControllerId(brokers));
        brokers.values()
                .forEach(broker -> response.brokers()
                        .add(new MetadataResponseData.MetadataResponseBroker()
                                .setNodeId(broker.id())
                                .setHost(broker.host())
                                .setPort(broker.port())));
        var operations = new AuthorizedOperations(request);
        if (body.includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(operations.encodeForCluster());
        }
        int partitionsSinceYield = 0;
        for (Item item : items) {
            if (body.includeTopicAuthorizedOperations()) {
                String name = item.answer().name();
                item.answer().setTopicAuthorizedOperations(name == null ? 0 : operations.encodeForTopic(name));
            }
            if (item.topic() != null) {
                if (partitionsSinceYield >= YIELD_PARTITION_COUNT) {
                    context.environment().scheduler().yieldThread();
                    partitionsSinceYield = 0;
                }
                partitionsSinceYield += item.topic().partitionCount();
                addPartitions(item.topic(), brokers, item.answer());
            }
            response.topics().add(item.answer());
        }
        demandRepetitionIfNeeded(request, response);
        return response;
    }

    /** The Java client and kafka-python ignore a response without brokers, and repeat their request. librdkafka does not repeat it. */
    private void demandRepetitionIfNeeded(Request request, MetadataResponseData response) {
        if (request.getLibrary() == ClientLibrary.KAFKA_PYTHON
                && response.topics().stream()
                        .anyMatch(topic -> topic.errorCode() == Errors.LEADER_NOT_AVAILABLE.code())) {
            // Its group would assign no partition of that topic for 5 minutes.
            response.brokers().clear();
        } else if (request.getLibrary() == ClientLibrary.JAVA
                && response.brokers().size() > 1
                && isOnlyLeader(response)
                && request.getSession()
                        .metadataRedirection()
                        .tryRedirect(context.environment().clock().nanoTime())) {
            response.setThrottleTimeMs(MetadataRedirection.THROTTLE_MILLIS)
                    .brokers()
                    .clear();
        }
    }

    /** A node names itself as the controller. */
    private static boolean isOnlyLeader(MetadataResponseData response) {
        return response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(MetadataResponsePartition::leaderId)
                .collect(Collectors.toSet())
                .equals(Set.of(response.controllerId()));
    }

    DescribeClusterResponseData describeCluster(Request request) {
        var response = new DescribeClusterResponseData();
        DescribeClusterRequestData body = request.parseBody(DescribeClusterRequestData::new);
        if (body.endpointType() != BROKER_ENDPOINT_TYPE) {
            return response.setErrorCode(Errors.MISMATCHED_ENDPOINT_TYPE.code());
        }
        if (body.includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(new AuthorizedOperations(request).encodeForCluster());
        }
        Map<String, ClusterMap.Broker> brokers = context.cluster().listBrokers();
        brokers.values()
                .forEach(broker -> response.brokers()
                        .add(new DescribeClusterResponseData.DescribeClusterBroker()
                                .setBrokerId(broker.id())
                                .setHost(broker.host())
                                .setPort(broker.port())));
        return response.setClusterId(context.clusterId())
                .setControllerId(context.cluster().selectControllerId(brokers));
    }

    /** Topics that are created during the wait for the admission are few, and are not charged. */
    private List<Item> listTopics(Request request) {
        Deadline deadline = BrokerContext.createDeadline(TopicListings.TIMEOUT);
        context.listings().refreshTopics(request, deadline);
        context.listings().admitResponse(request, estimateHeapBytes(streamVisibleTopics(request)), deadline);
        return streamVisibleTopics(request).map(MetadataHandler::createItem).toList();
    }

    private Stream<Topic> streamVisibleTopics(Request request) {
        return context.listings().getTopics().stream()
                .filter(topic -> request.hasPermission(Permission.DESCRIBE, Topic.getGrantPrefix(topic.name())));
    }

    private static long estimateHeapBytes(Stream<Topic> topics) {
        return topics.mapToLong(topic -> TOPIC_BYTES + (long) topic.partitionCount() * PARTITION_BYTES)
                .sum();
    }

    private List<Item> findTopics(Request request, MetadataRequestData body) {
        Map<Boolean, List<MetadataRequestTopic>> queriesByHasName = body.topics().stream()
                .distinct()
                .collect(Collectors.partitioningBy(
                        query -> query.name() != null && query.topicId().equals(Uuid.ZERO_UUID)));
        Deadline deadline = BrokerContext.createDeadline(TopicCache.LOOKUP_TIMEOUT);
        List<Item> items = new ArrayList<>(context.mapInParallel(
                request,
                requireNonNull(queriesByHasName.get(true)),
                query -> findTopic(request, query.name(), body.allowAutoTopicCreation(), deadline)));
        List<MetadataRequestTopic> queriesById = requireNonNull(queriesByHasName.get(false));
        if (!queriesById.isEmpty()) {
            Set<Uuid> ids =
                    queriesById.stream().map(MetadataRequestTopic::topicId).collect(ImmutableSet.toImmutableSet());
            context.listings().refreshTopics(request, BrokerContext.createDeadline(TopicListings.TIMEOUT));
            Map<Uuid, Item> itemsById = streamVisibleTopics(request)
                    .filter(topic -> ids.contains(topic.getId()))
                    .collect(Collectors.toMap(Topic::getId, MetadataHandler::createItem));
            for (Uuid id : ids) {
                MetadataResponseTopic unknown = new MetadataResponseTopic()
                        .setName(request.getVersion() < 12 ? "" : null)
                        .setTopicId(id)
                        .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code());
                items.add(itemsById.getOrDefault(id, new Item(unknown, null)));
            }
        }
        return items;
    }

    private Item findTopic(Request request, String name, boolean mayCreate, Deadline deadline) {
        try {
            context.checkAccess(request, Permission.DESCRIBE, name);
            return createItem(context.topics()
                    .findLatest(name, deadline)
                    .or(() -> mayCreate && request.hasPermission(Permission.WRITE, Topic.getGrantPrefix(name))
                            ? createTopic(request, name, deadline)
                            : Optional.empty())
                    .orElseThrow(() -> TopicCatalog.newUnknownTopic(name)));
        } catch (RuntimeException failure) {
            Errors error = context.errors().mapFailure(request, failure).error();
            boolean isAnswer = error == Errors.UNKNOWN_TOPIC_OR_PARTITION
                    ? failure instanceof ApiException
                    : !(error.exception() instanceof RetriableException);
            return new Item(
                    new MetadataResponseTopic()
                            .setName(name)
                            .setErrorCode((isAnswer ? error : Errors.LEADER_NOT_AVAILABLE).code()),
                    null);
        }
    }

    private Optional<Topic> createTopic(Request request, String name, Deadline deadline) {
        try {
            return Optional.of(request.runAudited(
                    name,
                    () -> context.catalog()
                            .createTopic(
                                    name, TopicAdminHandler.DEFAULT_PARTITION_COUNT, TopicConfig.DEFAULT, deadline)));
        } catch (TopicExistsException _) {
            return context.catalog().findTopic(name, deadline);
        }
    }

    private static Item createItem(Topic topic) {
        return new Item(new MetadataResponseTopic().setName(topic.name()).setTopicId(topic.getId()), topic);
    }

    /** A change of the leader truncates no records, so it keeps the leader epoch. */
    private void addPartitions(Topic topic, Map<String, ClusterMap.Broker> brokers, MetadataResponseTopic answer) {
        for (int index = 0; index < topic.partitionCount(); index++) {
            List<Integer> replicas = context
                    .cluster()
                    .findOwner(topic.getSegmentName(index))
                    .map(owner -> brokers.get(owner.getNodeId()))
                    .stream()
                    .map(ClusterMap.Broker::id)
                    .toList();
            answer.partitions()
                    .add(new MetadataResponsePartition()
                            .setPartitionIndex(index)
                            .setErrorCode((replicas.isEmpty() ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE).code())
                            .setLeaderId(replicas.isEmpty() ? -1 : replicas.getFirst())
                            .setLeaderEpoch(topic.getLeaderEpoch())
                            .setReplicaNodes(replicas)
                            .setIsrNodes(replicas));
        }
    }
}
