package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochstore.client.SegmentWriter;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP listener of running nodes. */
class MonitoringTest {
    private static final Pattern METRIC_NAME = Pattern.compile("\\b(epochstore|process|jvm)_\\w+");
    private static final String NODE_ID = "node-0";

    @AutoClose
    private final HttpClient httpClient = HttpClient.newHttpClient();

    @TempDir
    private Path directory;

    @Test
    void exportsEveryMetricOfAlertsDashboardAndManual() throws IOException {
        try (var cluster = new TestCluster(directory, 1)) {
            Set<String> exportedNames =
                    findMetricNames(sendRequest(cluster, "GET", "/metrics").body());

            for (String file : List.of("deploy/alerts.yaml", "deploy/grafana-dashboard.json", "docs/monitoring.md")) {
                assertThat(findMetricNames(Files.readString(Path.of("..", file))))
                        .as(file)
                        .isNotEmpty()
                        .isSubsetOf(exportedNames);
            }
            assertThat(findMetricNames("rate(epochstore_store_error_total[5m])"))
                    .hasSize(1)
                    .doesNotContainAnyElementsOf(exportedNames);
        }
    }

    @Test
    void reportsTrafficAndDrain() throws IOException {
        try (var cluster = new TestCluster(directory, 1)) {
            long segmentId = cluster.createSegment(0);
            try (SegmentWriter writer =
                    cluster.getClient().openWriter(segmentId).join()) {
                writer.append(ByteString.copyFromUtf8("12345")).join();
            }
            cluster.getClient().read(segmentId, 0, 5).join();

            assertThat(readSample(cluster, "epochstore_append_duration_seconds_count"))
                    .isPositive();
            assertThat(readSample(cluster, "epochstore_read_duration_seconds_count"))
                    .isPositive();
            assertThat(readSample(cluster, "epochstore_container_appended_bytes_total{container_id=\"0\"}"))
                    .isEqualTo(5);
            assertThat(readSample(cluster, "epochstore_takeover_phase_duration_seconds_sum{phase=\"claim\"}"))
                    .isPositive();
            // One epoch record for each container, and log chunks for the segment, the writer and the append.
            assertThat(readSample(cluster, "epochstore_store_request_duration_seconds_count{operation=\"create\"}"))
                    .isGreaterThanOrEqualTo(TestCluster.CONTAINER_COUNT + 3);
            assertThat(sendRequest(cluster, "GET", "/readyz").statusCode()).isEqualTo(200);

            cluster.startNode("node-1");
            waitUntil("node-1 is a member", () -> cluster.getTopology().getNodesCount() == 2);
            cluster.getClient().getAdmin().drainNode(NODE_ID).join();

            waitUntil(
                    "the node is not ready",
                    () -> sendRequest(cluster, "GET", "/readyz").statusCode() == 503);
            assertThat(sendRequest(cluster, "GET", "/metrics").body()).doesNotContain("container_id");
            assertThat(sendRequest(cluster, "GET", "/").body())
                    .contains("6 of 6 containers serving", ">draining<", ">handoff<");
            assertThat(readSample(cluster, "epochstore_serving_containers")).isZero();
            assertThat(readSample(cluster, "epochstore_unavailable_containers")).isZero();
        }
    }

    @Test
    void statusPageSumsTheSegmentsOfAllNodes() throws IOException {
        try (var cluster = new TestCluster(directory, 2)) {
            for (int containerId = 0; containerId < TestCluster.CONTAINER_COUNT; containerId++) {
                cluster.getClient()
                        .openWriter(cluster.createSegment(containerId))
                        .join()
                        .append(ByteString.copyFrom(new byte[100_000]))
                        .join();
            }

            waitUntil(
                    "the page has the totals",
                    () -> sendRequest(cluster, "GET", "/").body().contains("6 segments retain 0.6 MB, stored in 0."));
        }
    }

    @Test
    void reportsADamagedRangeUntilItsObjectIsRestored() throws IOException {
        try (var cluster = new TestCluster(directory, 1)) {
            long segmentId = cluster.createSegment(0);
            cluster.getClient()
                    .openWriter(segmentId)
                    .join()
                    .append(ByteString.copyFromUtf8("12345"))
                    .join();
            cluster.getClient().getAdmin().compactContainer(0).join();
            String key = cluster.getStore().getObjects().keySet().stream()
                    .filter(stored -> stored.contains("/segment/"))
                    .findFirst()
                    .orElseThrow();
            cluster.getCorruptKeys().add(key);

            assertThatThrownBy(cluster.getClient().read(segmentId, 0, 5)::join).hasMessageContainingAll(key, "[0, 5)");
            assertThat(readSample(cluster, "epochstore_damaged_containers")).isZero();
            assertThat(readSample(cluster, "epochstore_damaged_objects")).isEqualTo(1);
            assertThat(readSample(cluster, "epochstore_damaged_ranges")).isEqualTo(1);
            assertThat(sendRequest(cluster, "GET", "/").body()).contains("Unreadable ranges", ">" + key + "<");

            cluster.getCorruptKeys().clear();
            waitUntil("the damage is cleared", () -> readSample(cluster, "epochstore_damaged_objects") == 0);
        }
    }

    @Test
    void reportsOutagesAndStaysLive() throws IOException {
        try (var cluster = new TestCluster(directory, 1)) {
            cluster.isolateFromStore(NODE_ID);

            waitUntil("the store is unreachable", () -> readSample(cluster, "epochstore_store_reachable") == 0);
            assertThat(readSample(cluster, "epochstore_store_errors_total{kind=\"transient\",operation=\"read\"}"))
                    .isPositive();
            assertThat(sendRequest(cluster, "GET", "/").body()).contains(">store unreachable<");
            assertThat(sendRequest(cluster, "GET", "/livez").statusCode()).isEqualTo(200);
        }
    }

    @Test
    void listsANodeThatHasLeftOnlyIfItWasNotDrained() throws IOException {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.getClient().getAdmin().drainNode("node-2").join();
            cluster.getNode("node-2").close();
            cluster.getNode("node-1").close();
            waitUntil("only one member remains", () -> cluster.getTopology().getNodesCount() == 1);

            waitUntil("only the killed node is listed as failed", () -> {
                String page = sendRequest(cluster, "GET", "/").body();
                String nodes = page.substring(page.indexOf(">Nodes<"), page.indexOf(">Containers</caption>"));
                return nodes.contains(">node-1<") && nodes.contains(">failed<") && !nodes.contains(">node-2<");
            });
        }
    }

    @Test
    void refusesInvalidRequests() throws IOException {
        try (var cluster = new TestCluster(directory, 1)) {
            assertThat(sendRequest(cluster, "GET", "/unknown").statusCode()).isEqualTo(404);
            assertThat(sendRequest(cluster, "POST", "/").statusCode()).isEqualTo(405);
            assertThat(sendRequest(cluster, "GET", "/" + "a".repeat(5000)).statusCode())
                    .isEqualTo(400);
            assertThat(sendRequest(cluster, "HEAD", "/livez?verbose").statusCode())
                    .isEqualTo(200);
        }
    }

    private static Set<String> findMetricNames(String text) {
        return METRIC_NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
    }

    private double readSample(TestCluster cluster, String series) {
        return sendRequest(cluster, "GET", "/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findFirst()
                .orElseThrow(() -> new AssertionError("the series " + series + " is not exported"));
    }

    private HttpResponse<String> sendRequest(TestCluster cluster, String method, String path) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.getNode(NODE_ID).getStatusUrl()).resolve(path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        return httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join();
    }
}
