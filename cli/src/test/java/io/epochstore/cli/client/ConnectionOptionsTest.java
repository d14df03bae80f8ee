package io.epochstore.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionOptionsTest {
    @Test
    void subscriptionWindowFitsTheHeap() {
        assertThat(ConnectionOptions.computeSubscriptionWindowBytes(128 << 20)).isEqualTo(16 << 20);
        assertThat(ConnectionOptions.computeSubscriptionWindowBytes(Long.MAX_VALUE))
                .isEqualTo(128 << 20);
    }
}
