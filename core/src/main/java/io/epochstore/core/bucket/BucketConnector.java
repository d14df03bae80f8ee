package io.epochstore.core.bucket;

import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;

/** Opens the added buckets of a cluster. Thread-safe. */
@FunctionalInterface
public interface BucketConnector {
    /** For a process whose cluster has only format buckets. */
    BucketConnector NONE = uri -> {
        throw new IllegalArgumentException("this process cannot open the added bucket " + uri);
    };

    /** Returns the bucket at {@code uri}, which makes a single attempt for each call. Calls with one URI share connections. */
    ObjectStore openBucket(String uri);

    /** Like {@link #openBucket}, for data. A node's connector sends no create before the bucket has passed its safety checks. */
    default ObjectStore openCheckedBucket(AddedBucket entry) {
        return openBucket(entry.uri());
    }

    /** Like {@link #openBucket}, with bounded retries. */
    default ObjectStore openRetryingBucket(String uri, Environment environment) {
        return StoreSession.openStandalone(openBucket(uri), environment, RetryPolicy.BOUNDED);
    }
}
