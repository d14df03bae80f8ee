package io.epochstore.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PinLeaseTest {
    @Test
    void lastContainerIsNotPinnedWhileAnotherPinIsPending() {
        new Simulation(1).run(environment -> {
            List<Integer> requestedIds = new ArrayList<>();
            SourceCluster source = Reflection.newProxy(SourceCluster.class, (_, method, arguments) -> {
                if (method.getName().equals("isPinnedLast")) {
                    return arguments[0].equals(1);
                }
                requestedIds.add((int) arguments[0]);
                environment.scheduler().sleep(Duration.ofSeconds(1));
                throw new BackupFailedException("refused");
            });
            var lease = new PinLease(source, environment, Duration.ofMinutes(1), "test");

            assertThatThrownBy(() -> lease.pinContainers(List.of(0, 1, 2), _ -> false))
                    .hasMessage("refused");

            assertThat(requestedIds).containsExactlyInAnyOrder(0, 2);
        });
    }
}
