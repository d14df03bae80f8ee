package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inspects a stub of S3's configuration calls on a loopback port. */
class BucketInspectorTest {
    private static final String EXPIRATION = "<Expiration><Days>30</Days></Expiration>";
    private static final String VERSIONING =
            "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";

    private final Map<String, String> documents = new ConcurrentHashMap<>();
    private String bucketName = "data";
    private volatile int absentStatusCode = 404;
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
                .containsExactly(
                        new BucketFinding(true, "bucket data: lifecycle rule 'old' expires or archives live objects"));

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
    void versioningWarnsUnlessOldVersionsExpire() throws IOException {
        documents.put("versioning", VERSIONING);
        assertThat(inspectBucket()).extracting(BucketFinding::unsafe).containsExactly(false);

        setLifecycleRule("Enabled", "<NoncurrentVersionExpiration/>");
        assertThat(inspectBucket()).isEmpty();
    }

    @Test
    void replicaIsUnsafe() throws IOException {
        replicationStatus = "REPLICA";
        assertThat(inspectBucket()).extracting(BucketFinding::unsafe).containsExactly(true);
    }

    @Test
    void deniedCheckWarnsAndUnsupportedCheckDoesNot() throws IOException {
        absentStatusCode = 403;
        assertThat(inspectBucket()).extracting(BucketFinding::unsafe).containsExactly(false, false);

        absentStatusCode = 501;
        assertThat(inspectBucket()).isEmpty();
    }

    @Test
    void directoryBucketWarnsThatItsLifecycleRulesAreUnchecked() throws IOException {
        bucketName = "data--euw1-az1--x-s3";
        absentStatusCode = 501;
        assertThat(inspectBucket())
                .extracting(BucketFinding::message)
                .singleElement()
                .asString()
                .contains("cannot check lifecycle rules");
    }

    private void setLifecycleRule(String status, String rule) {
        documents.put(
                "lifecycle",
                "<LifecycleConfiguration><Rule><ID>old</ID><Status>%s</Status>%s</Rule></LifecycleConfiguration>"
                        .formatted(status, rule));
    }

    private List<BucketFinding> inspectBucket() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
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
            return stores.inspectBuckets("cluster");
        } finally {
            server.stop(0);
        }
    }
}
