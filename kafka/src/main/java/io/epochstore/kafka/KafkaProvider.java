package io.epochstore.kafka;

import io.epochstore.core.api.HeapShare;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.PartitionGuard;
import io.epochstore.kafka.api.BrokerContext;
import io.epochstore.kafka.api.ErrorMapper;
import io.epochstore.kafka.api.PauseDetector;
import io.epochstore.kafka.api.RequestDispatcher;
import io.epochstore.kafka.api.TopicListings;
import io.epochstore.kafka.group.GroupMonitor;
import io.epochstore.kafka.group.GroupRegistry;
import io.epochstore.kafka.group.TopicImageCache;
import io.epochstore.kafka.partition.BatchBoundaries;
import io.epochstore.kafka.partition.Partitions;
import io.epochstore.kafka.partition.RemotePartitions;
import io.epochstore.kafka.topic.ClusterMap;
import io.epochstore.kafka.topic.ClusterSegments;
import io.epochstore.kafka.topic.LocalContainers;
import io.epochstore.kafka.topic.PeerAssignmentMonitor;
import io.epochstore.kafka.topic.TopicCache;
import io.epochstore.kafka.topic.TopicCatalog;
import io.epochstore.kafka.topic.TopicMonitor;
import io.epochstore.kafka.topic.TopicRetentionFilter;
import io.epochstore.kafka.wire.KafkaConnection;
import io.epochstore.runtime.Environment;
import io.epochstore.server.ExtensionProvider;
import io.epochstore.server.listener.ExtensionConnection;
import io.epochstore.server.listener.ExtensionProtocol;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.ChannelHandler;

/** Wires the Kafka protocol into a node. */
public final class KafkaProvider implements ExtensionProvider {
    // The caches' fractions of the heap.
    private static final int PARTITION_CACHE_DIVISOR = 8;
    private static final int GROUP_CACHE_DIVISOR = 16;
    private static final int TOPIC_CACHE_DIVISOR = 128;
    private static final int LISTING_DIVISOR = 32;

    @Override
    public ExtensionProtocol startProtocol(NodeServices node) {
        Environment environment = node.platform().environment();
        MeterRegistry registry = node.platform().registry();
        var cluster = new ClusterMap(node.context());
        var segments =
                new ClusterSegments(node.clusterId(), cluster, node.platform().peerChannels());
        var assignmentMonitor = new PeerAssignmentMonitor(cluster, segments);
        assignmentMonitor.start();
        var catalog = new TopicCatalog(segments, environment);
        var containers = new LocalContainers(node.appends().router().restrictToScope(NameScope.KAFKA), cluster);
        var topics = new TopicCache(catalog, environment, node.heapBytes() / TOPIC_CACHE_DIVISOR);
        var retentionFilter = new TopicRetentionFilter(catalog, environment.scheduler());
        node.context()
                .factory()
                .setPartitionGuard(new PartitionGuard(
                        retentionFilter, new BatchBoundaries(environment.scheduler()), retentionFilter));
        var topicMonitor = new TopicMonitor(
                catalog,
                containers::getRunningContainers,
                containers.router()::getContainerOfName,
                environment.scheduler());
        topicMonitor.start();
        var pauses = new PauseDetector(environment);
        pauses.start();
        var remotePartitions = new RemotePartitions(segments, cluster);
        var groups =
                new GroupRegistry(containers::getContainerOfName, environment, node.heapBytes() / GROUP_CACHE_DIVISOR);
        var groupMonitor = new GroupMonitor(
                groups,
                new GroupMonitor.ClusterReader(containers::listRunningContainers, catalog::findEntry, remotePartitions),
                registry);
        groupMonitor.start();
        var context = new BrokerContext(
                node.clusterId(),
                environment,
                cluster,
                catalog,
                topics,
                pauses,
                containers,
                node.appends().credits().getBudget(),
                MemoryBudget.createStandalone(HeapShare.CALLS.computeBytes(node.heapBytes()) * 2 / 5),
                MemoryBudget.createStandalone(HeapShare.CALLS.computeBytes(node.heapBytes()) / 5),
                new Partitions(containers, topics, environment, node.heapBytes() / PARTITION_CACHE_DIVISOR),
                remotePartitions,
                groups,
                new TopicImageCache(catalog, environment),
                new TopicListings(catalog, environment.scheduler(), node.heapBytes() / LISTING_DIVISOR),
                new ErrorMapper(registry));
        var services =
                new KafkaConnection.Services(new RequestDispatcher(context, registry), environment, node.appends());
        return new ExtensionProtocol() {
            @Override
            public ChannelHandler createHandler(ExtensionConnection connection) {
                return KafkaConnection.createHandler(connection, services);
            }

            @Override
            public void close() {
                groupMonitor.close();
                topicMonitor.close();
                pauses.close();
                assignmentMonitor.close();
                segments.close();
            }
        };
    }
}
