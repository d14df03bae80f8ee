package io.epochstore.harness.load;

import com.google.protobuf.ByteString;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.TailTrace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Compares delivered bytes off the clients' threads. It visits only the subscriptions that have unchecked ones. Thread-safe. */
final class DeliveryChecker {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** One task compares about 1 GB/s. */
    private static final int CORES_PER_TASK = 4;

    private final Queue<TailTrace> uncheckedTails = new ConcurrentLinkedQueue<>();

    DeliveryChecker(TaskGroup tasks) {
        for (int count = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_TASK); count > 0; count--) {
            tasks.startTask("tail comparison", this::checkDeliveries);
        }
    }

    void recordDelivery(TailTrace tail, long offset, ByteString data) {
        if (tail.recordDelivery(offset, data.asReadOnlyByteBuffer(), RunClock.readMicros())) {
            uncheckedTails.add(tail);
        }
    }

    private void checkDeliveries() throws InterruptedException {
        List<TailTrace> unacknowledged = new ArrayList<>();
        while (true) {
            Thread.sleep(CHECK_INTERVAL);
            // The limit lets the postponed ones return to a queue that never becomes empty.
            for (int remaining = uncheckedTails.size(); remaining > 0; remaining--) {
                TailTrace tail = uncheckedTails.poll();
                if (tail != null && tail.checkDeliveries()) {
                    unacknowledged.add(tail);
                }
            }
            uncheckedTails.addAll(unacknowledged);
            unacknowledged.clear();
        }
    }
}
