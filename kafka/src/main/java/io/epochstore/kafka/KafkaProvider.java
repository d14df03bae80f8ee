package io.epochstore.kafka;

import io.epochstore.kafka.api.BrokerContext;
import io.epochstore.kafka.api.ErrorMapper;
import io.epochstore.kafka.api.RequestDispatcher;
import io.epochstore.kafka.partition.Partitions;
import io.epochstore.kafka.topic.ClusterMap;
import io.epochstore.kafka.topic.ClusterSegments;
import io.epochstore.kafka.topic.TopicCache;
import io.epochstore.kafka.topic.TopicCatalog;
import io.epochstore.kafka.wire.KafkaConnection;
import io.epochstore.runtime.Environment;
import io.epochstore.server.ExtensionProvider;
import io.epochstore.server.listener.ExtensionConnection;
import io.epochstore.server.listener.ExtensionProtocol;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.ChannelHandler;

/** Wires the Kafka protocol into a node. It makes no request until a client does. */
public final class KafkaProvider implements ExtensionProvider {
    // The caches' fractions of the heap.
    private static final int PARTITION_CACHE_DIVISOR = 32;
    private static final int TOPIC_CACHE_DIVISOR = 128;

    @Override
    public ExtensionProtocol startProtocol(NodeServices node) {
        Environment environment = node.platform().environment();
        MeterRegistry registry = node.platform().registry();
        var cluster = new ClusterMap(node.context());
        var segments =
                new ClusterSegments(node.clusterId(), cluster, node.platform().peerChannels());
        var catalog = new TopicCatalog(segments, environment);
        var context = new BrokerContext(
                node.clusterId(),
                environment,
                cluster,
                catalog,
                new TopicCache(catalog, environment, node.heapBytes() / TOPIC_CACHE_DIVISOR),
                new Partitions(node.appends().router(), environment, node.heapBytes() / PARTITION_CACHE_DIVISOR),
                new ErrorMapper(registry));
        var services = new KafkaConnection.Services(
                new RequestDispatcher(context, registry), environment.scheduler(), node.appends());
        return new ExtensionProtocol() {
            @Override
            public ChannelHandler createHandler(ExtensionConnection connection) {
                return KafkaConnection.createHandler(connection, services);
            }

            @Override
            public void close() {
                segments.close();
            }
        };
    }
}
