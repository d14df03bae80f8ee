package io.epochstore.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.runtime.TickInput;
import io.epochstore.simulator.Simulation;
import org.junit.jupiter.api.Test;

class HandoffPollerTest implements TickInput {
    private int readCount;
    private boolean readsOnArrival = true;

    @Test
    void pollsUntilTheLastHandoffEndsAndLeavesNoSocketDeferred() {
        new Simulation(1).run(environment -> {
            Multiset<Integer> expeditedIds = HashMultiset.create();
            var poller = new HandoffPoller(this, environment.scheduler().newSerialExecutor(), expeditedIds::add);
            poller.setMoving(1, true);
            poller.setMoving(2, true);
            poller.setMoving(1, false);
            environment.scheduler().sleep(HandoffPoller.INTERVAL.multipliedBy(100));
            assertThat(readCount).isBetween(90, 101);
            assertThat(expeditedIds.count(1)).isOne();
            assertThat(expeditedIds.count(2)).isEqualTo(readCount - 1);

            poller.setMoving(2, false);
            environment.scheduler().sleep(HandoffPoller.INTERVAL.multipliedBy(100));
            assertThat(readCount).isLessThanOrEqualTo(102);
            assertThat(readsOnArrival).isTrue();
        });
    }

    @Override
    public void readSockets(Runnable onRead) {
        readCount++;
        readsOnArrival = false;
        onRead.run();
    }

    @Override
    public void resumeReadingOnArrival() {
        readsOnArrival = true;
    }
}
