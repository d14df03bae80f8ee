package io.epochstore.runtime.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Chooses ports for processes that restart on the same port. Thread-safe.
 *
 * <p>The ports lie below the kernel's ephemeral range. A port obtained by binding port 0 lies within it, so an outgoing
 * connection can take that port while the process is down.
 */
public final class LoopbackPorts {
    private static final int FIRST_PORT = 12_000;
    private static final int PORT_COUNT = 20_000;
    private static final int MAX_ATTEMPTS = 100;

    /** Starts at random, so that concurrent runs use different ports. */
    private static final AtomicInteger NEXT_INDEX =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

    private LoopbackPorts() {}

    /** Returns a port that was free during the call. It is not reserved against other processes. */
    public static int findFreePort() {
        for (int attempt = 1; ; attempt++) {
            int port = FIRST_PORT + NEXT_INDEX.getAndIncrement() % PORT_COUNT;
            try (var socket = new ServerSocket(port, /* backlog= */ 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (IOException e) {
                if (attempt == MAX_ATTEMPTS) {
                    throw new UncheckedIOException(
                            "cannot bind any of the " + attempt + " loopback ports up to " + port, e);
                }
            }
        }
    }
}
