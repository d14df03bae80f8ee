package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStoreException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The listing that precedes the takeover of a container without a committed position. */
class EpochListingTest {
    @Test
    void listingDoesNotWaitForOneOfThreeLogBucketsThatFailsOnlyListings() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            cluster.openContainer("node").close();
            assertThat(cluster.await(cluster.getRuntime("node").listHighestEpoch(CONTAINER_ID)))
                    .isOne();
            buckets.setFailingListings(Set.of(3), ObjectStoreException.Kind.TRANSIENT);

            CompletableFuture<Long> listing = cluster.getRuntime("node").listHighestEpoch(CONTAINER_ID);
            cluster.sleepMillis(30_000);

            KnownBug.expectFailure(
                    "bug-slow-listing-blocks-cold-start",
                    () -> assertThat(listing).isCompletedWithValue(1L));
        });
    }
}
