package io.epochstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.client.ClientCredentials;
import io.epochstore.client.frame.NodeSocket;
import io.epochstore.client.frame.NodeSocketFactory;
import io.epochstore.protocol.frame.FrameDecoder;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.frame.FrameType;
import io.epochstore.protocol.v1.CallOpening;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.server.listener.FakeFrameSocket;
import io.epochstore.server.listener.FrameMethod;
import io.epochstore.server.listener.ListenerLimits;
import io.epochstore.server.security.Grant;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.TlsIdentity;
import io.epochstore.server.security.TokenDigest;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's sockets against a listener that serves appends only on frames, so that no fallback can hide a failure. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class FrameTransportTest {
    private static final String TOKEN = "secret";

    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final CompletableFuture<Boolean> readiness = new CompletableFuture<>();
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private X509Bundle authority;
    private Path authorityFile;

    @TempDir
    Path directory;

    @BeforeEach
    void createAuthority() throws Exception {
        authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        authorityFile = Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM());
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausedHandlerBlocksTheSenderAndThenReceivesEveryRequest(boolean usesTls) throws Exception {
        NodeSocket socket = usesTls
                ? connect(createSecurity(TestListener.HOST), ClientCredentials.ofToken(authorityFile, TOKEN))
                : connect(ListenerSecurity.NONE, InsecureChannelCredentials.create());
        assertThat(events.take()).isEqualTo("KEEPALIVE");

        var unwritten = new CountDownLatch(8);
        for (int index = 0; index < 8; index++) {
            int bodyBytes = (12 << 20) + index;
            socket.write(
                    allocator -> FrameFormat.allocateFrame(allocator, FrameType.MESSAGE, bodyBytes)
                            .writeZero(bodyBytes),
                    unwritten::countDown);
        }
        assertThat(takeRequest()).isEqualTo((usesTls ? "app" : "") + " sent " + (12 << 20));
        assertThat(events.take()).isEqualTo("KEEPALIVE");
        assertThat(unwritten.getCount()).isPositive();

        readiness.complete(true);
        for (int index = 1; index < 8; index++) {
            assertThat(takeRequest()).endsWith(" sent " + ((12 << 20) + index));
        }
    }

    @ParameterizedTest
    @CsvSource({"app, KEEPALIVE", "reader, PERMISSION_DENIED"})
    void certificateIdentifiesTheCaller(String principal, String expectedEvent) throws Exception {
        Path identityFile = createIdentity(principal, TestListener.HOST);
        connect(createSecurity(TestListener.HOST), ClientCredentials.ofCertificate(authorityFile, identityFile));

        assertThat(events.take()).isEqualTo(expectedEvent);
    }

    @Test
    void unknownTokenIsRefused() throws Exception {
        connect(createSecurity(TestListener.HOST), ClientCredentials.ofToken(authorityFile, "unknown"));

        assertThat(events.take()).isEqualTo("UNAUTHENTICATED");
    }

    @Test
    void clientRefusesTheCertificateOfAnotherHost() throws Exception {
        connect(createSecurity(InetAddress.ofLiteral("127.0.0.2")), ClientCredentials.ofToken(authorityFile, TOKEN));

        assertThat(events.take()).isEqualTo("socket closed");
    }

    private String takeRequest() throws InterruptedException {
        String event = events.take();
        return event.equals("KEEPALIVE") ? takeRequest() : event;
    }

    private Path createIdentity(String principal, InetAddress host) throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=" + principal)
                .addSanIpAddress(host)
                .buildIssuedBy(authority);
        return Files.writeString(
                directory.resolve(principal), identity.getPrivateKeyPEM() + identity.getCertificatePEM());
    }

    private ListenerSecurity createSecurity(InetAddress certifiedHost) throws Exception {
        return ListenerSecurity.create(
                TlsIdentity.load(createIdentity("node", certifiedHost), authorityFile),
                List.of(new TokenDigest("app", Hashing.sha256().hashString(TOKEN, UTF_8))),
                List.of(Grant.parse("app write a/"), Grant.parse("reader read a/")));
    }

    @CanIgnoreReturnValue
    private NodeSocket connect(ListenerSecurity security, ChannelCredentials credentials) {
        FrameMethod method = FakeFrameSocket.createMethod((call, body) -> {
            events.add(call.getAccess().principal() + " sent " + body.readableBytes());
            return readiness;
        });
        var listener = new TestListener(
                security, ListenerLimits.DEFAULT, new SegmentServiceGrpc.SegmentServiceImplBase() {}, method);
        var factory = new NodeSocketFactory(credentials);
        NodeSocket socket = factory.createSocket(listener.getAddress()).orElseThrow();
        Stream.<AutoCloseable>of(listener, factory, socket::close).forEach(resources::push);
        socket.connect(method.descriptor(), new EventRecorder(socket));
        return socket;
    }

    private final class EventRecorder implements NodeSocket.Listener {
        private final NodeSocket socket;
        private final FrameDecoder decoder =
                FakeFrameSocket.createOutputDecoder(type -> events.add(type.name()), code -> events.add(code.name()));

        EventRecorder(NodeSocket socket) {
            this.socket = socket;
        }

        @Override
        public void onConnect(@Nullable String authorization) {
            CallOpening.Builder opening = CallOpening.newBuilder()
                    .setMethodName(SegmentServiceGrpc.getAppendMethod().getFullMethodName());
            Optional.ofNullable(authorization).ifPresent(opening::setAuthorization);
            ByteBuf frame = FrameFormat.encodeFrame(ByteBufAllocator.DEFAULT, FrameType.OPEN, opening.build());
            socket.write(allocator -> FrameFormat.prependPreface(allocator, frame), () -> {});
        }

        @Override
        public void onInput(ByteBuf bytes) {
            while (bytes.isReadable()) {
                decoder.decodeFrame(bytes);
            }
        }

        @Override
        public void onClose(Throwable cause, boolean reached) {
            events.add("socket closed");
        }
    }
}
