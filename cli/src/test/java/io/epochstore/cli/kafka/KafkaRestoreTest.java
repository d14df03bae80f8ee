package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.KafkaClients.pollRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.epochstore.cli.Main;
import io.epochstore.cli.RunningCluster;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.objectstore.s3.StoreUri;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Topics and groups after a restore, with real processes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaRestoreTest {
    /** Containers are captured at different instants, so a backup can have a commit without its records. */
    @Test
    void groupSkipsNoRecordAfterRestoreOfCluster(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            LocalCluster processes = cluster.processes();
            String address = processes.getNodeAddresses().getFirst();
            var clients = new KafkaClients(address);
            List<TopicPartition> partitions = clients.createTopic("restore", 2, Map.of());
            clients.produceRecords(partitions, 10);
            clients.commitOffset("group", partitions.get(0), 4);
            clients.commitOffset("group", partitions.get(1), 15);
            StoreUri store = StoreUri.parse(processes.getStoreUri());
            String repository = "--repository=" + store.appendPrefix("backups/");
            runCommand("backup", "create", repository, "--store=" + store, "--server=" + address);

            processes.killNodes();
            runCommand("restore", repository, "--store=" + store.appendPrefix("restored/"));
            processes.getZooKeeper().restartEmpty();
            processes.setNodeStoreUri(store.appendPrefix("restored/").toString());
            processes.startNodes();

            Map<TopicPartition, Long> expected = Map.of(partitions.get(0), 4L, partitions.get(1), 10L);
            assertThat(clients.readCommittedOffsets("group")).isEqualTo(expected);
            clients.produceRecords(partitions, 10);
            assertThat(clients.readCommittedOffsets("group")).isEqualTo(expected);
            String lagLine = "epochstore_kafka_group_lag_records{group=\"group\",topic=\"%s\"} 26.0"
                    .formatted(partitions.getFirst().topic());
            try (EpochstoreClient client = EpochstoreClient.connect(address)) {
                URL metrics = URI.create(
                                client.getAdmin().getNodeStatus(address).join().getStatusUrl())
                        .resolve("/metrics")
                        .toURL();
                while (!Resources.readLines(metrics, UTF_8).contains(lagLine)) {
                    Thread.sleep(200);
                }
            }
            try (var member = clients.createMember("group", "consumer", Map.of())) {
                member.subscribe(List.of(partitions.getFirst().topic()));
                assertThat(pollRecords(member, 26)).hasSize(26);
                member.commitSync();
            }
            assertThat(clients.readCommittedOffsets("group").values()).containsExactly(20L, 20L);
        }
    }

    private static void runCommand(String... arguments) {
        assertThat(Main.createCommandLine().execute(arguments)).isZero();
    }
}
