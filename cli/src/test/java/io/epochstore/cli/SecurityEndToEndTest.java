package io.epochstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.ClientCredentials;
import io.epochstore.client.DeliveryError;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.PrefixListener;
import io.epochstore.client.PrefixPosition;
import io.epochstore.client.PrefixSegment;
import io.epochstore.client.PrefixSubscription;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentWriter;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.localcluster.ClusterCredentials;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.StoreSpec;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.GetSegmentInfoRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.peer.HandOffRequest;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.server.security.TlsIdentity;
import io.epochstore.server.security.ZooKeeperSecurity;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.TlsChannelCredentials;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** TLS, authentication and roles on real processes, with certificates that the test generates. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecurityEndToEndTest {
    private static final ByteString PAYLOAD = ByteString.copyFromUtf8("123456789");
    private static final int PAYLOAD_CRC32C = 0xE3069283;
    private static final String READER_TOKEN = UUID.randomUUID().toString();
    private static final String SCRAPE_TOKEN = UUID.randomUUID().toString();
    private static final String ZOOKEEPER_PASSWORD = UUID.randomUUID().toString();

    @TempDir
    private static Path directory;

    private static ClusterCredentials credentials;
    private static RunningCluster cluster;
    private static EpochstoreClient admin;
    private static ChannelCredentials writerCredentials;
    private static EpochstoreClient writer;
    private static EpochstoreClient reader;

    private final List<ManagedChannel> channels = new ArrayList<>();

    @BeforeAll
    @Timeout(120)
    static void startCluster() throws Exception {
        credentials = new ClusterCredentials(directory, 2);
        Path zookeeperFile =
                Files.writeString(directory.resolve("zookeeper.secret"), "nodes:" + ZOOKEEPER_PASSWORD + "\n");
        Files.writeString(credentials.getNodeConfigFile(), """
                zookeeper-credentials-file: %s
                token-digest: [reader %s, prometheus %s]
                grant:
                - prometheus read
                - admin admin
                - writer write trucks/
                - writer admin trucks/scratch/
                - reader read trucks/
                """.formatted(
                        zookeeperFile,
                        Hashing.sha256().hashString(READER_TOKEN, UTF_8),
                        Hashing.sha256().hashString(SCRAPE_TOKEN, UTF_8)));
        LocalCluster processes = LocalCluster.start(
                ClusterSpec.of(directory, new StoreSpec.Emulated("none", false), 2, RunningCluster.CONTAINER_COUNT)
                        .withCredentials(Optional.of(credentials)));
        admin = EpochstoreClient.connect(processes.getEndpoint().createClientConfig());
        cluster = new RunningCluster(processes, admin);
        cluster.waitUntilHealthy();
        writerCredentials = createCertificateCredentials("writer");
        writer = connectClient(writerCredentials);
        reader = connectClient(ClientCredentials.ofToken(credentials.getAuthorityFile(), READER_TOKEN));
    }

    @AfterEach
    void closeChannels() {
        channels.forEach(ManagedChannel::shutdownNow);
    }

    @AfterAll
    static void stopClusterAndCheckLogs() throws IOException {
        writer.abort();
        reader.abort();
        cluster.close();
        try (Stream<Path> logs = Files.list(cluster.processes().getLogDirectory())) {
            assertThat(logs)
                    .isNotEmpty()
                    .allSatisfy(log -> assertThat(log)
                            .content(UTF_8)
                            .doesNotContain(
                                    READER_TOKEN, ZOOKEEPER_PASSWORD, credentials.getEmulatorToken(), "PRIVATE KEY"));
        }
    }

    @Test
    void destructiveAndAdministrativeCallsAreAudited() throws IOException {
        long segmentId = writer.createSegment("trucks/scratch/\"ü\u2028").join().segmentId();
        writer.sealSegment(segmentId).join();
        assertThatThrownBy(() -> writer.truncateSegment(segmentId, 1).join()).hasMessageContaining("offset 1");
        cluster.moveSegment(segmentId);
        writer.deleteSegment(segmentId).join();

        List<String> lines = new ArrayList<>();
        try (Stream<Path> logs = Files.list(cluster.processes().getLogDirectory())) {
            for (Path log : logs.toList()) {
                lines.addAll(Files.readAllLines(log));
            }
        }
        String caller = ".* AuditLog - call=\\d+ principal=\"writer\" address=/127.0.0.1:\\d+ method=";
        String id = "segment_id: " + segmentId;
        assertThat(lines)
                .anyMatch(line -> line.matches(caller + "SealSegment request=\\{" + id + "}"))
                .anyMatch(line -> line.matches(caller + "TruncateSegment request=\\{" + id + " offset: 1}"))
                .anyMatch(line -> line.matches(caller + "TruncateSegment result=FAILED .*OFFSET_OUT_OF_RANGE.*"))
                .anyMatch(line -> line.matches(caller + "DeleteSegment result=OK .*")
                        && line.contains(id + " name: \"trucks/scratch/\\\"ü\\u2028\""))
                .anyMatch(line -> line.matches(".* principal=\"admin\" .* method=MoveContainer result=OK"))
                .noneMatch(line -> line.contains("method=CreateSegment") || line.contains("method=GetClusterStatus"));
    }

    @Test
    void permittedCallsSucceedThroughHandoff() {
        long segmentId = writer.createSegment("trucks/1").join().segmentId();
        try (SegmentWriter output = writer.openWriter(segmentId).join()) {
            output.append(PAYLOAD).join();
            cluster.moveSegment(segmentId);
            output.append(PAYLOAD).join();
        }

        assertThat(reader.read(segmentId, 0, 100).join()).isEqualTo(PAYLOAD.concat(PAYLOAD));
        assertThat(reader.listSegments("trucks/1"))
                .containsExactly(writer.getSegmentInfo(segmentId).join());
        writer.deleteSegment(writer.createSegment("trucks/scratch/1").join().segmentId())
                .join();
    }

    @Test
    void rolesLimitCallsWithinPrefix() {
        long segmentId = admin.createSegment("trucks/2").join().segmentId();

        assertDenied(
                reader.createSegment("trucks/3"),
                reader.openWriter(segmentId),
                reader.sealSegment(segmentId),
                reader.getAdmin().getTopology(),
                writer.read(segmentId, 0, 1),
                writer.truncateSegment(segmentId, 0),
                writer.setRetention(segmentId, RetentionPolicy.KEEP_ALL),
                writer.deleteSegment(segmentId),
                writer.getAdmin().setRetentionPaused(true),
                writer.getAdmin().collectContainer(0));
    }

    @Test
    void prefixSubscriptionNeedsAReadGrantOfItsWholePrefix() {
        var listener = new PrefixListener() {
            @Override
            public void onData(PrefixSegment segment, long offset, ByteString data) {}

            @Override
            public void onError(DeliveryError error) {}
        };
        PrefixPosition granted = PrefixPosition.atEnd("trucks/", reader.getContainerCount());

        try (PrefixSubscription subscription = reader.subscribePrefix(granted, listener)) {
            subscription.whenStarted().join();
        }
        assertDenied(
                writer.subscribePrefix(granted, listener).getCompletion(),
                reader.subscribePrefix(PrefixPosition.atEnd("trucks", reader.getContainerCount()), listener)
                        .getCompletion());
    }

    @Test
    void prefixHoldsForNamesAndIds() {
        long segmentId = admin.createSegment("payroll").join().segmentId();
        var subscription = reader.subscribe(segmentId, 0, (_, _) -> {}).getCompletion();

        assertDenied(
                subscription,
                reader.getSegmentInfo("payroll"),
                reader.getSegmentInfo("absent"),
                reader.getSegmentInfo(segmentId),
                reader.read(segmentId, 0, 1),
                reader.findOffset(segmentId, Instant.EPOCH),
                CompletableFuture.supplyAsync(() -> reader.listSegments("").toList()),
                writer.createSegment("trucks"),
                writer.openWriter(segmentId),
                writer.sealSegment(segmentId));
    }

    @Test
    void appendOutsidePrefixIsDeniedWithoutOpenWriter() throws Exception {
        long segmentId = admin.createSegment("ledger").join().segmentId();
        var call = SegmentServiceGrpc.newBlockingV2Stub(
                        openChannel(cluster.getOwner(segmentId).getAddress(), writerCredentials))
                .append();

        call.write(AppendRequest.newBuilder()
                .setPayload(PAYLOAD)
                .addAppends(AppendHeader.newBuilder()
                        .setSegmentId(segmentId)
                        .setSequence(1)
                        .setLength(PAYLOAD.size())
                        .setCrc32C(PAYLOAD_CRC32C))
                .build());

        ErrorDetail error = call.read().getReplies(0).getError();
        assertThat(error.getReason()).isEqualTo(ErrorReason.ACCESS_DENIED);
        assertThat(error.getMessage()).doesNotContain("ledger");
    }

    @Test
    void nodeRequiresValidCredentialsExceptForHealthCheck() throws Exception {
        Path authority = credentials.getAuthorityFile();
        ChannelCredentials anonymous = TlsChannelCredentials.newBuilder()
                .trustManager(authority.toFile())
                .build();
        var otherCluster = new ClusterCredentials(directory, 0);

        assertThat(getCallStatus(anonymous)).isEqualTo(Status.Code.UNAUTHENTICATED);
        assertThat(getCallStatus(ClientCredentials.ofToken(authority, "mistyped")))
                .isEqualTo(Status.Code.UNAUTHENTICATED);
        assertThat(getCallStatus(createCertificateCredentials("ungranted"))).isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(getCallStatus(ClientCredentials.ofCertificate(authority, otherCluster.issueIdentity("admin"))))
                .isIn(Status.Code.UNAVAILABLE, Status.Code.UNKNOWN, Status.Code.INTERNAL);
        assertThat(getCallStatus(ClientCredentials.ofToken(otherCluster.getAuthorityFile(), READER_TOKEN)))
                .isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(getCallStatus(InsecureChannelCredentials.create())).isNotEqualTo(Status.Code.OK);
        assertThat(getCallStatus(writerCredentials)).isEqualTo(Status.Code.OK);
        assertThat(HealthGrpc.newBlockingV2Stub(openChannel(getNodeAddress(), anonymous))
                        .check(HealthCheckRequest.getDefaultInstance())
                        .getStatus())
                .hasToString("SERVING");
    }

    @Test
    void peerCallsRequireNodeRole() {
        var peer = PeerServiceGrpc.newBlockingV2Stub(
                openChannel(getNodeAddress(), cluster.processes().getEndpoint().credentials()));

        assertThatThrownBy(() -> peer.handOff(HandOffRequest.getDefaultInstance()))
                .hasMessageStartingWith("PERMISSION_DENIED");
    }

    @Test
    void znodesAreClosedToOtherZooKeeperClients() throws Exception {
        TlsIdentity identity =
                TlsIdentity.load(credentials.issueIdentity("other-service"), credentials.getAuthorityFile());

        assertThatThrownBy(() -> readAssignment(new ZooKeeperSecurity(identity, null)))
                .isInstanceOf(KeeperException.NoAuthException.class);
        assertThat(readAssignment(new ZooKeeperSecurity(identity, "nodes:" + ZOOKEEPER_PASSWORD)))
                .isNotEmpty();
    }

    @Test
    void emulatorRequiresItsToken() throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                null,
                TlsIdentity.load(credentials.issueIdentity("store-client"), credentials.getAuthorityFile())
                        .getAuthorities()
                        .getTrustManagers(),
                null);
        URI endpoint = cluster.processes().getEmulatorEndpoint().orElseThrow();
        try (HttpClient http = HttpClient.newBuilder().sslContext(context).build()) {
            for (String path : List.of("/epochstore/cluster", EmulatorClient.PATH_PREFIX + "statistics")) {
                HttpRequest.Builder request = HttpRequest.newBuilder(endpoint.resolve(path));
                assertThat(http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                                .statusCode())
                        .isEqualTo(403);
                request.header(EmulatorClient.TOKEN_HEADER, credentials.getEmulatorToken());
                assertThat(http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                                .statusCode())
                        .isEqualTo(200);
            }
        }
    }

    @Test
    void commandsAuthenticateWithTokenFile() throws IOException {
        Path tokenFile = Files.writeString(directory.resolve("reader.token"), "\uFEFF" + READER_TOKEN + "\r\n");
        admin.createSegment("trucks/4").join();

        assertThat(runSegmentCommand("info", credentials.getAuthorityFile(), tokenFile))
                .isZero();
        assertThat(runSegmentCommand("seal", credentials.getAuthorityFile(), tokenFile))
                .isEqualTo(ExitCodes.ACCESS_DENIED);
        assertThat(runSegmentCommand("info", credentials.getNodeConfigFile(), tokenFile))
                .isEqualTo(ExitCodes.INVALID_INPUT);
    }

    @Test
    void commandWithARefusedCertificateExitsWithAccessDenied() throws IOException {
        Path identity = new ClusterCredentials(directory, 0).issueIdentity("admin");

        int exitCode = Main.createCommandLine()
                .execute(
                        "segment",
                        "list",
                        "--server=" + getNodeAddress(),
                        "--tls-ca=" + credentials.getAuthorityFile(),
                        "--tls-identity=" + identity);

        assertThat(exitCode).isEqualTo(ExitCodes.ACCESS_DENIED);
    }

    @Test
    void clientTrustsEachOfTwoAuthoritiesWithOneSubject() throws IOException {
        String current = Files.readString(credentials.getAuthorityFile());
        String other = Files.readString(new ClusterCredentials(directory, 0).getAuthorityFile());

        for (String authorities : List.of(current + other, other + current)) {
            Path authorityFile = Files.writeString(directory.resolve("authorities.pem"), authorities);
            connectClient(ClientCredentials.ofToken(authorityFile, READER_TOKEN))
                    .close();
            connectClient(ClientCredentials.ofCertificate(authorityFile, credentials.issueIdentity("reader")))
                    .close();
        }
    }

    @Test
    void identityOfAnotherAuthorityIsRefusedAtStartup() throws IOException {
        Path identity = new ClusterCredentials(directory, 0).issueIdentity("node");

        assertThatThrownBy(() -> TlsIdentity.load(identity, credentials.getAuthorityFile()))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(identity.toString());
    }

    @Test
    void httpListenerRequiresClusterReaderExceptForProbes() throws Exception {
        for (String path : List.of("/", "/metrics")) {
            assertThat(sendHttpRequest(path, null, null).statusCode()).isEqualTo(401);
            assertThat(sendHttpRequest(path, null, "invalid").statusCode()).isEqualTo(401);
            assertThat(sendHttpRequest(path, null, READER_TOKEN).statusCode()).isEqualTo(403);
            assertThat(sendHttpRequest(path, "writer", null).statusCode()).isEqualTo(403);
            assertThat(sendHttpRequest(path, "admin", null).statusCode()).isEqualTo(200);
            assertThat(sendHttpRequest(path, null, SCRAPE_TOKEN).body())
                    .contains("serving")
                    .doesNotContain("no response", SCRAPE_TOKEN, ZOOKEEPER_PASSWORD, credentials.getEmulatorToken());
        }
        assertThat(sendHttpRequest("/livez", null, null).statusCode()).isEqualTo(200);
        assertThat(sendHttpRequest("/readyz", null, null).statusCode()).isEqualTo(200);
    }

    @Test
    void httpRefusalsAreCounted() throws Exception {
        double unauthenticatedCount = countRefusals("UNAUTHENTICATED");
        double deniedCount = countRefusals("PERMISSION_DENIED");

        assertThat(sendHttpRequest("/", null, "invalid").statusCode()).isEqualTo(401);
        assertThat(sendHttpRequest("/", "writer", null).statusCode()).isEqualTo(403);

        assertThat(countRefusals("UNAUTHENTICATED")).isGreaterThan(unauthenticatedCount);
        assertThat(countRefusals("PERMISSION_DENIED")).isGreaterThan(deniedCount);
    }

    private static double countRefusals(String status) throws Exception {
        return sendHttpRequest("/metrics", null, SCRAPE_TOKEN)
                .body()
                .lines()
                .filter(line -> line.startsWith("epochstore_access_refusals_total") && line.contains(status))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    /** Presents the certificate of {@code principal} and sends {@code token}, each unless it is null. */
    private static HttpResponse<String> sendHttpRequest(String path, String principal, String token) throws Exception {
        TlsIdentity identity = TlsIdentity.load(
                credentials.issueIdentity(principal == null ? "unused" : principal), credentials.getAuthorityFile());
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(
                principal == null ? null : identity.getKeys().getKeyManagers(),
                identity.getAuthorities().getTrustManagers(),
                null);
        String statusUrl =
                admin.getAdmin().getNodeStatus(getNodeAddress()).join().getStatusUrl();
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(statusUrl).resolve(path));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    private static int runSegmentCommand(String name, Path authorityFile, Path tokenFile) {
        return Main.createCommandLine()
                .execute(
                        "segment",
                        name,
                        "trucks/4",
                        "--server=" + getNodeAddress(),
                        "--tls-ca=" + authorityFile,
                        "--token-file=" + tokenFile);
    }

    private static byte[] readAssignment(ZooKeeperSecurity security) throws Exception {
        String clusterId = admin.getAdmin().getTopology().join().getClusterId();
        try (CuratorFramework session = security.createCuratorBuilder(
                        cluster.processes().getZooKeeper().getAddress())
                .ensembleTracker(false)
                .retryPolicy(new RetryNTimes(0, 0))
                .build()) {
            session.start();
            session.blockUntilConnected();
            return session.getData().forPath("/epochstore/" + clusterId + "/assignment");
        }
    }

    private Status.Code getCallStatus(ChannelCredentials channelCredentials) {
        try {
            SegmentServiceGrpc.newBlockingV2Stub(openChannel(getNodeAddress(), channelCredentials))
                    .getSegmentInfo(GetSegmentInfoRequest.newBuilder()
                            .setName("trucks/0")
                            .build());
            return Status.Code.OK;
        } catch (StatusException failure) {
            return failure.getStatus().getCode();
        }
    }

    private ManagedChannel openChannel(String address, ChannelCredentials channelCredentials) {
        channels.add(Grpc.newChannelBuilder(address, channelCredentials).build());
        return channels.getLast();
    }

    private static String getNodeAddress() {
        return cluster.processes().getNodeAddresses().getFirst();
    }

    private static ChannelCredentials createCertificateCredentials(String principal) throws IOException {
        return ClientCredentials.ofCertificate(credentials.getAuthorityFile(), credentials.issueIdentity(principal));
    }

    private static EpochstoreClient connectClient(ChannelCredentials channelCredentials) {
        return EpochstoreClient.connect(
                new ClientConfig(cluster.processes().getNodeAddresses()).setCredentials(channelCredentials));
    }

    private static void assertDenied(CompletableFuture<?>... results) {
        assertThat(results)
                .allSatisfy(result -> assertThatThrownBy(result::join)
                        .cause()
                        .isInstanceOfSatisfying(
                                RequestRefusedException.class,
                                refusal -> assertThat(refusal.getReason()).isEqualTo(ErrorReason.ACCESS_DENIED)));
    }
}
