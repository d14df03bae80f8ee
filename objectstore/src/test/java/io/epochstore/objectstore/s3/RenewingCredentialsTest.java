package io.epochstore.objectstore.s3;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.http.HttpTransport;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

class RenewingCredentialsTest {
    private static final Duration LIFETIME = Duration.ofHours(1);

    private int providerCount;
    private boolean sourceAvailable = true;
    private Duration elapsedTime = Duration.ZERO;

    private final Clock lateClock = new Clock() {
        @Override
        public long nanoTime() {
            return elapsedTime.toNanos();
        }

        @Override
        public long currentTimeMillis() {
            return 0;
        }
    };

    @AutoClose
    private final RenewingCredentials credentials = new RenewingCredentials(this::createProvider, lateClock);

    @Test
    void credentialsAreRenewedBeforeTheyExpireByTheClockOfTheStore() throws IOException {
        try (var server = new FixedResponseServer();
                var eventLoops = new EventLoopPool("test", 1)) {
            StoreUri uri = StoreUri.parse("s3://data?endpoint=http://127.0.0.1:" + server.getPort());
            BucketEndpoint endpoint = BucketEndpoint.resolve(uri);
            var transport = new HttpTransport(
                    endpoint.url(),
                    Duration.ofSeconds(30),
                    SystemEnvironment.create(),
                    eventLoops,
                    ByteBufAllocator.DEFAULT);
            server.setResponse(404, "<Error><Code>NoSuchKey</Code></Error>", "Date: Thu, 01 Jan 1970 00:59:30 GMT");
            try (var client = new BucketClient(uri, endpoint, credentials, transport, lateClock, "test")) {
                var store = new S3ObjectStore(client);

                assertThat(store.exists("key")).isFalse();
                assertThat(server.getLastRequestHead()).contains("Credential=key-1/");

                assertThat(store.exists("key")).isFalse();
                assertThat(server.getLastRequestHead()).contains("Credential=key-2/");
            }
        }
    }

    @Test
    void failedRenewalKeepsTheCredentialsAndIsRepeatedLater() {
        sourceAvailable = false;
        assertThat(resolveKeyAtExpiration()).isEqualTo("key-1");
        sourceAvailable = true;
        assertThat(resolveKeyAtExpiration()).isEqualTo("key-1");

        elapsedTime = Duration.ofSeconds(10);
        assertThat(resolveKeyAtExpiration()).isEqualTo("key-3");

        elapsedTime = Duration.ofSeconds(20);
        assertThat(resolveKeyAtExpiration()).isEqualTo("key-3");
    }

    private String resolveKeyAtExpiration() {
        return credentials.resolveCredentials(LIFETIME.toMillis()).accessKeyId();
    }

    /** Returns a provider that never refreshes, as one of the SDK does while the local clock is behind. */
    private AwsCredentialsProvider createProvider() {
        int number = ++providerCount;
        boolean succeeds = sourceAvailable;
        return () -> {
            checkState(succeeds, "the source of the credentials is unavailable");
            return AwsSessionCredentials.builder()
                    .accessKeyId("key-" + number)
                    .secretAccessKey("secret")
                    .sessionToken("token")
                    .expirationTime(Instant.EPOCH.plus(LIFETIME.multipliedBy(number)))
                    .build();
        };
    }
}
