package io.epochstore.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class HeapMonitorTest {
    private static final int LIVE_BYTES = 64 << 20;

    @Test
    void fullCollectionReportsTheSpaceThatLiveDataLeaves() throws InterruptedException {
        BlockingQueue<Long> freeBytes = new LinkedBlockingQueue<>();
        byte[] live = new byte[LIVE_BYTES];
        try (var _ = new HeapMonitor(freeBytes::add)) {
            System.gc();

            assertThat(freeBytes.take()).isLessThan(Runtime.getRuntime().maxMemory() * 3 / 4 - LIVE_BYTES);
        } finally {
            Reference.reachabilityFence(live);
        }
    }
}
