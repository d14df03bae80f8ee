package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.DeleteSegmentRequest;
import io.epochstore.protocol.v1.ListSegmentsRequest;
import io.epochstore.protocol.v1.ListSegmentsResponse;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.SealSegmentRequest;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.server.listener.AccessInterceptor;
import io.epochstore.server.listener.ListenerLimits;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.forward.CallForwarder;
import io.epochstore.server.security.Delegation;
import io.epochstore.server.security.Grant;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.TlsIdentity;
import io.epochstore.server.security.TokenDigest;
import io.epochstore.server.security.ZooKeeperSecurity;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusException;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two TLS listeners with different grants. Only the relay knows the client's token. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForwardingAuthorizationTest {
    private static final String TOKEN = "secret";
    private static final String BEARER = "Bearer " + TOKEN;
    private static final TokenDigest TOKEN_DIGEST =
            new TokenDigest("app", Hashing.sha256().hashString(TOKEN, UTF_8));

    private volatile Assignment assignment = Assignment.getDefaultInstance();
    private TlsIdentity identity;
    private TestListener owner;
    private TestListener relay;
    private ManagedChannel channel;

    @BeforeEach
    void startListeners(@TempDir Path directory) throws Exception {
        X509Bundle authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        X509Bundle node = new CertificateBuilder()
                .subject("CN=node")
                .addSanIpAddress(TestListener.HOST)
                .buildIssuedBy(authority);
        identity = TlsIdentity.load(
                Files.writeString(directory.resolve("node.pem"), node.getPrivateKeyPEM() + node.getCertificatePEM()),
                Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM()));
        owner = startListener(
                "owner", List.of(), "app read a/", "app read b/1/", "app read c/", "app admin d/", "node admin");
        relay = startListener(
                "relay", List.of(TOKEN_DIGEST), "app read a/ü,1", "app read b/", "app read e/", "app write e/");
        connectToRelay();
    }

    private void connectToRelay() {
        Assignment.Builder members = Assignment.newBuilder();
        for (String nodeId : List.of("owner", "departed")) {
            members.addMembersBuilder().getMemberBuilder().setNodeId(nodeId).setPeerAddress(owner.getAddress());
        }
        assignment = members.build();
        channel = openChannel(relay.getAddress(), TlsChannelCredentials.newBuilder());
    }

    @AfterEach
    void stopListeners() {
        channel.shutdownNow();
        relay.close();
        owner.close();
    }

    @Test
    void credentialSummaryShowsMissingTokenOrGrant() {
        List<TokenDigest> tokens =
                List.of(new TokenDigest("app", Hashing.sha256().hashString(TOKEN, UTF_8)));
        List<Grant> grants = List.of(Grant.parse("app read a/"), Grant.parse("app write a/"));

        assertThat(ListenerSecurity.create(identity, tokens, grants).summarizeCredentials())
                .isEqualTo(ListenerSecurity.create(identity, tokens, grants.reversed())
                        .summarizeCredentials())
                .isNotEqualTo(
                        ListenerSecurity.create(identity, List.of(), grants).summarizeCredentials())
                .isNotEqualTo(ListenerSecurity.create(identity, tokens, grants.subList(0, 1))
                        .summarizeCredentials());
    }

    @Test
    void ownerAppliesTheIntersectionOfBothScopes() throws Exception {
        assertThat(fetchScope(BEARER, "owner")).containsExactlyInAnyOrder("a/ü,1", "b/1/");
    }

    @ParameterizedTest
    @ValueSource(ints = {499, 500, 501})
    void scopeThatExceedsTheHeaderLimitIsForwardedIfBothNodesGrantIt(int ownerGrantCount) throws Exception {
        List<String> grants = IntStream.rangeClosed(0, 500)
                .mapToObj(index -> "app read trucks/region-eu-west/depot-" + index + "/")
                .toList();
        stopListeners();
        owner = startListener(
                "owner",
                List.of(),
                grants.subList(0, ownerGrantCount).reversed().toArray(String[]::new));
        relay = startListener(
                "relay", List.of(TOKEN_DIGEST), grants.subList(0, 500).toArray(String[]::new));
        connectToRelay();

        if (ownerGrantCount == 500) {
            assertThat(fetchScope(BEARER, "owner")).hasSize(500);
        } else {
            assertThatThrownBy(() -> fetchScope(BEARER, "owner")).hasMessageStartingWith("PERMISSION_DENIED");
        }
    }

    @Test
    void eitherNodeCanDenyACall() {
        var segments = createStub(BEARER, "owner");

        assertThatThrownBy(() -> segments.deleteSegment(DeleteSegmentRequest.getDefaultInstance()))
                .hasMessageStartingWith("PERMISSION_DENIED");
        assertThatThrownBy(() -> segments.sealSegment(SealSegmentRequest.getDefaultInstance()))
                .hasMessageStartingWith("PERMISSION_DENIED");
        assertThat(relay.getAccessRefusalCount("PERMISSION_DENIED")).isOne();
        assertThat(owner.getAccessRefusalCount("PERMISSION_DENIED")).isOne();
    }

    @Test
    void refusesAnUnknownTokenAndADelegationFromAClient() {
        assertThatThrownBy(() -> fetchScope("Bearer unknown", "owner")).hasMessageStartingWith("UNAUTHENTICATED");
        assertThatThrownBy(() -> fetchScope(Delegation.formatHeader("app", NameScope.ALL), "relay"))
                .hasMessageStartingWith("UNAUTHENTICATED");
        assertThat(relay.getAccessRefusalCount("UNAUTHENTICATED")).isEqualTo(2);
    }

    @Test
    void forwardsOneHopAndOnlyToMembers() {
        assertThatThrownBy(() -> fetchScope(BEARER, owner.getAddress()))
                .hasMessageStartingWith("UNAVAILABLE: epochstore-forward-to names no member");
        assertThatThrownBy(() -> fetchScope(BEARER, "departed"))
                .hasMessage("UNAVAILABLE: a call that was forwarded to node departed reached node owner");
    }

    @Test
    void forwardsToTheLiveProcessAndNotToItsWaitingDuplicate() throws Exception {
        Assignment.Builder members = assignment.toBuilder();
        members.getMembersBuilder(0).setLive(true);
        members.addMembersBuilder().getMemberBuilder().setNodeId("owner").setPeerAddress(relay.getAddress());
        assignment = members.build();

        assertThat(fetchScope(BEARER, "owner")).contains("b/1/");
    }

    @Test
    void unreadResponsesAreChargedUntilTheCancellationReachesTheOwner() throws Exception {
        // A blocking stub starts a call at once only on a connected channel.
        assertThat(fetchScope(BEARER, "owner")).isNotEmpty();
        var call = createStub(BEARER, "owner").read(ReadRequest.getDefaultInstance());

        waitUntil(
                "flow control stops both nodes",
                () -> relay.getChargedBytes("responses") > 1 << 20 && owner.getChargedBytes("responses") > 0);
        assertThat(relay.getChargedBytes("responses")).isLessThan(2 << 20);
        call.cancel("end of test", null);
        waitUntil("the owner's call has ended", () -> owner.getChargedBytes("calls") == 0);
    }

    @Test
    void tlsNodeRefusesAPeerHostThatNoRelayCouldVerify() {
        var address = new InetSocketAddress(TestListener.HOST, 0);

        assertThatThrownBy(() -> new NodeConfig(
                        "node",
                        "",
                        "unused",
                        address,
                        address,
                        HostAndPort.fromParts("node_1", 7400),
                        null,
                        ListenerSecurity.create(identity, List.of(), List.of()),
                        ZooKeeperSecurity.NONE,
                        ListenerLimits.DEFAULT,
                        ContainerConfig.DEFAULT))
                .hasMessageStartingWith("TLS cannot verify the host node_1");
    }

    private List<String> fetchScope(String authorization, String targetId) throws StatusException {
        return createStub(authorization, targetId)
                .listSegments(ListSegmentsRequest.getDefaultInstance())
                .getSegmentsList()
                .stream()
                .map(SegmentDescription::getName)
                .toList();
    }

    private SegmentServiceGrpc.SegmentServiceBlockingV2Stub createStub(String authorization, String targetId) {
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), authorization);
        headers.put(Routing.FORWARD_TO_HEADER, targetId);
        return SegmentServiceGrpc.newBlockingV2Stub(channel)
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    private TestListener startListener(String nodeId, List<TokenDigest> tokens, String... grants) {
        var forwarder = new CallForwarder(
                TestListener.CLUSTER_ID,
                nodeId,
                () -> assignment,
                address -> openChannel(
                        address,
                        TlsChannelCredentials.newBuilder()
                                .keyManager(identity.getKeys().getKeyManagers())));
        return new TestListener(
                ListenerSecurity.create(
                        identity, tokens, Stream.of(grants).map(Grant::parse).toList()),
                ListenerLimits.DEFAULT,
                forwarder.enableForwarding(new MockService()));
    }

    private ManagedChannel openChannel(String address, TlsChannelCredentials.Builder credentials) {
        return NettyChannelBuilder.forTarget(
                        address,
                        credentials
                                .trustManager(identity.getAuthorities().getTrustManagers())
                                .build())
                .build();
    }

    /** Lists the prefixes of the caller's scope, and serves an unbounded read. */
    private static final class MockService extends SegmentServiceGrpc.SegmentServiceImplBase {
        @Override
        public void listSegments(ListSegmentsRequest request, StreamObserver<ListSegmentsResponse> responses) {
            ListSegmentsResponse.Builder page = ListSegmentsResponse.newBuilder();
            AccessInterceptor.getCallAccess()
                    .scope()
                    .prefixes()
                    .forEach(prefix -> page.addSegmentsBuilder().setName(prefix));
            Calls.completeCall(responses, page.build());
        }

        @Override
        public void read(ReadRequest request, StreamObserver<ReadResponse> observer) {
            var responses = (ServerCallStreamObserver<ReadResponse>) observer;
            responses.setOnReadyHandler(() -> {
                while (responses.isReady()) {
                    responses.onNext(ReadResponse.newBuilder()
                            .setData(ByteString.copyFrom(new byte[100_000]))
                            .build());
                }
            });
        }
    }
}
