package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.core.exception.SdkClientException;

/**
 * Signs requests with Signature Version 4. Thread-safe.
 *
 * <p>The AWS SDK's signer gives the same signatures, which a test checks, but costs a node 3% to 7% more CPU time
 * (journal/s3-transport.md). A signature covers the body's checksum header and not the body, which saves a SHA-256 pass.
 */
final class RequestSigner {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
    private static final DateTimeFormatter TIMESTAMP_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Far below both the clock skew that S3 accepts and the remaining lifetime at which credentials are refreshed. */
    private static final long MAX_CONTEXT_AGE_SECONDS = 5;

    private final BucketEndpoint endpoint;
    private final String hostHeader;
    private final AwsCredentialsProvider credentialsProvider;
    private volatile @Nullable SigningContext cachedContext;

    /** What all signatures of one second have in common. */
    private record SigningContext(
            AwsCredentials credentials, long epochSecond, String timestamp, String scope, HashFunction hmac) {}

    RequestSigner(BucketEndpoint endpoint, AwsCredentialsProvider credentialsProvider) {
        this.endpoint = endpoint;
        this.hostHeader = endpoint.formatHostHeader();
        this.credentialsProvider = credentialsProvider;
    }

    /** Completes {@code request} and signs it at {@code timeMillis}. May block while the credentials are refreshed. */
    HttpRequest sign(S3Request request, long timeMillis) {
        return signInContext(request, resolveContext(TimeUnit.MILLISECONDS.toSeconds(timeMillis)));
    }

    /** Signs with the credentials and time of a recent {@link #sign} call, or returns null if there was none. Never blocks. */
    @Nullable
    HttpRequest trySign(S3Request request, long timeMillis) {
        SigningContext context = cachedContext;
        if (context == null
                || Math.abs(TimeUnit.MILLISECONDS.toSeconds(timeMillis) - context.epochSecond())
                        > MAX_CONTEXT_AGE_SECONDS) {
            return null;
        }
        return signInContext(request, context);
    }

    private HttpRequest signInContext(S3Request request, SigningContext context) {
        request.putHeader("host", hostHeader)
                .putHeader("x-amz-content-sha256", UNSIGNED_PAYLOAD)
                .putHeader("x-amz-date", context.timestamp());
        if (context.credentials() instanceof AwsSessionCredentials session) {
            request.putHeader("x-amz-security-token", session.sessionToken().strip());
        }
        String path = request.getEncodedPath();
        String query = request.formatQuery();
        var head = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1, request.getMethod(), query.isEmpty() ? path : path + "?" + query);
        var canonicalHeaders = new StringBuilder(256);
        for (Map.Entry<String, String> header : request.getHeaders().entrySet()) {
            head.headers().add(header.getKey(), header.getValue());
            canonicalHeaders
                    .append(header.getKey())
                    .append(':')
                    .append(header.getValue())
                    .append('\n');
        }
        String headerNames = String.join(";", request.getHeaders().keySet());
        byte[] canonicalRequest = joinLines(
                request.getMethod().name(), path, query, canonicalHeaders.toString(), headerNames, UNSIGNED_PAYLOAD);
        byte[] stringToSign = joinLines(
                ALGORITHM,
                context.timestamp(),
                context.scope(),
                Hashing.sha256().hashBytes(canonicalRequest).toString());
        head.headers()
                .add(
                        "authorization",
                        ALGORITHM + " Credential="
                                + context.credentials().accessKeyId().strip() + "/" + context.scope()
                                + ", SignedHeaders=" + headerNames + ", Signature="
                                + context.hmac().hashBytes(stringToSign));
        return head;
    }

    private SigningContext resolveContext(long epochSecond) {
        AwsCredentials credentials = resolveCredentials();
        SigningContext context = cachedContext;
        if (context == null
                || context.epochSecond() != epochSecond
                || !context.credentials().equals(credentials)) {
            context = createContext(credentials, epochSecond);
            cachedContext = context;
        }
        return context;
    }

    /** Only the first resolution wraps a provider's failure. A refresh throws whatever the provider does. */
    private AwsCredentials resolveCredentials() {
        try {
            return credentialsProvider.resolveCredentials();
        } catch (RuntimeException failure) {
            throw SdkClientException.create(failure.getMessage(), failure);
        }
    }

    private SigningContext createContext(AwsCredentials credentials, long epochSecond) {
        String timestamp = TIMESTAMP_FORMAT.format(Instant.ofEpochSecond(epochSecond));
        String date = timestamp.substring(0, timestamp.indexOf('T'));
        List<String> scope = List.of(date, endpoint.signingRegion(), endpoint.signingName(), "aws4_request");
        HashFunction hmac =
                Hashing.hmacSha256(("AWS4" + credentials.secretAccessKey().strip()).getBytes(UTF_8));
        for (String component : scope) {
            hmac = Hashing.hmacSha256(hmac.hashBytes(component.getBytes(UTF_8)).asBytes());
        }
        return new SigningContext(credentials, epochSecond, timestamp, String.join("/", scope), hmac);
    }

    private static byte[] joinLines(String... lines) {
        return String.join("\n", lines).getBytes(UTF_8);
    }
}
