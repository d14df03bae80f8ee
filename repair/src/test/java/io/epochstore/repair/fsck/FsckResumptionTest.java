package io.epochstore.repair.fsck;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.fsck.FsckCheckpoint.Position;
import io.epochstore.repair.fsck.FsckCheckpoint.Total;
import io.epochstore.simulator.Simulation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FsckResumptionTest {
    private static final String EXPIRED_CURSOR = "expired";

    @Test
    void rejectedCursorRestartsItsContainerWithoutCountingTwice() {
        var sample = new SampleStore(_ -> {});
        sample.getObjects().put("c0/E1/pack/O9", new byte[1]);
        FsckReport expected = sample.runFsck(FsckOptions.FULL);
        var objects = new InMemoryObjectStore(() -> 0);
        objects.getObjects().putAll(sample.getObjects());
        var store = new ForwardingObjectStore(objects) {
            @Override
            public ListPage list(String prefix, @Nullable String cursor) {
                if (EXPIRED_CURSOR.equals(cursor)) {
                    throw new ObjectStoreException(ObjectStoreException.Kind.REJECTED, "invalid continuation token");
                }
                return super.list(prefix, cursor);
            }
        };
        var checkpoint = new FsckCheckpoint(
                0,
                Position.atPage(1, EXPIRED_CURSOR),
                Map.of(Total.STORED_OBJECTS, 3L),
                Map.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of());

        new Simulation(1)
                .run(environment -> assertThat(new Fsck(store, SampleStore.CLUSTER, environment, FsckOptions.FULL)
                                .resume(List.of(checkpoint)))
                        .returns(expected.problems(), FsckReport::problems)
                        .returns(expected.storedObjects(), FsckReport::storedObjects));
    }
}
