package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.KafkaClients.createRecord;
import static io.epochstore.cli.kafka.KafkaClients.pollRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.epochstore.client.AttributeUpdate;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.ClientCredentials;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentSelector;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.kafka.wire.SupportedApi;
import io.epochstore.localcluster.ClusterCredentials;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.StoreSpec;
import io.epochstore.server.security.TlsIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka clients on nodes that require TLS and authentication. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaSecurityTest {
    private static final int MAX_CONNECTIONS = 64;
    private static final String TOKEN = UUID.randomUUID().toString();

    private static ClusterCredentials credentials;
    private static LocalCluster cluster;
    private static KafkaClients operator;
    private static TopicPartition granted;
    private static TopicPartition secret;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        credentials = new ClusterCredentials(directory, 2);
        Files.writeString(credentials.getNodeConfigFile(), """
                max-connections: %d
                token-digest: [reader %s]
                grant: [admin admin, gateway write, operator admin kafka/, auditor admin kafka/, writer write kafka/trucks, reader read kafka/trucks, reader read kafka/@reports-]
                """.formatted(
                        MAX_CONNECTIONS, Hashing.sha256().hashString(TOKEN, UTF_8)));
        cluster = LocalCluster.start(ClusterSpec.of(directory, new StoreSpec.Emulated("none", false), 2, 4)
                .withCredentials(Optional.of(credentials)));
        operator = createCertificateClients("operator");
        granted = operator.createTopic("trucks", 1, Map.of()).getFirst();
        secret = operator.createTopic("secret", 1, Map.of()).getFirst();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void grantsDecideEachTopic() throws Exception {
        KafkaClients writer = createCertificateClients("writer");
        KafkaClients reader = createTokenClients("reader", TOKEN);
        try (var producer = writer.createProducer(Map.of());
                var consumer = reader.createConsumer(List.of(granted), Map.of());
                Admin admin = writer.createAdmin()) {
            producer.send(createRecord(granted, "value")).get();
            assertThat(pollRecords(consumer, 1).getFirst().value()).isEqualTo("value");

            assertDenial(producer.send(createRecord(secret, "value")));
            assertThatThrownBy(() -> consumer.endOffsets(List.of(secret)))
                    .isInstanceOf(TopicAuthorizationException.class);
            assertThat(admin.listTopics().names().get()).containsExactly(granted.topic());
            assertDenial(admin.deleteTopics(List.of(granted.topic())).all());
            assertDenial(admin.createTopics(List.of(new NewTopic("other", 1, (short) 1)))
                    .all());
        }
        try (var consumer = writer.createConsumer(List.of(granted), Map.of());
                var producer = reader.createProducer(Map.of("enable.idempotence", false))) {
            consumer.seek(granted, 0);
            assertThatThrownBy(() -> pollRecords(consumer, 1)).isInstanceOf(TopicAuthorizationException.class);
            assertDenial(producer.send(createRecord(granted, "value")));
        }
        assertThat(reader.runKcat(
                        List.of(),
                        "-C",
                        "-e",
                        "-t",
                        granted.topic(),
                        "-X",
                        "security.protocol=SASL_SSL",
                        "-X",
                        "sasl.mechanism=PLAIN",
                        "-X",
                        "sasl.username=reader",
                        "-X",
                        "sasl.password=" + TOKEN,
                        "-X",
                        "ssl.ca.location=" + credentials.getAuthorityFile()))
                .containsExactly("value");
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void grantsDecideEachGroup(String protocol) throws Exception {
        String ownGroup = "reports-" + protocol;
        String otherGroup = "billing-" + protocol;
        operator.commitOffset(otherGroup, granted, 5);
        operator.commitOffset(ownGroup, secret, 6);
        KafkaClients reader = createTokenClients("reader", TOKEN);
        try (var member = reader.createMember(ownGroup, protocol, Map.of());
                var intruder = reader.createMember(otherGroup, protocol, Map.of())) {
            if (protocol.equals("classic")) {
                member.subscribe(Pattern.compile(".*"));
            } else {
                member.subscribe(new SubscriptionPattern(".*"));
            }
            while (member.assignment().isEmpty()) {
                member.poll(Duration.ofMillis(50));
            }
            assertThat(member.assignment()).containsExactly(granted);
            member.commitSync(Map.of(granted, new OffsetAndMetadata(0)));
            assertThatThrownBy(() -> member.commitSync(Map.of(secret, new OffsetAndMetadata(0))))
                    .isInstanceOf(TopicAuthorizationException.class);

            intruder.subscribe(List.of(granted.topic()));
            assertThatThrownBy(() -> pollRecords(intruder, 1)).isInstanceOf(GroupAuthorizationException.class);
        }
        assertThat(reader.readCommittedOffsets(ownGroup)).isEqualTo(Map.of(granted, 0L));
        try (Admin admin = reader.createAdmin()) {
            assertThat(admin.listGroups().all().get())
                    .extracting(GroupListing::groupId)
                    .contains(ownGroup)
                    .doesNotContain(otherGroup);
            for (Future<?> result : List.of(
                    admin.deleteConsumerGroups(List.of(ownGroup)).all(),
                    admin.deleteConsumerGroupOffsets(ownGroup, Set.of(granted)).all(),
                    admin.describeConsumerGroups(List.of(otherGroup)).all())) {
                assertThatThrownBy(result::get).cause().isInstanceOf(GroupAuthorizationException.class);
            }
        }
        // A client that skips FindCoordinator must be refused too.
        SSLContext tls = createTlsContext("reader");
        for (String address : cluster.getNodeAddresses()) {
            try (var connection = RawKafkaConnection.connect(address, tls.getSocketFactory())) {
                assertThat(connection.commitOffset(otherGroup, granted, 0))
                        .isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
            }
        }
        assertThat(operator.readCommittedOffsets(otherGroup)).isEqualTo(Map.of(granted, 5L));
        assertThat(operator.readCommittedOffsets(ownGroup)).isEqualTo(Map.of(granted, 0L, secret, 6L));
    }

    @Test
    void heldTopicStaysUsableAndChangesAreAudited() throws Exception {
        List<TopicPartition> partitions = operator.createTopic("held", 8, Map.of());
        String topic = partitions.getFirst().topic();
        var config = new ClientConfig(cluster.getNodeAddresses())
                .setCredentials(ClientCredentials.ofCertificate(
                        credentials.getAuthorityFile(), credentials.issueIdentity("admin")));
        try (EpochstoreClient client = EpochstoreClient.connect(config);
                Admin admin = operator.createAdmin()) {
            List<SegmentSelector> selectors = List.of(SegmentSelector.ofName(client.listSegments("kafka/" + topic + "/")
                    .findFirst()
                    .orElseThrow()
                    .name()));
            client.getRules().setHold("case", selectors, "reason").join();
            assertThatThrownBy(admin.deleteTopics(List.of(topic)).all()::get)
                    .hasCauseInstanceOf(PolicyViolationException.class);
            operator.produceRecords(partitions, 1);
            client.getRules().releaseHold("case", selectors).join();
            long catalogId =
                    client.getSegmentInfo(KafkaSegments.CATALOG_NAME).join().segmentId();
            for (long segmentId :
                    List.of(catalogId, client.createSegment("unaudited").join().segmentId())) {
                client.updateAttributes(segmentId, new AttributeUpdate().put(9, 0, ByteString.copyFromUtf8("value")))
                        .join();
            }

            operator.commitOffset("audited", partitions.getFirst(), 1);
            try (var consumer = operator.createMember("manual", "classic", Map.of())) {
                for (long offset : List.of(3, 5, 5, 4)) {
                    consumer.commitSync(Map.of(partitions.getFirst(), new OffsetAndMetadata(offset)));
                }
            }
            admin.deleteConsumerGroupOffsets("audited", Set.of(partitions.getFirst()))
                    .all()
                    .get();
            admin.deleteConsumerGroups(List.of("audited")).all().get();
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(9)))
                    .all()
                    .get();
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, topic),
                            List.of(new AlterConfigOp(
                                    new ConfigEntry("retention.ms", "1234"), AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
            admin.deleteTopics(List.of(topic)).all().get();
            operator.produceRecords(List.of(new TopicPartition("automatic", 0)), 1);
        }

        String log = readLogs();
        for (String line : List.of(
                "CreateTopics request=.*" + topic,
                "Metadata request=.*automatic",
                "CreatePartitions request=.*count=9",
                "IncrementalAlterConfigs request=.*retention.ms.*1234",
                "DeleteTopics request=.*" + topic,
                "DeleteTopics result=FAILED .*legal hold",
                "DeleteTopics result=OK",
                "OffsetCommit request=.*audited " + topic + ":0=1",
                "OffsetCommit request=.*manual " + topic + ":0=3",
                "OffsetCommit request=.*manual " + topic + ":0=4",
                "OffsetCommit result=OK",
                "OffsetDelete request=.*audited",
                "DeleteGroups request=.*audited")) {
            assertThat(log).containsPattern("AuditLog .*principal=\"operator\" .*method=Kafka/" + line);
        }
        assertThat(log)
                .containsPattern(
                        "principal=\"admin\" .*method=UpdateAttributes result=OK name=\"" + KafkaSegments.CATALOG_NAME)
                .containsOnlyOnce("method=UpdateAttributes request=");
        assertThat(log).containsOnlyOnce("manual " + topic + ":0=5");
    }

    @Test
    void everyApiFollowsItsRule() throws Exception {
        List<TopicPartition> partitions = List.of(new TopicPartition(KafkaApiRule.TOPIC, 0));
        operator.produceRecords(partitions, 1);
        var config = new ClientConfig(cluster.getNodeAddresses())
                .setCredentials(ClientCredentials.ofCertificate(
                        credentials.getAuthorityFile(), credentials.issueIdentity("admin")));
        SocketFactory strangerSockets = createTlsContext("writer").getSocketFactory();
        SocketFactory auditorSockets = createTlsContext("auditor").getSocketFactory();
        try (EpochstoreClient client = EpochstoreClient.connect(config)) {
            String prefix = "kafka/" + KafkaApiRule.TOPIC + "/";
            long segmentId =
                    client.listSegments(prefix).findFirst().orElseThrow().segmentId();
            client.getRules()
                    .setHold("rules", List.of(SegmentSelector.ofPrefix(prefix)), "")
                    .join();
            operator.commitOffset(KafkaApiRule.GROUP, partitions.getFirst(), 1);
            for (SupportedApi api : SupportedApi.values()) {
                KafkaApiRule rule = KafkaApiRule.forApi(api);
                if (rule.access() == KafkaApiRule.Access.HANDSHAKE) {
                    continue;
                }
                assertThat(rule.request().apiKey()).isEqualTo(api.getId());
                assertThat(callAllNodes(strangerSockets, rule.request()))
                        .as("%s", api)
                        .allSatisfy(response -> {
                            if (rule.access() == KafkaApiRule.Access.OMITTED) {
                                assertThat(response).doesNotContain(KafkaApiRule.TOPIC, KafkaApiRule.GROUP);
                            } else {
                                Errors error = rule.access() == KafkaApiRule.Access.TOPIC_DENIED
                                        ? Errors.TOPIC_AUTHORIZATION_FAILED
                                        : Errors.GROUP_AUTHORIZATION_FAILED;
                                assertThat(response).contains("errorCode=" + error.code());
                            }
                        });

                var _ = callAllNodes(auditorSockets, rule.request());

                assertThat(Pattern.compile("principal=\"auditor\" .*method=Kafka/" + api.getName() + " request=")
                                .matcher(readLogs())
                                .find())
                        .as("%s is audited", api)
                        .isEqualTo(rule.isAudited());
                assertThat(client.getSegmentInfo(segmentId).join().startOffset())
                        .isZero();
            }
        }
    }

    private static List<String> callAllNodes(SocketFactory sockets, ApiMessage request) throws IOException {
        List<String> responses = new ArrayList<>();
        for (String address : cluster.getNodeAddresses()) {
            try (var connection = RawKafkaConnection.connect(address, sockets)) {
                responses.add(connection.callApi(request).toString());
            }
        }
        return responses;
    }

    private static String readLogs() throws IOException {
        var log = new StringBuilder();
        try (Stream<Path> files = Files.list(cluster.getLogDirectory())) {
            for (Path file : files.toList()) {
                log.append(Files.readString(file));
            }
        }
        return log.toString();
    }

    /** A node would act on a changed entry with its own rights, for example by deleting the topic. */
    @Test
    void writeRoleCannotChangeTheCatalog() throws Exception {
        var config = new ClientConfig(cluster.getNodeAddresses())
                .setCredentials(ClientCredentials.ofCertificate(
                        credentials.getAuthorityFile(), credentials.issueIdentity("gateway")));
        try (EpochstoreClient gateway = EpochstoreClient.connect(config)) {
            long catalogId =
                    gateway.getSegmentInfo("kafka-internal/topics").join().segmentId();
            var update = new AttributeUpdate().deleteRange(1, Long.MIN_VALUE, Long.MAX_VALUE);

            for (Future<?> result : List.of(
                    gateway.updateAttributes(catalogId, update),
                    gateway.openWriter(catalogId),
                    gateway.sealSegment(catalogId),
                    gateway.createSegment("kafka-internal/other"))) {
                assertThatThrownBy(result::get).hasMessageContaining("no grant");
            }
            gateway.updateAttributes(gateway.createSegment("kafka-other").join().segmentId(), update)
                    .join();
        }
    }

    @Test
    void wrongTokenOrUserNameIsRefused() {
        for (KafkaClients clients :
                List.of(createTokenClients("reader", "wrong"), createTokenClients("operator", TOKEN))) {
            try (Admin admin = clients.createAdmin()) {
                assertThatThrownBy(admin.listTopics().names()::get)
                        .cause()
                        .isInstanceOf(SaslAuthenticationException.class);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestWithoutCredentialsEndsItsConnection(boolean usesTls) throws Exception {
        HostAndPort address = HostAndPort.fromString(cluster.getNodeAddresses().getFirst());
        SocketFactory sockets = usesTls ? createAnonymousSockets() : SocketFactory.getDefault();
        try (var connection = new RawKafkaConnection(sockets.createSocket(address.getHost(), address.getPort()))) {
            connection.sendProduce(secret, RawKafkaConnection.createBatch(1, 0, 0, "value"));
            assertThat(connection.isClosedByPeer()).isTrue();
        }
        try (var consumer = operator.createConsumer(List.of(secret), Map.of())) {
            assertThat(consumer.endOffsets(List.of(secret))).containsValue(0L);
        }
    }

    @Test
    void mutatedSaslMessageNeverAuthenticates() throws Exception {
        SocketFactory sockets = createAnonymousSockets();
        byte[] valid = ("\0reader\0" + TOKEN).getBytes(UTF_8);
        var random = new Random(1);
        for (int round = 0; round < 60; round++) {
            byte[] message = Arrays.copyOf(valid, round % 3 == 1 ? random.nextInt(1, 2 * valid.length) : valid.length);
            if (round % 3 == 2) {
                message[random.nextInt(message.length)] = (byte) (random.nextBoolean() ? 0 : random.nextInt());
            }
            try (var connection =
                    RawKafkaConnection.connect(cluster.getNodeAddresses().getFirst(), sockets)) {
                boolean isValid = Arrays.equals(message, valid);
                assertThat(connection.authenticate(message))
                        .as("result in round %d", round)
                        .isEqualTo(isValid ? Errors.NONE : Errors.SASL_AUTHENTICATION_FAILED);
                assertThat(isValid || connection.isClosedByPeer()).isTrue();
            }
        }
    }

    @Test
    void connectionsBeyondTheLimitAreClosedAndAuthenticatedOnesStay() throws Exception {
        SocketFactory sockets = createAnonymousSockets();
        List<RawKafkaConnection> connections = new ArrayList<>();
        try {
            assertThatThrownBy(() -> {
                        while (connections.size() <= MAX_CONNECTIONS) {
                            connections.add(RawKafkaConnection.connect(
                                    cluster.getNodeAddresses().getFirst(), sockets));
                            assertThat(connections.getLast().authenticate(("\0reader\0" + TOKEN).getBytes(UTF_8)))
                                    .isEqualTo(Errors.NONE);
                        }
                    })
                    .isInstanceOf(IOException.class);

            assertThat(connections).hasSizeGreaterThan(MAX_CONNECTIONS / 2);
            assertThat(connections.getFirst().commitOffset("denied", granted, 0))
                    .isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED);
        } finally {
            for (RawKafkaConnection connection : connections) {
                connection.close();
            }
        }
        // This client retries until the node has noticed the closed connections.
        operator.createTopic("afterwards", 4, Map.of());
    }

    private static SocketFactory createAnonymousSockets() throws Exception {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(
                null,
                TlsIdentity.load(credentials.issueIdentity("unused"), credentials.getAuthorityFile())
                        .getAuthorities()
                        .getTrustManagers(),
                null);
        return tls.getSocketFactory();
    }

    private static SSLContext createTlsContext(String principal) throws Exception {
        Path identity = credentials.issueIdentity(principal);
        var factory = new DefaultSslEngineFactory();
        Map<String, Object> settings = new HashMap<>(new ConfigDef()
                .withClientSslSupport()
                .parse(Map.of(
                        "ssl.keystore.type",
                        "PEM",
                        "ssl.keystore.location",
                        identity.toString(),
                        "ssl.truststore.type",
                        "PEM",
                        "ssl.truststore.location",
                        credentials.getAuthorityFile().toString())));
        factory.configure(settings);
        return factory.sslContext();
    }

    private static KafkaClients createCertificateClients(String principal) throws IOException {
        return createClients(Map.of(
                "security.protocol", "SSL",
                "ssl.keystore.type", "PEM",
                "ssl.keystore.location", credentials.issueIdentity(principal).toString()));
    }

    private static KafkaClients createTokenClients(String principal, String token) {
        return createClients(Map.of(
                "security.protocol",
                "SASL_SSL",
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                "org.apache.kafka.common.security.plain.PlainLoginModule required username='%s' password='%s';"
                        .formatted(principal, token)));
    }

    private static KafkaClients createClients(Map<String, Object> authentication) {
        Map<String, Object> settings = new HashMap<>(authentication);
        settings.put("ssl.truststore.type", "PEM");
        settings.put("ssl.truststore.location", credentials.getAuthorityFile().toString());
        return new KafkaClients(String.join(",", cluster.getNodeAddresses()), settings);
    }

    private static void assertDenial(Future<?> result) {
        assertThatThrownBy(result::get).cause().isInstanceOf(TopicAuthorizationException.class);
    }
}
