package io.epochstore.cli.backup;

import io.epochstore.backup.SourceCluster;
import io.epochstore.cli.store.ClusterStore;
import io.epochstore.client.PinClient;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.tools.inspect.ToolObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.Routing;
import java.time.Duration;

/** A running cluster, whose nodes grant the pins and whose buckets are read directly. */
record ConnectedCluster(PinClient pins, ClusterStore store) implements SourceCluster {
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
    public BucketRecord readBuckets() {
        store.buckets().loadRecord();
        return store.buckets().getRecord();
    }
}
