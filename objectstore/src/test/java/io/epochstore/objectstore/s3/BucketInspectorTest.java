package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inspects a stub of S3's configuration calls on a loopback port. */
class BucketInspectorTest {
    private static final String EXPIRATION = "<Expiration><Days>30</Days></Expiration>";
    private static final String MARKER_EXPIRATION =
            "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>";
    private static final String VERSIONING =
            "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";

    private final Map<String, String> documents = new ConcurrentHashMap<>();
    private final AtomicInteger requestCount = new AtomicInteger();
    private String bucketName = "data";
    private volatile int absentStatusCode = 404;
    private volatile boolean throttlesEveryOtherRequest;
    private volatile String replicationStatus = "COMPLETED";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<Filter/>" + EXPIRATION,
                "<Prefix>pro</Prefix><Expiration><Date>2040-01-01T00:00:00Z</Date></Expiration>",
                "<Filter><And><Prefix>prod/c1/</Prefix></And></Filter>" + EXPIRATION,
                "<Transition><StorageClass>GLACIER</StorageClass></Transition>"
            })
    void ruleThatRemovesLiveObjectsIsUnsafeWhileEnabled(String rule) throws IOException {
        setLifecycleRule("Enabled", rule);
        assertThat(inspectBucket())
                .singleElement()
                .asString()
                .matches(
                        "bucket data: lifecycle rule 'old' expires or archives live objects \\(no option accepts it: remove it,"
                                + " or add epochstore-accepted-[0-9a-f]{8} to its id if it selects no object of Epochstore\\)");

        setLifecycleRule("Disabled", rule);
        assertThat(inspectBucket()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<Filter><Prefix>logs/</Prefix></Filter>" + EXPIRATION,
                "<Filter><And><Tag/></And></Filter>" + EXPIRATION,
                "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
                "<Transition><StorageClass>GLACIER_IR</StorageClass></Transition>"
            })
    void otherRulesAreSafe(String rule) throws IOException {
        setLifecycleRule("Enabled", rule);
        assertThat(inspectBucket()).isEmpty();
    }

    @Test
    void versioningIsUnsafeUnlessOldVersionsExpire() throws IOException {
        documents.put("versioning", VERSIONING);
        assertSingleFinding("deletes free no space");

        setLifecycleRule("Enabled", "<NoncurrentVersionExpiration/>");
        assertSingleFinding("permanent delete marker");

        setLifecycleRule("Enabled", "<NoncurrentVersionExpiration/>" + MARKER_EXPIRATION);
        assertThat(inspectBucket()).isEmpty();
    }

    @Test
    void suspendedVersioningIsUnsafeUnlessAllDeleteMarkersExpire() throws IOException {
        documents.put("versioning", VERSIONING.replace("Enabled", "Suspended"));
        assertSingleFinding("permanent delete marker");

        setLifecycleRule("Enabled", "<Prefix>prod/c1/</Prefix>" + MARKER_EXPIRATION);
        assertSingleFinding("permanent delete marker");

        setLifecycleRule("Enabled", MARKER_EXPIRATION);
        assertThat(inspectBucket()).isEmpty();
    }

    @Test
    void unavailableStoreIsFailureAndNoFinding() {
        absentStatusCode = 503;

        assertThatThrownBy(this::inspectBucket)
                .isInstanceOf(ObjectStoreException.class)
                .hasMessageContaining("503");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<Prefix>prod/c1/</Prefix><NoncurrentVersionExpiration/>",
                "<Filter><ObjectSizeLessThan>1000</ObjectSizeLessThan></Filter><NoncurrentVersionExpiration/>",
                "<Filter><ObjectSizeGreaterThan>1000</ObjectSizeGreaterThan></Filter><NoncurrentVersionExpiration/>",
                "<NoncurrentVersionExpiration><NewerNoncurrentVersions>1</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
            })
    void versioningIsUnsafeIfSomeOldVersionsNeverExpire(String rule) throws IOException {
        documents.put("versioning", VERSIONING);
        setLifecycleRule("Enabled", rule);
        assertSingleFinding("deletes free no space");
    }

    @Test
    void intelligentTieringIsUnsafeOnlyWithArchiveTiers() throws IOException {
        setTieringConfiguration("prod/", false);
        assertThat(inspectBucket()).isEmpty();

        setLifecycleRule("Enabled", "<Transition><StorageClass>INTELLIGENT_TIERING</StorageClass></Transition>");
        assertSingleFinding("configuration 'cold' archives live objects");

        setTieringConfiguration("logs/", false);
        assertThat(inspectBucket()).isEmpty();

        setTieringConfiguration("logs/", true);
        assertSingleFinding("cannot check more than one page");
    }

    @Test
    void archiveTiersAreUnsafeForObjectsCreatedInIntelligentTiering() throws IOException {
        setTieringConfiguration("prod/", false);

        assertThat(inspectBucket(stores -> stores.findArchiveTiers(StorageClass.GLACIER_IR)))
                .isEmpty();
        assertThat(inspectBucket(stores -> stores.findArchiveTiers(StorageClass.INTELLIGENT_TIERING)))
                .singleElement()
                .asString()
                .contains("configuration 'cold' archives live objects");
    }

    @Test
    void replicaIsUnsafe() throws IOException {
        replicationStatus = "REPLICA";
        assertSingleFinding("asynchronous replica");
    }

    @Test
    void deniedCheckIsUnsafeAndUnsupportedCheckIsNot() throws IOException {
        absentStatusCode = 403;
        assertSingleFinding("cannot check its settings: GET ?lifecycle");

        absentStatusCode = 501;
        assertThat(inspectBucket()).isEmpty();
    }

    @Test
    void throttledChecksAreRetried() throws IOException {
        throttlesEveryOtherRequest = true;
        setLifecycleRule("Enabled", EXPIRATION);
        assertSingleFinding("expires or archives live objects");
    }

    @Test
    void directoryBucketIsUnsafeBecauseItsLifecycleRulesAreUnchecked() throws IOException {
        bucketName = "data--euw1-az1--x-s3";
        absentStatusCode = 501;
        assertSingleFinding("cannot check lifecycle rules");
    }

    private void assertSingleFinding(String expectedText) throws IOException {
        assertThat(inspectBucket()).singleElement().asString().contains(expectedText);
    }

    private void setTieringConfiguration(String prefix, boolean truncated) {
        documents.put("intelligent-tiering", """
                <ListIntelligentTieringConfigurationsResult>
                  <IntelligentTieringConfiguration>
                    <Id>cold</Id><Status>Enabled</Status><Filter><Prefix>%s</Prefix></Filter>
                  </IntelligentTieringConfiguration>
                  <IsTruncated>%s</IsTruncated>
                </ListIntelligentTieringConfigurationsResult>
                """.formatted(prefix, truncated));
    }

    private void setLifecycleRule(String status, String rule) {
        documents.put(
                "lifecycle",
                "<LifecycleConfiguration><Rule><ID>old</ID><Status>%s</Status>%s</Rule></LifecycleConfiguration>"
                        .formatted(status, rule));
    }

    private List<String> inspectBucket() throws IOException {
        return inspectBucket(stores -> stores.findUnsafeSettings("cluster"));
    }

    private List<String> inspectBucket(Function<S3Stores, List<String>> inspection) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                if (throttlesEveryOtherRequest && requestCount.getAndIncrement() % 2 == 0) {
                    exchange.sendResponseHeaders(503, -1);
                    return;
                }
                String query = exchange.getRequestURI().getQuery();
                String document = query == null ? "content" : documents.get(query.replace("=", ""));
                byte[] body = Objects.requireNonNullElse(document, "<Error/>").getBytes(UTF_8);
                exchange.getResponseHeaders().set("x-amz-replication-status", replicationStatus);
                exchange.sendResponseHeaders(document == null ? absentStatusCode : 200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        var uris = StoreUri.parseList("s3://" + bucketName + "/prod?endpoint=http://127.0.0.1:"
                + server.getAddress().getPort());
        try (S3Stores stores = S3Stores.open(uris, SystemEnvironment.create(), ByteBufAllocator.DEFAULT, "test")) {
            return inspection.apply(stores);
        } finally {
            server.stop(0);
        }
    }
}
