package io.epochstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentSelector;
import io.epochstore.client.SegmentWriter;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.PinServiceGrpc;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.server.listener.MethodRule;
import io.epochstore.server.security.Permission;
import io.grpc.CallOptions;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Enumerates the gRPC methods, so that a new one fails until it has a rule for grants, receipts, holds and auditing. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MethodRuleTest {
    /** These have their receipts in their messages, or return nothing of a container. */
    private static final Set<String> METHODS_WITHOUT_RECEIPT_HEADER =
            Set.of("Append", "Subscribe", "SubscribePrefix", "SubscribePrefixes", "Ping");

    private static final Set<String> MUTATIONS_REFUSED_BY_HOLD =
            Set.of("TruncateSegment", "DeleteSegment", "DiscardSegment");

    private static final Set<String> MUTATIONS_WITHOUT_REMOVAL = Set.of(
            "Append",
            "BeginImport",
            "ChangeRules",
            "CreatePin",
            "CreateSegment",
            "ImportMetadata",
            "OpenWriter",
            "ReleasePin",
            "RemoveWriter",
            "RenewGracePeriods",
            "RenewPin",
            "RunMaintenance",
            "ScrubContainer",
            "SealSegment",
            "SetRetention",
            "UpdateAttributes");

    private static final ByteArrayOutputStream LOG = new ByteArrayOutputStream();
    private static final PrintStream STANDARD_ERROR = System.err;

    private static TestCluster cluster;
    private static EpochstoreClient client;
    private static ManagedChannel channel;

    private record Reply(ErrorReason reason, List<Receipt> receipts) {}

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1);
        client = cluster.getClient();
        channel = NettyChannelBuilder.forTarget(cluster.getNode("node-0").getAddress())
                .usePlaintext()
                .build();
        System.setErr(new PrintStream(LOG, true, UTF_8));
    }

    @AfterAll
    static void stopCluster() {
        System.setErr(STANDARD_ERROR);
        channel.shutdownNow();
        cluster.close();
    }

    @ParameterizedTest
    @MethodSource("listMethods")
    void everyMethodHasRules(MethodDescriptor<?, ?> method) {
        MethodRule rule = MethodRule.forMethod(method);
        String name = method.getBareMethodName();

        if (rule.isMutation()) {
            assertThat(rule.permissions()).isSubsetOf(Permission.WRITE, Permission.ADMINISTER);
            assertThat(rule.audit() != MethodRule.Audit.NONE)
                    .isEqualTo((rule.permissions().contains(Permission.ADMINISTER) && !"RenewPin".equals(name))
                            || "SealSegment".equals(name));
        }
        assertThat(MUTATIONS_REFUSED_BY_HOLD.contains(name) || MUTATIONS_WITHOUT_REMOVAL.contains(name))
                .as("has a rule for holds")
                .isEqualTo(rule.isMutation() && Routing.isServedByOwner(method));
    }

    @ParameterizedTest
    @MethodSource("listContainerMethods")
    void receiptsAreVerifiedAndIssued(MethodDescriptor<Message, Message> method) {
        SegmentInfo segment = createHeldSegment();
        Receipt issued = callMethod(SegmentServiceGrpc.getGetSegmentInfoMethod(), segment, List.of())
                .receipts()
                .getFirst();
        Receipt lost = Receipts.createReceipt(0, issued.getEpoch(), issued.getClaimId(), Long.MAX_VALUE);

        assertThat(callMethod(method, segment, List.of(lost)).reason()).isEqualTo(ErrorReason.COMMIT_LOST);
        assertThat(client.getSegmentInfo(segment.name()).join()).isEqualTo(segment);
        assertThat(callMethod(method, segment, List.of(issued)).receipts()).hasSize(1);
    }

    @ParameterizedTest
    @MethodSource("listContainerMethods")
    void heldBytesStayAndCallIsAudited(MethodDescriptor<Message, Message> method) {
        SegmentInfo segment = createHeldSegment();
        LOG.reset();

        Reply reply = callMethod(method, segment, List.of());

        String name = method.getBareMethodName();
        assertThat(reply.reason() == ErrorReason.SEGMENT_HELD).isEqualTo(MUTATIONS_REFUSED_BY_HOLD.contains(name));
        assertThat(client.read(segment.segmentId(), 0, 10).join().toStringUtf8())
                .isEqualTo("text");
        MethodRule.Audit audit = MethodRule.forMethod(method).audit();
        String log = LOG.toString(UTF_8);
        assertThat(Stream.of(" request=", " result=").map(field -> log.contains("method=" + name + field)))
                .containsOnly(audit != MethodRule.Audit.NONE);
        if (audit == MethodRule.Audit.WITHOUT_USER_DATA) {
            assertThat(log).contains("segment_id: " + segment.segmentId()).doesNotContain(segment.name());
        }
    }

    @Test
    void auditLogStatesAllOfALongRequest() {
        List<SegmentSelector> selectors = IntStream.range(1000, 1200)
                .mapToObj(index -> SegmentSelector.ofPrefix("vehicle-" + index))
                .toList();
        LOG.reset();

        client.getRules().releaseHold("case", selectors).join();

        String requests = LOG.toString(UTF_8).replaceAll("}\\R.* request_continued=\\{", "");
        assertThat(requests)
                .contains(selectors.stream().map(SegmentSelector::name).toList());
    }

    static Stream<Named<MethodDescriptor<?, ?>>> listMethods() {
        return Stream.of(
                        SegmentServiceGrpc.getServiceDescriptor(),
                        ProtectionServiceGrpc.getServiceDescriptor(),
                        PinServiceGrpc.getServiceDescriptor(),
                        AdminServiceGrpc.getServiceDescriptor(),
                        RoutingServiceGrpc.getServiceDescriptor(),
                        PeerServiceGrpc.getServiceDescriptor())
                .flatMap(service -> service.getMethods().stream())
                .map(method -> Named.of(method.getFullMethodName(), method));
    }

    static Stream<Named<MethodDescriptor<?, ?>>> listContainerMethods() {
        return listMethods()
                .filter(method -> Routing.isServedByOwner(method.getPayload())
                        && !METHODS_WITHOUT_RECEIPT_HEADER.contains(
                                method.getPayload().getBareMethodName()));
    }

    private static SegmentInfo createHeldSegment() {
        long segmentId = cluster.createSegment(0);
        try (SegmentWriter writer = client.openWriter(segmentId).join()) {
            writer.append("text".getBytes(UTF_8)).join();
        }
        SegmentInfo segment = client.getSegmentInfo(segmentId).join();
        client.getRules()
                .setHold("case", List.of(SegmentSelector.ofName(segment.name())), "")
                .join();
        return segment;
    }

    /** Calls {@code method} with a request for {@code segment}, or for its container 0. */
    private static <Q extends Message, R extends Message> Reply callMethod(
            MethodDescriptor<Q, R> method, SegmentInfo segment, List<Receipt> receipts) {
        var headers = new Metadata();
        Receipts.writeHeader(headers, receipts);
        var responseHeaders = new AtomicReference<Metadata>();
        Message.Builder request = method.parseRequest(InputStream.nullInputStream()).toBuilder();
        fillRequest(request, segment);
        R response = ClientCalls.blockingServerStreamingCall(
                        ClientInterceptors.intercept(
                                channel,
                                MetadataUtils.newAttachHeadersInterceptor(headers),
                                MetadataUtils.newCaptureMetadataInterceptor(responseHeaders, new AtomicReference<>())),
                        method,
                        CallOptions.DEFAULT,
                        method.parseRequest(request.build().toByteString().newInput()))
                .next();
        return new Reply(findReason(response), Receipts.readHeader(requireNonNull(responseHeaders.get())));
    }

    private static void fillRequest(Message.Builder request, SegmentInfo segment) {
        Map<String, Object> values =
                Map.of("name", segment.name(), "segment_id", segment.segmentId(), "offset", 1L, "start_offset", 1L);
        for (FieldDescriptor field : request.getDescriptorForType().getFields()) {
            if (values.containsKey(field.getName())) {
                request.setField(field, values.get(field.getName()));
            } else if (field.getName().equals("writers")) {
                Message.Builder item = request.newBuilderForField(field);
                fillRequest(item, segment);
                request.addRepeatedField(field, item.build());
            } else if (field.getName().equals("retention")) {
                request.setField(field, request.newBuilderForField(field).build());
            }
        }
    }

    private static ErrorReason findReason(Object value) {
        Stream<?> children = switch (value) {
            case Message message -> message.getAllFields().values().stream();
            case List<?> items -> items.stream();
            default -> Stream.empty();
        };
        return value instanceof ErrorDetail error
                ? error.getReason()
                : children.map(MethodRuleTest::findReason)
                        .filter(reason -> reason.getNumber() != 0)
                        .findFirst()
                        .orElse(ErrorDetail.getDefaultInstance().getReason());
    }
}
