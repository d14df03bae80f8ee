package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.Iterator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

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
        HttpHeaders headers = signRequest(new RequestSigner(endpoint, credentials::next), endpoint);
        assertThat(headers.get("Host")).isEqualTo(expectedHost);
        assertThat(headers.get("Authorization"))
                .contains("Credential=first/19700101/" + expectedScope + "/aws4_request");
        assertThat(headers.get("x-amz-content-sha256")).isEqualTo("UNSIGNED-PAYLOAD");
    }

    @Test
    void usesRefreshedCredentials() {
        BucketEndpoint endpoint = BucketEndpoint.resolve(StoreUri.parse("s3://fleet?region=eu-west-1"));
        var signer = new RequestSigner(endpoint, credentials::next);
        assertThat(signRequest(signer, endpoint).get("X-Amz-Security-Token")).isEqualTo("first-token");
        assertThat(signRequest(signer, endpoint).get("X-Amz-Security-Token")).isEqualTo("second-token");
    }

    private static HttpHeaders signRequest(RequestSigner signer, BucketEndpoint endpoint) {
        return signer.sign(
                        SdkHttpRequest.builder()
                                .method(SdkHttpMethod.GET)
                                .uri(endpoint.url())
                                .build(),
                        0)
                .headers();
    }
}
