package io.epochstore.core.format.layout;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.simulator.Simulation;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ContainerStoreTest {
    private static final String TABLE_KEY = "c0/E1/table/O0";

    @Test
    void fencedOwnerDoesNotReportDamagedObjectAsMissingAfterItsCollection() {
        new Simulation(1).run(environment -> {
            var objects = new InMemoryObjectStore(() -> 0);
            objects.getObjects().put(new EpochKey(0, 2).format(), new byte[1]);
            var store = new ContainerStore(
                    objects, new UUID(1, 2), 0, new BackoffRereader(environment, TABLE_KEY::equals, _ -> {}));
            var readCount = new AtomicInteger();

            assertThatThrownBy(() -> store.rereadAsOwner(1, () -> {
                        throw readCount.incrementAndGet() == 1
                                ? new CorruptObjectException(
                                        TABLE_KEY, "refused", CorruptObjectException.Condition.UNREADABLE)
                                : CorruptObjectException.forMissingObject(TABLE_KEY, "collected");
                    }))
                    .isInstanceOf(FencedException.class);
        });
    }
}
