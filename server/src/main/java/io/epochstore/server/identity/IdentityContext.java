package io.epochstore.server.identity;

import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.bucket.StoreOwnership;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.CoordinationException;
import io.epochstore.server.assignment.Coordinator;
import java.util.List;
import java.util.UUID;

/**
 * What the identity checks of one node share.
 *
 * @param buckets the format buckets in order, with bounded retries
 */
record IdentityContext(
        Member self,
        UUID clusterId,
        List<ObjectStore> buckets,
        MonitoredBuckets directory,
        StoreOwnership ownership,
        Coordinator coordinator,
        Environment environment) {
    Scheduler getScheduler() {
        return environment.scheduler();
    }

    ObjectStore createStripedStore() {
        return BucketRouter.of(buckets, getScheduler());
    }

    List<String> getBucketNames() {
        return buckets.stream().map(ObjectStore::getName).toList();
    }

    /** Blocks, and throws {@link CoordinationException} if ZooKeeper is unreachable. */
    ClusterView readFreshView() {
        return getScheduler().await(coordinator.readFreshView());
    }
}
