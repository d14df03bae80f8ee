package io.epochstore.objectstore.s3;

import java.net.URI;
import java.time.Duration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Configures the AWS SDK. Credentials come from its default provider chain. */
final class S3Clients {
    private static final int MAX_CONNECTIONS = 4096;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    private S3Clients() {}

    static S3Client create(StoreUri uri, String clientName) {
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(MAX_CONNECTIONS)
                        .connectionTimeout(S3Protocol.CONNECT_TIMEOUT)
                        .socketTimeout(READ_TIMEOUT)
                        .expectContinueEnabled(false))
                // The adapter sends a precomputed checksum, and every stored format has its own.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(
                        service -> service.chunkedEncodingEnabled(false).expectContinueEnabled(false))
                .overrideConfiguration(override ->
                        override.retryStrategy(AwsRetryStrategy.doNotRetry()).appId(clientName));
        URI endpoint = uri.endpoint();
        if (endpoint != null) {
            builder.endpointOverride(endpoint).forcePathStyle(true).region(Region.US_EAST_1);
            // Some compatible servers accept only Content-MD5 as the checksum that DeleteObjects requires.
            builder.addPlugin(LegacyMd5Plugin.create());
        }
        if (uri.region() != null) {
            builder.region(Region.of(uri.region()));
        }
        return builder.build();
    }
}
