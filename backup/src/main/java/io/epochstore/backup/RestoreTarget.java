package io.epochstore.backup;

import io.epochstore.core.bucket.BucketConnector;
import io.epochstore.core.bucket.BucketEditor;
import io.epochstore.objectstore.ObjectStore;
import java.util.List;
import java.util.function.Consumer;

/**
 * The buckets of a restored cluster.
 *
 * @param formatBuckets in the order of the nodes' setting {@code store}; each makes a single attempt for each call
 * @param addedChunkUris one for each added chunk bucket of the backup, in the order of their indexes
 * @param logUris none, one or three, whatever the original had
 * @param prepareEditor runs before buckets are added, and throws to refuse them
 */
public record RestoreTarget(
        List<ObjectStore> formatBuckets,
        List<String> addedChunkUris,
        List<String> logUris,
        BucketConnector connector,
        Consumer<BucketEditor> prepareEditor) {}
