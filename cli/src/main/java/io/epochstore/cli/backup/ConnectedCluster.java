package io.epochstore.cli.backup;

import io.epochstore.backup.HoldSource;
import io.epochstore.backup.SourceCluster;
import io.epochstore.cli.store.ClusterStore;
import io.epochstore.client.PinClient;
import io.epochstore.client.RuleClient;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.tools.inspect.ToolObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.Routing;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/** A running cluster, whose nodes grant the pins and whose buckets are read directly. */
record ConnectedCluster(PinClient pins, RuleClient rules, ClusterStore store) implements SourceCluster {
    @Override
    public byte[] createPin(int containerId, long pinId, Duration timeout, String reason) {
        return pins.createPin(containerId, pinId, timeout, reason).join();
    }

    @Override
    public boolean renewPin(int containerId, long pinId) {
        return pins.renewPin(containerId, pinId).join();
    }

    @Override
    public void releasePin(int containerId, long pinId) {
        pins.releasePin(containerId, pinId).join();
    }

    @Override
    public boolean isPinnedLast(int containerId) {
        return containerId
                == Routing.getContainerOfName(
                        KafkaSegments.CATALOG_NAME, store.cluster().containerCount());
    }

    @Override
    public ObjectStore getObjects() {
        return new ToolObjectStore(store.objects(), store.buckets(), damage -> damage);
    }

    @Override
    public String getStoreUris() {
        return store.stores().getBuckets().stream().map(ObjectStore::getUri).collect(Collectors.joining(","));
    }

    /** A follower prunes too often to read the live log of every container, so this asks the nodes. */
    @Override
    public HoldSource readHolds() {
        List<SegmentRule.Key> holds;
        try {
            holds = rules.listHolds().join().stream()
                    .map(hold -> new SegmentRule.Key(
                            hold.holdName(),
                            hold.selector().name(),
                            hold.selector().isPrefix()))
                    .toList();
        } catch (CompletionException failure) {
            LoggerFactory.getLogger(ConnectedCluster.class).warn("Cannot list the holds: {}", failure.getMessage());
            return HoldSource.UNAVAILABLE;
        }
        int containerCount = store.cluster().containerCount();
        return containerId -> Optional.of(holds.stream()
                .filter(key -> key.isPrefix() || Routing.getContainerOfName(key.name(), containerCount) == containerId)
                .toList());
    }

    @Override
    public BucketRecord readBuckets() {
        store.buckets().loadRecord();
        return store.buckets().getRecord();
    }
}
