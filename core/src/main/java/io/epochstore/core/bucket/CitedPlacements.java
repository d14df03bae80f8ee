package io.epochstore.core.bucket;

import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.KeyListing;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The placement in each container's last intact epoch record. In a backup, these may cite bucket records that it lacks. */
public record CitedPlacements(List<EpochPlacement> placements) {
    private static final int MAX_CONCURRENT_CONTAINERS = 16;

    /** Reads only the format buckets. Blocks. */
    static CitedPlacements readFrom(ObjectStore store, ClusterRecord cluster, Environment environment) {
        return new CitedPlacements(Parallel.map(
                environment.scheduler(),
                "read-placement",
                MAX_CONCURRENT_CONTAINERS,
                IntStream.range(0, cluster.containerCount()).boxed().toList(),
                containerId -> readPlacement(new ContainerStore(
                        store, cluster.clusterId(), containerId, Rereader.withBackoff(environment)))));
    }

    int getMaxRecordNumber() {
        return placements.stream()
                .mapToInt(EpochPlacement::bucketRecordNumber)
                .max()
                .orElse(0);
    }

    int getMaxBucketIndex() {
        return placements.stream()
                .mapToInt(placement -> placement.logBuckets().stream().reduce(placement.journalBucket(), Math::max))
                .max()
                .orElse(0);
    }

    boolean hasJournalIn(int bucket) {
        return placements.stream().anyMatch(placement -> placement.journalBucket() == bucket);
    }

    /** Lists, because the epoch records of a backup may have gaps. */
    public static EpochPlacement readPlacement(ContainerStore store) {
        String recordKey = new EpochKey(store.containerId(), 0).format();
        return KeyListing.streamKeys(store.objects(), recordKey.substring(0, recordKey.lastIndexOf('/') + 1))
                .flatMap(key -> ChunkKey.parse(key).stream())
                .map(ChunkKey::epoch)
                .sorted(Comparator.reverseOrder())
                .flatMap(epoch -> EpochRecord.readIfIntact(store, epoch).stream())
                .findFirst()
                .map(found -> found.snapshot().placement())
                .orElse(EpochPlacement.HASHED);
    }
}
