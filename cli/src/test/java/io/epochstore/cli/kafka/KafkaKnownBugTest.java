package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.KafkaClients.pollRecords;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.cli.Main;
import io.epochstore.cli.RunningCluster;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.objectstore.s3.StoreUri;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of the Kafka protocol, with real processes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaKnownBugTest {
    /** The request of the first connection arrives after its client has repeated the deletion and created the topic again. */
    @Test
    void delayedDeletionDoesNotDeleteALaterTopic(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            var clients = createClients(cluster);
            TopicPartition partition =
                    clients.createTopic("delayed", 1, Map.of()).getFirst();
            try (var delayedConnection = RawKafkaConnection.connectToLeader(clients, partition);
                    Admin admin = clients.createAdmin()) {
                clients.recreateTopics(List.of(partition.topic()));
                clients.produceRecords(List.of(partition), 1);

                var _ = delayedConnection.deleteTopic(partition.topic());

                Set<String> topicNames = admin.listTopics().names().get();
                KnownBug.expectFailure(
                        "bug-kafka-delayed-deletion-deletes-later-topic",
                        () -> assertThat(topicNames).contains(partition.topic()));
            }
        }
    }

    /** The backup has 5 records and the consumer's position is 10, so the restored cluster reuses the offsets 5 to 9. */
    @Test
    void runningConsumerSkipsNoRecordAfterARestore(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            LocalCluster processes = cluster.processes();
            var clients = createClients(cluster);
            List<TopicPartition> partitions = clients.createTopic("running", 1, Map.of());
            StoreUri store = StoreUri.parse(processes.getStoreUri());
            StoreUri restoredStore = store.appendPrefix("restored/");
            String repository = "--repository=" + store.appendPrefix("backups/");
            clients.produceRecords(partitions, 5);
            runCommand("backup", "create", repository, "--store=" + store, "--server=" + clients.bootstrapServers());
            clients.produceRecords(partitions, 5);
            try (var consumer = clients.createMember("group", "classic", Map.of())) {
                consumer.assign(partitions);
                assertThat(pollRecords(consumer, 10)).hasSize(10);

                processes.killNodes();
                runCommand("restore", repository, "--store=" + restoredStore);
                processes.getZooKeeper().restartEmpty();
                processes.setNodeStoreUri(restoredStore.toString());
                processes.startNodes();
                clients.produceRecords(partitions, 10);

                long firstOffset = pollRecords(consumer, 1).getFirst().offset();
                KnownBug.expectFailure(
                        "bug-kafka-running-consumer-skips-records",
                        () -> assertThat(firstOffset).isLessThanOrEqualTo(5));
            }
        }
    }

    /** The topic's settings replace the policy of a partition, so a successful change would not last. */
    @Test
    void nativeRetentionChangeOfAPartitionIsRefused(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            var _ = createClients(cluster).createTopic("retention", 1, Map.of("retention.ms", "3600000"));
            SegmentInfo segment =
                    cluster.client().listSegments("kafka/").toList().getFirst();

            boolean isRefused = cluster.client()
                    .setRetention(segment.segmentId(), RetentionPolicy.KEEP_ALL)
                    .handle((_, failure) -> failure != null)
                    .join();

            KnownBug.expectFailure(
                    "bug-kafka-native-retention-change-is-reverted",
                    () -> assertThat(isRefused).isTrue());
        }
    }

    private static KafkaClients createClients(RunningCluster cluster) {
        return new KafkaClients(cluster.processes().getNodeAddresses().getFirst());
    }

    private static void runCommand(String... arguments) {
        assertThat(Main.createCommandLine().execute(arguments)).isZero();
    }
}
