package io.epochstore.objectstore.s3;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/** Signs requests with the AWS SDK's Signature Version 4 signer. Thread-safe. */
final class RequestSigner {
    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private final BucketEndpoint endpoint;
    private final AwsCredentialsProvider credentials;

    RequestSigner(BucketEndpoint endpoint, AwsCredentialsProvider credentials) {
        this.endpoint = endpoint;
        this.credentials = credentials;
    }

    /**
     * Returns {@code request} signed at {@code timeMillis}. May block while the provider refreshes the credentials. The
     * signature covers the body's checksum header and not the body, which saves a SHA-256 pass.
     */
    HttpRequest sign(SdkHttpRequest request, long timeMillis) {
        SdkHttpRequest signed = signer.sign(signing -> signing.identity(credentials.resolveCredentials())
                        .request(request)
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, endpoint.signingName())
                        .putProperty(AwsV4HttpSigner.REGION_NAME, endpoint.signingRegion())
                        .putProperty(
                                AwsV4HttpSigner.SIGNING_CLOCK,
                                Clock.fixed(Instant.ofEpochMilli(timeMillis), ZoneOffset.UTC))
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
                .request();
        String path = signed.encodedPath().isEmpty() ? "/" : signed.encodedPath();
        var result = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(signed.method().name()),
                signed.encodedQueryParameters().map(query -> path + "?" + query).orElse(path));
        signed.forEachHeader((name, values) -> result.headers().add(name, values));
        return result;
    }
}
