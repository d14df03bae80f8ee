package io.epochstore.core.simulation;

import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.RetirementCheck;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import java.util.stream.Stream;

/** Decides when the operator may retire a log bucket, and records the live log chunks that a retired one still had. */
record RetirementChecks(RunContext run, Environment operator) implements SimulatedBuckets.Retirements {
    @Override
    public boolean isNeeded(int bucket, BucketRecord latestRecord) {
        try {
            return streamInspectors(run.store().getBackingStore())
                    .anyMatch(inspector -> RetirementCheck.needsBucket(inspector, bucket, latestRecord.number()));
        } catch (CorruptObjectException _) {
            return true;
        }
    }

    @Override
    public void onRetired(int bucket) {
        run.history().getRarePaths().add(RarePath.LOG_BUCKET_RETIRED);
        run.scheduler().start("check-retirement", () -> recordLiveLogCopies(bucket));
    }

    /** Reads a copy that has the lost objects, since the loss of a whole epoch makes the log of its predecessor look live. */
    private void recordLiveLogCopies(int retiredBucket) {
        var copy = new InMemoryObjectStore(run.simulation()::getTimeMillis);
        copy.getObjects().putAll(run.store().getBackingStore().getObjects());
        run.cluster().getLostObjects().copyReportableObjects(copy);
        try {
            streamInspectors(copy)
                    .map(ContainerInspector::getVersion)
                    .flatMap(version -> version.liveLog().stream()
                            .flatMap(chunk -> version
                                    .journal()
                                    .listLogCopies(chunk.getHeader().key())
                                    .stream()))
                    .filter(key -> key.bucket() == retiredBucket)
                    .forEach(key -> run.history().addEvent(new History.LiveLogRetired(key.format())));
        } catch (CorruptObjectException _) {
            // An injected loss hides the live log. The store checks omit the retired bucket, and so still cover it.
        }
    }

    private Stream<ContainerInspector> streamInspectors(ObjectStore objects) {
        return run.cluster().getContainerIds().stream()
                .map(containerId -> new ContainerStore(objects, SimulatedCluster.CLUSTER_ID, containerId))
                .map(store -> new ContainerInspector(store, operator, new BlockCache(0)));
    }
}
