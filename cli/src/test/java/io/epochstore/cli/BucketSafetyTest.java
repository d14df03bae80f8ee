package io.epochstore.cli;

import static io.epochstore.cli.RepairEndToEndTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.cli.config.BucketOptions;
import io.epochstore.cli.config.BucketSafetyMonitor;
import io.epochstore.cli.config.BucketSafetyOption;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Origin;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.emulator.Emulator;
import io.epochstore.emulator.EmulatorOptions;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Every bucket gets the safety checks, however it was introduced. */
@Timeout(120)
class BucketSafetyTest {
    private final Environment environment = SystemEnvironment.create();

    @AutoClose
    private final Emulator emulator = Emulator.start(EmulatorOptions.inMemory().withBuckets(List.of("data")));

    @AutoClose
    private final S3Stores stores = openStores(formatUri("format"));

    BucketSafetyTest() throws IOException {
        runCommand(0, "format", "--containers=1", "--store", formatUri("format"));
    }

    @Test
    void relocateRefusesAnUnsafeBucket() {
        runCommand(0, "bucket", "add", formatUri("added"), "--store", formatUri("format"));
        copyBucket("format", "copy");
        copyBucket("added", "unsafe");
        makeCreatesNonAtomic();

        runCommand(
                ExitCodes.INVALID_INPUT, "bucket", "relocate", "1", formatUri("unsafe"), "--store", formatUri("copy"));

        copyBucket("added", "intact");
        runCommand(0, "bucket", "relocate", "1", formatUri("intact"), "--store", formatUri("copy"));
    }

    @Test
    void nodeRefusesAnAddedBucketThatHasBecomeUnsafe() {
        runCommand(0, "bucket", "add", formatUri("unsafe"), "--store", formatUri("format"));
        makeCreatesNonAtomic();

        assertThatThrownBy(createMonitor(stores)::checkAllBuckets).hasMessageContaining("atomically");
    }

    @Test
    void nodeSkipsABucketThatIsDownOrHasAnInvalidUri() {
        runCommand(0, "bucket", "add", formatUri("down"), "--store", formatUri("format"));
        recordBucket("s3://data?unknown=parameter", /* unsafeAccepted= */ false);
        emulator.getControl().addFault(FaultRule.of(new FaultAction.Fail(403)).withKeyPattern("down/.*"));

        assertThatCode(createMonitor(stores).startSettingsChecks()::run).doesNotThrowAnyException();
        assertThatCode(createMonitor(stores)::checkAllBuckets).doesNotThrowAnyException();
    }

    @Test
    void runningNodeRefusesANewLifecycleRule() throws IOException {
        runWithExpiringBucket(uri -> {
            try (S3Stores expiring = openStores(uri)) {
                assertThatThrownBy(createMonitor(expiring)::monitorBuckets)
                        .hasMessageContaining("lifecycle rule 'new'");
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeRefusesALifecycleRuleOfAnAddedBucketUnlessItsIdAcceptsIt(boolean unsafeAccepted) throws IOException {
        var rule = new AtomicReference<>(formatRule("new", "other/"));
        runWithLifecycleRule(rule::get, uri -> {
            recordBucket(uri, unsafeAccepted);
            Matcher marker = Pattern.compile("lifecycle rule 'new'.* add (\\S+) to its id")
                    .matcher(String.valueOf(catchThrowable(createMonitor(stores)::checkAllBuckets)));
            assertThat(marker.find()).isTrue();

            rule.set(formatRule("new-" + marker.group(1), "other/"));
            if (unsafeAccepted) {
                assertThatCode(createMonitor(stores).startSettingsChecks()::run).doesNotThrowAnyException();
            }
            assertThatCode(createMonitor(stores)::checkAllBuckets).doesNotThrowAnyException();

            rule.set(formatRule("new-" + marker.group(1), ""));
            assertThatThrownBy(createMonitor(stores)::checkAllBuckets).hasMessageContaining("lifecycle rule 'new-");
        });
    }

    @Test
    void nodeRefusesALifecycleRuleThatIsAddedAfterTheAcceptance() throws IOException {
        var rule = new AtomicReference<>("");
        runWithLifecycleRule(rule::get, uri -> {
            recordBucket(uri, /* unsafeAccepted= */ true);
            BucketSafetyMonitor monitor = createMonitor(stores);
            monitor.checkAllBuckets();
            rule.set(formatRule("new", ""));

            assertThatThrownBy(monitor::checkAllBuckets).hasMessageContaining("lifecycle rule 'new'");
            assertThatThrownBy(createMonitor(stores)::checkAllBuckets).hasMessageContaining("lifecycle rule 'new'");
        });
    }

    @Test
    void optionAcceptsUnreadableRulesButNoRuleThatExpiresObjects() throws IOException {
        var safety = CommandLine.populateCommand(new BucketSafetyOption(), "--accept-unsafe-bucket");
        runWithBucket(exchange -> sendResponse(exchange, 403, "<Error><Code>AccessDenied</Code></Error>"), uri -> {
            try (S3Stores denying = openStores(uri)) {
                assertThatCode(() -> safety.verifyLifecycleRules(denying)).doesNotThrowAnyException();
            }
        });
        runWithExpiringBucket(uri -> {
            try (S3Stores expiring = openStores(uri)) {
                assertThatThrownBy(() -> safety.verifyLifecycleRules(expiring))
                        .hasMessageContaining("lifecycle rule 'new'");
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"SeaweedFS 30GB 4.18, SeaweedFS", "other, wrong checksum"})
    void nodeRefusesAnAddedBucketWhoseServerLosesData(String serverName, String expectedFinding) throws IOException {
        runWithBucket(
                exchange -> {
                    exchange.getResponseHeaders().set("Server", serverName);
                    if (exchange.getRequestMethod().equals("GET")) {
                        sendResponse(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
                    } else if (exchange.getRequestMethod().equals("PUT")) {
                        exchange.getResponseHeaders().set("ETag", "\"0\"");
                        exchange.sendResponseHeaders(200, -1);
                    } else {
                        sendResponse(exchange, 200, "<DeleteResult/>");
                    }
                },
                uri -> {
                    recordBucket(uri, /* unsafeAccepted= */ false);
                    assertThatThrownBy(createMonitor(stores)::checkAllBuckets).hasMessageContaining(expectedFinding);

                    BucketSafetyMonitor monitor = createMonitor(stores);
                    assertThatThrownBy(() -> createObject(monitor))
                            .isInstanceOf(ObjectStoreException.class)
                            .hasMessageContaining(expectedFinding);
                    assertThatThrownBy(monitor::monitorBuckets).hasMessageContaining(expectedFinding);
                });
    }

    @Test
    void bucketThatRefusesTheWriteCheckIsReadableAndIsCheckedAgain() {
        runCommand(0, "bucket", "add", formatUri("added"), "--store", formatUri("format"));
        emulator.getControl().addFault(FaultRule.of(new FaultAction.Fail(403)).withKeyPattern("added/probe/.*"));
        BucketSafetyMonitor monitor = createMonitor(stores);

        assertThatThrownBy(() -> createObject(monitor)).isInstanceOf(ObjectStoreException.class);
        assertThat(openAddedBucket(monitor).exists("key")).isFalse();

        emulator.getControl().clearFaults();
        assertThat(createObject(monitor)).isEqualTo(CreateResult.CREATED);
    }

    @Test
    void bucketRecordKeepsTheAcceptanceOfEachBucket() {
        runCommand(0, "bucket", "add", formatUri("first"), "--accept-unsafe-bucket", "--store", formatUri("format"));
        runCommand(0, "bucket", "add", formatUri("second"), "--store", formatUri("format"));

        assertThat(openRecords().readLatest().addedBuckets())
                .extracting(AddedBucket::unsafeAccepted)
                .containsExactly(true, false);
    }

    /** Passes the URI of a bucket that has a rule that expires all objects, and denies writes. */
    private static void runWithExpiringBucket(Consumer<String> scenario) throws IOException {
        runWithLifecycleRule(() -> formatRule("new", ""), scenario);
    }

    private static String formatRule(String ruleId, String keyPrefix) {
        return "<Rule><ID>" + ruleId + "</ID><Status>Enabled</Status><Filter><Prefix>" + keyPrefix
                + "</Prefix></Filter><Expiration><Days>1</Days></Expiration></Rule>";
    }

    private static void runWithLifecycleRule(Supplier<String> rule, Consumer<String> scenario) throws IOException {
        runWithBucket(
                exchange -> {
                    if (exchange.getRequestURI().toString().contains("?lifecycle")) {
                        sendResponse(
                                exchange, 200, "<LifecycleConfiguration>" + rule.get() + "</LifecycleConfiguration>");
                    } else if (exchange.getRequestMethod().equals("GET")) {
                        sendResponse(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
                    } else {
                        sendResponse(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
                    }
                },
                scenario);
    }

    /** Passes the URI of a bucket that has the key {@code cluster}, and whose other requests {@code handler} answers. */
    private static void runWithBucket(HttpHandler handler, Consumer<String> scenario) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                if (exchange.getRequestURI().getPath().equals("/data/" + ClusterRecord.KEY)) {
                    exchange.getResponseHeaders().set("Content-Range", "bytes 0-0/1");
                    sendResponse(exchange, 206, "x");
                } else {
                    handler.handle(exchange);
                }
            }
        });
        server.start();
        try {
            scenario.accept(
                    "s3://data?endpoint=http://127.0.0.1:" + server.getAddress().getPort());
        } finally {
            server.stop(0);
        }
    }

    private static void sendResponse(HttpExchange exchange, int statusCode, String body) throws IOException {
        exchange.sendResponseHeaders(statusCode, body.length());
        exchange.getResponseBody().write(body.getBytes(StandardCharsets.US_ASCII));
    }

    /** Adds a bucket without the checks of the command. */
    private void recordBucket(String uri, boolean unsafeAccepted) {
        BucketRecord base = openRecords().readLatest();
        List<AddedBucket> buckets = new ArrayList<>(base.addedBuckets());
        var id = new UUID(0, buckets.size());
        buckets.add(new AddedBucket(id, Role.CHUNK, State.ACTIVE, uri, new Origin("", List.of()), id, unsafeAccepted));
        assertThat(openRecords().tryCreate(new BucketRecord(base.number() + 1, 1, buckets)))
                .isTrue();
    }

    private ObjectStore openAddedBucket(BucketSafetyMonitor monitor) {
        return monitor.openCheckedBucket(
                openRecords().readLatest().addedBuckets().getFirst());
    }

    private CreateResult createObject(BucketSafetyMonitor monitor) {
        Scheduler scheduler = environment.scheduler();
        return scheduler.await(
                openAddedBucket(monitor).createAsync("key", Unpooled.wrappedBuffer(new byte[1]), scheduler));
    }

    private BucketRecords openRecords() {
        return new BucketRecords(stores.getRetryingStore(), ClusterRecord.load(stores.getRetryingBuckets()));
    }

    private BucketSafetyMonitor createMonitor(S3Stores formatBuckets) {
        return new BucketOptions()
                .createMonitor(formatBuckets, ClusterRecord.load(stores.getRetryingBuckets()), environment);
    }

    private void makeCreatesNonAtomic() {
        emulator.getControl()
                .addFault(FaultRule.of(new FaultAction.NonAtomicCreate()).withKeyPattern("unsafe/.*"));
    }

    private void copyBucket(String sourcePrefix, String targetPrefix) {
        ObjectStore source = stores.openBucket(formatUri(sourcePrefix));
        ObjectStore target = stores.openBucket(formatUri(targetPrefix));
        source.list("", null)
                .objects()
                .forEach(object -> target.create(
                        object.key(),
                        Unpooled.wrappedBuffer(
                                source.readBytes(object.key(), ByteRange.all()).orElseThrow())));
    }

    private S3Stores openStores(String uri) {
        return S3Stores.open(StoreUri.parseList(uri), environment, ByteBufAllocator.DEFAULT, "test");
    }

    private String formatUri(String prefix) {
        return "s3://data/" + prefix + "?endpoint=" + emulator.getEndpoint();
    }
}
