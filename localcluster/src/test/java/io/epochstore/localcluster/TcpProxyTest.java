package io.epochstore.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TcpProxyTest {
    private final Semaphore arrivals = new Semaphore(0);
    private final Semaphore permits = new Semaphore(1);

    @Test
    void holdsBytesInBothDirectionsUntilTheGateOpens() throws IOException, InterruptedException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket listener = new ServerSocket(0, 1, loopback);
                TcpProxy proxy = new TcpProxy(
                        0,
                        CompletableFuture.completedFuture(loopback.getHostAddress() + ":" + listener.getLocalPort()),
                        _ -> awaitPermit());
                Socket client = new Socket(loopback, proxy.getPort());
                Socket server = listener.accept()) {
            client.getOutputStream().write(1);
            server.getOutputStream().write(2);
            arrivals.acquire(3);
            assertThat(server.getInputStream().available()).isZero();
            assertThat(client.getInputStream().available()).isZero();

            permits.release(2);
            assertThat(server.getInputStream().read()).isEqualTo(1);
            assertThat(client.getInputStream().read()).isEqualTo(2);
        }
    }

    private void awaitPermit() throws InterruptedException {
        arrivals.release();
        permits.acquire();
    }
}
