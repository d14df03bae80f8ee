package io.epochstore.objectstore.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.objectstore.http.RequestHead;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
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
 * (journal/decisions/s3-transport.md). A signature covers the body's checksum header and not the body, which saves a SHA-256 pass.
 */
final class RequestSigner {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String TOKEN_HEADER = "x-amz-security-token";
    private static final String STORAGE_CLASS_HEADER = "x-amz-storage-class";
    private static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
    private static final DateTimeFormatter TIMESTAMP_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Far below both the clock skew that S3 accepts and the remaining lifetime at which credentials are refreshed. */
    private static final long MAX_CONTEXT_AGE_SECONDS = 5;

    private final BucketEndpoint endpoint;
    private final String hostHeader;
    private final String userAgent;
    private final AwsCredentialsProvider credentialsProvider;
    private volatile @Nullable SigningContext cachedContext;

    /**
     * What all signatures of one second have in common.
     *
     * @param commonHeaders the last canonical headers, which {@code commonNames} lists
     * @param commonLines those headers as they are sent, and the unsigned User-Agent
     * @param signedPrefix the string to sign, without the hash of the request
     * @param credential the access key id and the scope
     */
    private record SigningContext(
            AwsCredentials credentials,
            long epochSecond,
            String commonHeaders,
            String commonNames,
            String commonLines,
            String signedPrefix,
            String credential,
            HashFunction hmac) {}

    RequestSigner(BucketEndpoint endpoint, AwsCredentialsProvider credentialsProvider, String userAgent) {
        this.userAgent = userAgent;
        this.endpoint = endpoint;
        this.hostHeader = endpoint.formatHostHeader();
        this.credentialsProvider = credentialsProvider;
    }

    /** Completes {@code request} and signs it at {@code timeMillis}. May block while the credentials are refreshed. */
    RequestHead sign(S3Request request, long timeMillis) {
        return signInContext(request, resolveContext(TimeUnit.MILLISECONDS.toSeconds(timeMillis)));
    }

    /** Signs with the credentials and time of a recent {@link #sign} call, or returns null if there was none. Never blocks. */
    @Nullable
    RequestHead trySign(S3Request request, long timeMillis) {
        SigningContext context = cachedContext;
        if (context == null
                || Math.abs(TimeUnit.MILLISECONDS.toSeconds(timeMillis) - context.epochSecond())
                        > MAX_CONTEXT_AGE_SECONDS) {
            return null;
        }
        return signInContext(request, context);
    }

    private RequestHead signInContext(S3Request request, SigningContext context) {
        var headers = new StringBuilder(128);
        var names = new StringBuilder(128);
        var lines = new StringBuilder(128);
        request.putHeader("host", hostHeader).getHeaders().forEach((name, value) -> {
            headers.append(name).append(':').append(value).append('\n');
            names.append(name).append(';');
            lines.append(name).append(": ").append(value).append("\r\n");
        });
        headers.append(context.commonHeaders());
        names.append(context.commonNames());
        if (request.getStorageClass() != StorageClass.STANDARD) {
            headers.append(STORAGE_CLASS_HEADER + ":" + request.getStorageClass() + "\n");
            names.append(";" + STORAGE_CLASS_HEADER);
            lines.append(STORAGE_CLASS_HEADER + ": " + request.getStorageClass() + "\r\n");
        }
        String canonicalHeaders = headers.toString();
        String headerNames = names.toString();
        String path = request.getEncodedPath();
        String query = request.formatQuery();
        String canonicalRequest = request.getMethod().name()
                + '\n'
                + path
                + '\n'
                + query
                + '\n'
                + canonicalHeaders
                + '\n'
                + headerNames
                + '\n'
                + UNSIGNED_PAYLOAD;
        String signature = computeHexHash(
                context.hmac(), context.signedPrefix() + computeHexHash(Hashing.sha256(), canonicalRequest));
        return new RequestHead(
                request.getMethod(),
                query.isEmpty() ? path : path + "?" + query,
                lines + context.commonLines() + "authorization: " + ALGORITHM + " Credential=" + context.credential()
                        + ", SignedHeaders=" + headerNames + ", Signature=" + signature + "\r\n");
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
        String headers = "x-amz-content-sha256:" + UNSIGNED_PAYLOAD + "\nx-amz-date:" + timestamp + "\n";
        String names = "x-amz-content-sha256;x-amz-date";
        if (credentials instanceof AwsSessionCredentials session) {
            headers += TOKEN_HEADER + ":"
                    + checkHeaderValue(TOKEN_HEADER, session.sessionToken().strip()) + "\n";
            names += ";" + TOKEN_HEADER;
        }
        String scopeText = String.join("/", scope);
        return new SigningContext(
                credentials,
                epochSecond,
                headers,
                names,
                headers.replaceAll("(.*?):(.*)\n", "$1: $2\r\n") + "user-agent: " + userAgent + "\r\n",
                ALGORITHM + '\n' + timestamp + '\n' + scopeText + '\n',
                checkHeaderValue("authorization", credentials.accessKeyId().strip() + "/" + scopeText),
                hmac);
    }

    private static String checkHeaderValue(String name, String value) {
        checkArgument(
                HttpHeaderValidationUtil.validateValidHeaderValue(value) == -1,
                "the credentials have a character that header %s cannot hold",
                name);
        return value;
    }

    private static String computeHexHash(HashFunction function, String text) {
        return HexFormat.of().formatHex(function.hashBytes(text.getBytes(UTF_8)).asBytes());
    }
}
