package io.epochstore.runtime.network;

import com.google.common.collect.Range;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Chooses ports for processes that restart on the same port. Thread-safe.
 *
 * <p>The ports lie outside the kernel's ephemeral range. A port obtained by binding port 0 lies within it, so an outgoing
 * connection can take that port while the process is down.
 */
public final class LoopbackPorts {
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final Range<Integer> IANA_EPHEMERAL_PORTS = Range.closed(49_152, 65_535);

    /** Above the default ports of nodes and ZooKeeper. */
    private static final int FIRST_PORT = 7_500;

    private static final int LAST_PORT = 65_535;
    private static final int MIN_CANDIDATE_COUNT = 1_000;
    private static final int MAX_ATTEMPTS = 100;
    private static final int[] CANDIDATES = listCandidates(readEphemeralRange());

    /** Starts at random, so that concurrent runs use different ports. */
    private static final AtomicInteger NEXT_INDEX =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(CANDIDATES.length));

    private LoopbackPorts() {}

    /** Returns a port that was free during the call. It is not reserved against other processes. */
    public static int findFreePort() {
        for (int attempt = 1; ; attempt++) {
            int port = CANDIDATES[NEXT_INDEX.getAndIncrement() % CANDIDATES.length];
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

    /** Returns whether {@code port} was free during the call. */
    public static boolean isPortFree(int port) {
        try (var _ = new ServerSocket(port, /* backlog= */ 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }

    /** If nearly all ports are ephemeral, returns those that Linux's {@code connect} takes last: it prefers the lowest port's parity. */
    static int[] listCandidates(Range<Integer> ephemeralPorts) {
        int[] outsidePorts = IntStream.rangeClosed(FIRST_PORT, LAST_PORT)
                .filter(port -> !ephemeralPorts.contains(port))
                .toArray();
        return outsidePorts.length >= MIN_CANDIDATE_COUNT
                ? outsidePorts
                : IntStream.rangeClosed(FIRST_PORT, LAST_PORT)
                        .filter(port -> (port - ephemeralPorts.lowerEndpoint()) % 2 != 0)
                        .toArray();
    }

    private static Range<Integer> readEphemeralRange() {
        try (var scanner = new Scanner(EPHEMERAL_RANGE_FILE, StandardCharsets.US_ASCII)) {
            return Range.closed(scanner.nextInt(), scanner.nextInt());
        } catch (IOException notLinux) {
            return IANA_EPHEMERAL_PORTS;
        }
    }
}
