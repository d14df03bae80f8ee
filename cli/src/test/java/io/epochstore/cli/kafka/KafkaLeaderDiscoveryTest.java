package io.epochstore.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.localcluster.StoreSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A Kafka client asks only the nodes to which it is connected for the leaders. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaLeaderDiscoveryTest {
    private static final short METADATA_VERSION = 9;
    private static final long POLL_INTERVAL_MILLIS = 200;

    @Test
    void nodeWithoutZooKeeperNamesTheLeadersAfterAFailover(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(new ClusterSpec(
                directory, new StoreSpec.Emulated("none", false), 3, 6, 0, 0, /* partitionable= */ true))) {
            String topic = new KafkaClients(String.join(",", cluster.getNodeAddresses()))
                    .createTopic("leaders", 64, Map.of())
                    .getFirst()
                    .topic();
            LocalNode isolated = cluster.getNodes().getLast();
            LocalNode killed = cluster.getNodes().getFirst();
            while (!readLeaderAddresses(isolated, topic).contains(killed.getAddress())) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
            isolated.isolateFromZooKeeper();
            killed.kill();

            Set<String> survivors = Set.of(cluster.getNodes().get(1).getAddress(), isolated.getAddress());
            while (!survivors.containsAll(readLeaderAddresses(isolated, topic))) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
            isolated.reconnectToPeers();
            assertThat(cluster.describeUnexpectedExits()).isEmpty();
        }
    }

    /** A missing leader, or a missing topic, has the address "none". */
    private static Set<String> readLeaderAddresses(LocalNode node, String topic) throws IOException {
        try (var connection = RawKafkaConnection.connect(node.getAddress())) {
            connection.sendBytes(connection.encodeRequest(
                    new MetadataRequestData()
                            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic))),
                    METADATA_VERSION));
            var response = new MetadataResponseData(
                    connection.receiveResponse(ApiKeys.METADATA, METADATA_VERSION), METADATA_VERSION);
            Set<String> addresses = response.topics().find(topic).partitions().stream()
                    .map(partition -> response.brokers().find(partition.leaderId()))
                    .map(broker -> broker == null ? "none" : broker.host() + ":" + broker.port())
                    .collect(Collectors.toSet());
            return addresses.isEmpty() ? Set.of("none") : addresses;
        }
    }
}
