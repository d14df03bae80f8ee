package io.epochstore.cli.config;

import io.epochstore.core.bucket.StoreOutages;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which buckets a node accepts, and when it repeats a slow request to them. */
public final class BucketOptions {
    @Mixin
    private BucketSafetyOption safety = new BucketSafetyOption();

    // A short fixed delay lowers the 99th percentile of small reads, and of appends to a fast store, by about 6%. It is
    // off because it adds about 5% to the requests. Set it where latency matters more than their cost. See
    // journal/decisions/commit-latency.md.
    @Option(
            names = "--hedge-delay",
            paramLabel = "DURATION",
            converter = Quantities.DurationConverter.class,
            description =
                    "Repeat a log write or small store request that has taken this long; by default, three times the recent median.")
    private @Nullable Duration hedgeDelay;

    /** Returns the cluster record, or throws if a node must not serve from {@code stores}. Blocks. */
    public ClusterRecord verifyBuckets(S3Stores stores, StorageClass storageClass, Environment environment) {
        safety.setStorageClass(storageClass);
        return StoreOutages.awaitResult(environment, () -> {
            ClusterRecord cluster = ClusterRecord.loadAndVerify(stores.getRetryingBuckets(), environment);
            safety.verifySafety(stores, ClusterRecord.KEY, environment);
            stores.verifyStorageClass(storageClass);
            return cluster;
        });
    }

    public BucketSafetyMonitor createMonitor(S3Stores stores, ClusterRecord cluster, Environment environment) {
        return new BucketSafetyMonitor(safety, stores, cluster, environment);
    }

    public @Nullable Duration getHedgeDelay() {
        return hedgeDelay;
    }
}
