package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.base.Throwables;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.objectstore.http.RequestHead;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Checks the addressing and signing of requests for Amazon S3. No request is sent. */
class RequestSignerTest {
    private final Iterator<AwsSessionCredentials> credentials = Stream.of("first", "second")
            .map(name -> AwsSessionCredentials.create(name, "secret", name + "-token"))
            .iterator();

    @ParameterizedTest
    @CsvSource({
        "s3://fleet?region=eu-west-1, fleet.s3.eu-west-1.amazonaws.com, eu-west-1/s3",
        "s3://fleet.data?region=eu-west-1, s3.eu-west-1.amazonaws.com, eu-west-1/s3",
        "s3://fleet--usw2-az1--x-s3?region=us-west-2, fleet--usw2-az1--x-s3.s3express-usw2-az1.us-west-2.amazonaws.com, us-west-2/s3express",
        "s3://fleet?endpoint=http://localhost:9000, localhost:9000, us-east-1/s3"
    })
    void signsForHostAndScopeOfBucket(String uri, String expectedHost, String expectedScope) {
        BucketEndpoint endpoint = BucketEndpoint.resolve(StoreUri.parse(uri));
        HttpHeaders headers = signRequest(createSigner(endpoint, credentials::next));
        assertThat(headers.get("Host")).isEqualTo(expectedHost);
        assertThat(headers.get("Authorization"))
                .contains("Credential=first/19700101/" + expectedScope + "/aws4_request");
        assertThat(headers.get("x-amz-content-sha256")).isEqualTo("UNSIGNED-PAYLOAD");
    }

    @Test
    void usesRefreshedCredentials() {
        BucketEndpoint endpoint = BucketEndpoint.resolve(StoreUri.parse("s3://fleet?region=eu-west-1"));
        var signer = createSigner(endpoint, credentials::next);
        assertThat(signRequest(signer).get("X-Amz-Security-Token")).isEqualTo("first-token");
        assertThat(signRequest(signer).get("X-Amz-Security-Token")).isEqualTo("second-token");
    }

    @Test
    void failedRefreshThrowsTheExceptionThatTheStoreRetries() {
        var signer = createSigner(BucketEndpoint.resolve(StoreUri.parse("s3://fleet?region=eu-west-1")), () -> {
            throw new IllegalStateException("credential_process failed");
        });
        assertThatExceptionOfType(SdkException.class)
                .isThrownBy(() -> signRequest(signer))
                .withMessage("credential_process failed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"c0/E1/log/O2", "a b+c%20&d=e?f#g", "//./../~*'()", "é€😀"})
    void matchesSignaturesOfSdk(String text) {
        BucketEndpoint endpoint = BucketEndpoint.resolve(StoreUri.parse("s3://fleet?endpoint=https://localhost:443"));
        for (AwsCredentials identity : List.of(AwsBasicCredentials.create("id", "secret"), credentials.next())) {
            var signer = createSigner(endpoint, () -> identity);
            // The same second, the next second, the next day, and a step back.
            for (long timeMillis : new long[] {0, 999, 1000, 86_400_000, 5000}) {
                S3Request request = new S3Request(HttpMethod.PUT, "/fleet/" + S3Protocol.encodeKey(text))
                        .putParameter("prefix", text)
                        .putParameter("delete", "")
                        .putHeader("x-amz-checksum-crc32c", "AAAAAA==")
                        .putHeader("if-none-match", "*");
                SdkHttpRequest sdkRequest = SdkHttpRequest.builder()
                        .method(SdkHttpMethod.PUT)
                        .uri(endpoint.url())
                        .encodedPath("/fleet/" + SdkHttpUtils.urlEncodeIgnoreSlashes(text))
                        .putRawQueryParameter("prefix", text)
                        .putRawQueryParameter("delete", "")
                        .putHeader("x-amz-checksum-crc32c", "AAAAAA==")
                        .putHeader("If-None-Match", "*")
                        .build();
                assertThat(parseHeaders(signer.sign(request, timeMillis)).get("Authorization"))
                        .isEqualTo(computeSdkAuthorization(sdkRequest, identity, timeMillis));
                SdkHttpRequest coldRequest = sdkRequest.toBuilder()
                        .putHeader("x-amz-storage-class", "GLACIER_IR")
                        .build();
                assertThat(parseHeaders(signer.sign(request.setStorageClass(StorageClass.GLACIER_IR), timeMillis))
                                .get("Authorization"))
                        .isEqualTo(computeSdkAuthorization(coldRequest, identity, timeMillis));
            }
        }
    }

    @Test
    void signsWithoutBlockingOnlyWithRecentCredentials() {
        var signer =
                createSigner(BucketEndpoint.resolve(StoreUri.parse("s3://fleet?region=eu-west-1")), credentials::next);
        var request = new S3Request(HttpMethod.GET, "");
        assertThat(signer.trySign(request, 0)).isNull();
        HttpHeaders expected = signRequest(signer);
        assertThat(parseHeaders(signer.trySign(request, 5000))).isEqualTo(expected);
        assertThat(signer.trySign(request, 6000)).isNull();
    }

    @Test
    void refusesLineBreakInHeaderValue() {
        BucketEndpoint endpoint = BucketEndpoint.resolve(StoreUri.parse("s3://fleet?region=eu-west-1"));
        var signer = createSigner(endpoint, () -> AwsSessionCredentials.create("id", "secret", "one\r\nhunter2"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> signRequest(signer))
                .withMessageContaining("x-amz-security-token")
                .satisfies(failure ->
                        assertThat(Throwables.getStackTraceAsString(failure)).doesNotContain("hunter2"));
    }

    private static String computeSdkAuthorization(SdkHttpRequest request, AwsCredentials identity, long timeMillis) {
        return AwsV4HttpSigner.create()
                .sign(signing -> signing.identity(identity)
                        .request(request)
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1")
                        .putProperty(
                                AwsV4HttpSigner.SIGNING_CLOCK,
                                Clock.fixed(Instant.ofEpochMilli(timeMillis), ZoneOffset.UTC))
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
                .request()
                .firstMatchingHeader("Authorization")
                .orElseThrow();
    }

    private static HttpHeaders signRequest(RequestSigner signer) {
        return parseHeaders(signer.sign(new S3Request(HttpMethod.GET, ""), 0));
    }

    private static RequestSigner createSigner(BucketEndpoint endpoint, AwsCredentialsProvider provider) {
        return new RequestSigner(endpoint, provider, "test");
    }

    private static HttpHeaders parseHeaders(RequestHead head) {
        var headers = new DefaultHttpHeaders();
        head.headerLines().lines().map(line -> line.split(": ", 2)).forEach(parts -> headers.add(parts[0], parts[1]));
        return headers;
    }
}
