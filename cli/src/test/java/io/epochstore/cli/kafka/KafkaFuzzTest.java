package io.epochstore.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.StoreSpec;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends generated and mutated requests of every version that a node lists. {@code -Dfuzz.seedCount} sets their number, in units of 500. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaFuzzTest {
    private static final long SEED_COUNT = Long.getLong("fuzz.seedCount", 8);
    private static final int REQUESTS_PER_SEED = 500;

    private final Queue<String> defects = new ConcurrentLinkedQueue<>();
    private final Set<ApiKeys> answeredApis = ConcurrentHashMap.newKeySet();

    @Test
    void everyRequestGetsAValidResponseOrEndsItsConnection(@TempDir Path directory) throws Exception {
        try (var cluster = LocalCluster.start(ClusterSpec.of(directory, new StoreSpec.Emulated("none", false), 1, 2));
                ExecutorService senders = Executors.newFixedThreadPool(12)) {
            String address = cluster.getNodeAddresses().getFirst();
            var clients = new KafkaClients(address);
            try (Admin admin = clients.createAdmin()) {
                admin.createTopics(RequestGenerator.TOPIC_NAMES.stream()
                                .map(name -> new NewTopic(name, 2, (short) 1))
                                .toList())
                        .all()
                        .get();
            }
            List<ApiVersion> versions = readVersions(address);

            for (Future<Void> result : senders.invokeAll(LongStream.rangeClosed(1, SEED_COUNT)
                    .mapToObj(seed -> (Callable<Void>) () -> {
                        sendRequests(address, versions, new Random(seed));
                        return null;
                    })
                    .toList())) {
                result.get();
            }

            clients.produceRecords(clients.createTopic("afterwards", 2, Map.of()), 1);
            assertThat(cluster.describeUnexpectedExits()).isEmpty();
            try (Stream<Path> files = Files.list(cluster.getLogDirectory())) {
                for (Path file : files.toList()) {
                    Files.readAllLines(file).stream()
                            .filter(line -> line.contains("] ERROR ") || line.contains("Unloading the Kafka group"))
                            .forEach(defects::add);
                }
            }
            assertThat(defects).isEmpty();
            assertThat(answeredApis).hasSameSizeAs(versions);
        }
    }

    private static List<ApiVersion> readVersions(String address) throws IOException {
        try (var connection = RawKafkaConnection.connect(address)) {
            connection.sendBytes(connection.encodeRequest(new ApiVersionsRequestData(), (short) 0));
            return List.copyOf(
                    new ApiVersionsResponseData(connection.receiveResponse(ApiKeys.API_VERSIONS, (short) 0), (short) 0)
                            .apiKeys());
        }
    }

    private void sendRequests(String address, List<ApiVersion> versions, Random random) throws IOException {
        var generator = new RequestGenerator(random);
        for (int count = 0; count < REQUESTS_PER_SEED; count++) {
            ApiVersion range = versions.get(random.nextInt(versions.size()));
            ApiKeys api = ApiKeys.forId(range.apiKey());
            short version = (short) random.nextInt(api.oldestVersion(), range.maxVersion() + 1);
            byte[] frame = generator.generateRequest(api, version);
            boolean isMutated = random.nextInt(3) == 0;
            if (isMutated) {
                generator.mutateRequest(frame);
            }
            String description = "version %d of %s, %s"
                    .formatted(version, api, HexFormat.of().formatHex(frame, 0, Math.min(frame.length, 200)));
            try (var connection = RawKafkaConnection.connect(address)) {
                // The client chooses how long these wait, and whether a produce request is answered at all.
                boolean mayWait = api == ApiKeys.JOIN_GROUP
                        || api == ApiKeys.SYNC_GROUP
                        || api == ApiKeys.PRODUCE
                        || (api == ApiKeys.FETCH && isMutated);
                connection.setReadTimeout(Duration.ofMillis(mayWait ? 200 : 60_000));
                connection.sendBytes(frame);
                try {
                    if (AbstractResponse.parseResponse(api, connection.receiveResponse(api, version), version)
                            .data()
                            .toString()
                            .contains("errorCode=" + Errors.UNKNOWN_SERVER_ERROR.code())) {
                        defects.add("UNKNOWN_SERVER_ERROR for " + description);
                    }
                    answeredApis.add(api);
                } catch (SocketTimeoutException _) {
                    if (!mayWait) {
                        defects.add("no response to " + description);
                    }
                } catch (EOFException | SocketException _) {
                    if (!isMutated && api != ApiKeys.PRODUCE) {
                        defects.add("closed connection for " + description);
                    }
                } catch (RuntimeException failure) {
                    defects.add(failure + " in the response to " + description);
                }
            }
        }
    }
}
