package io.epochstore.objectstore.s3;

import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.utils.IoUtils;

/**
 * Replaces a provider whose credentials are about to expire by the store's clock. Thread-safe.
 *
 * <p>The SDK's providers time their refreshes by the local wall clock, which may be behind, and cannot be told to refresh.
 */
final class RenewingCredentials implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RenewingCredentials.class);
    private static final Duration MIN_REMAINING_LIFETIME = Duration.ofMinutes(1);

    /** The source may be down, or may have no newer credentials. */
    private static final Duration MIN_RENEWAL_INTERVAL = Duration.ofSeconds(10);

    private final Supplier<AwsCredentialsProvider> providerFactory;
    private final Clock clock;
    private final AtomicBoolean renewing = new AtomicBoolean();
    private volatile AwsCredentialsProvider provider;
    private volatile long nextRenewalNanos;

    RenewingCredentials(Supplier<AwsCredentialsProvider> providerFactory, Clock clock) {
        this.providerFactory = providerFactory;
        this.clock = clock;
        this.provider = providerFactory.get();
        this.nextRenewalNanos = clock.nanoTime();
    }

    /** Returns the credentials for a request at {@code storeTimeMillis}. A renewal blocks only the call that starts it. */
    AwsCredentials resolveCredentials(long storeTimeMillis) {
        AwsCredentials credentials = provider.resolveCredentials();
        Instant minExpirationTime = Instant.ofEpochMilli(storeTimeMillis).plus(MIN_REMAINING_LIFETIME);
        if (credentials.expirationTime().filter(minExpirationTime::isAfter).isEmpty()
                || clock.nanoTime() - nextRenewalNanos < 0
                || renewing.getAndSet(true)) {
            return credentials;
        }
        try {
            return replaceProvider();
        } catch (RuntimeException failure) {
            LOGGER.warn("The store credentials are expiring, and their renewal failed: {}", failure.getMessage());
            return credentials;
        } finally {
            nextRenewalNanos = clock.nanoTime() + MIN_RENEWAL_INTERVAL.toNanos();
            renewing.set(false);
        }
    }

    @Override
    public void close() {
        IoUtils.closeIfCloseable(provider, LOGGER);
    }

    /** Keeps the present provider if a new one fails, since the store may still accept its credentials. */
    private AwsCredentials replaceProvider() {
        AwsCredentialsProvider replacement = providerFactory.get();
        AwsCredentialsProvider obsolete = replacement;
        try {
            AwsCredentials credentials = replacement.resolveCredentials();
            obsolete = provider;
            provider = replacement;
            return credentials;
        } finally {
            IoUtils.closeIfCloseable(obsolete, LOGGER);
        }
    }
}
