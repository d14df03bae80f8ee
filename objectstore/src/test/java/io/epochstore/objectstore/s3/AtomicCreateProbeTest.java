package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.emulator.Emulator;
import io.epochstore.emulator.EmulatorOptions;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AtomicCreateProbeTest {
    @AutoClose
    private final Emulator emulator;

    @AutoClose
    private final S3Stores stores;

    AtomicCreateProbeTest() throws Exception {
        emulator = Emulator.start(
                EmulatorOptions.inMemory().withBuckets(List.of("data")).withProfile(LatencyProfile.S3_STANDARD));
        stores = S3Stores.open(
                List.of(new StoreUri("data", "", emulator.getEndpoint(), null)),
                SystemEnvironment.create(),
                ByteBufAllocator.DEFAULT,
                "test");
    }

    @Test
    void correctStorePassesDespiteLostResponsesAndKeepsNoObject() {
        emulator.getControl()
                .addFault(FaultRule.of(new FaultAction.LoseResponse()).withMaxCount(6));

        stores.verifyAtomicCreate();

        assertThat(stores.getStore().list("", null).objects()).isEmpty();
    }

    @Test
    void nonAtomicStoreFailsUnderBothKindsOfOverlap() {
        emulator.getControl().addFault(FaultRule.of(new FaultAction.NonAtomicCreate()));

        assertThatThrownBy(stores::verifyAtomicCreate)
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("simultaneous PUTs", "a fast PUT during a slow one");
        assertThat(stores.getStore().list("", null).objects()).isEmpty();
    }

    @Test
    void unavailableStoreNeitherPassesNorIsRefused() {
        emulator.getControl().addFault(FaultRule.of(new FaultAction.Fail(503)));

        assertThatThrownBy(stores::verifyAtomicCreate).isInstanceOf(ObjectStoreException.class);
    }
}
