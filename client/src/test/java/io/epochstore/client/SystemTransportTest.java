package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SystemTransportTest {
    @Test
    void unlimitedDelayComparesAboveAnOverdueTask() {
        long overdueNanos = -Duration.ofDays(1).toNanos();

        assertThat(SystemTransport.toDelayNanos(Duration.ofMillis(Long.MAX_VALUE)) - overdueNanos)
                .isPositive();
    }
}
