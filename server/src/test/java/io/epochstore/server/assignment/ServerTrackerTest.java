package io.epochstore.server.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.apache.zookeeper.client.HostProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ServerTrackerTest {
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void spinDelayAppliesOnlyAfterFailedAttempt() {
        HostProvider hosts = new ServerTracker().createHostProvider("127.0.0.1:2181");
        InetSocketAddress server = hosts.next(0);
        hosts.onConnected();

        assertThat(hosts.next(Duration.ofMinutes(1).toMillis())).isEqualTo(server);

        var stopwatch = Stopwatch.createStarted();
        assertThat(hosts.next(100)).isEqualTo(server);
        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(100));
    }
}
