package io.epochstore.localcluster;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;

/**
 * Forwards loopback connections to one target. Thread-safe.
 *
 * <p>While its {@link Gate} blocks, a connection delivers neither bytes nor its closure in either direction, and it
 * continues afterwards. Endpoints observe the same when a network drops packets and TCP retransmits them later.
 */
final class TcpProxy implements AutoCloseable {
    /** Decides when traffic is forwarded. */
    interface Gate {
        /** Blocks while connections that originate from {@code source} are partitioned from the target. */
        void awaitOpen(InetAddress source) throws InterruptedException;
    }

    private static final int BUFFER_BYTES = 16 * 1024;
    private static final int BACKLOG = 256;

    private final ServerSocket listener;
    private final Future<String> targetAddress;
    private final Gate gate;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    /** Listens on {@code port}, or on a free port if it is 0. Connections wait until the target is known. */
    TcpProxy(int port, Future<String> targetAddress, Gate gate) {
        this.targetAddress = targetAddress;
        this.gate = gate;
        try {
            listener = new ServerSocket(port, BACKLOG, InetAddress.getLoopbackAddress());
        } catch (IOException e) {
            throw new ClusterException("cannot listen on loopback port " + port, e);
        }
        threads.execute(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    String getAddress() {
        return HostAndPort.fromParts(listener.getInetAddress().getHostAddress(), getPort())
                .toString();
    }

    /** Closes the listener and all connections: interrupting a virtual thread closes the socket that it blocks on. */
    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void acceptConnections() {
        try (listener) {
            while (!threads.isShutdown()) {
                Socket source = listener.accept();
                threads.execute(() -> serveConnection(source));
            }
        } catch (IOException | RejectedExecutionException _) {
            // The proxy was closed.
        }
    }

    private void serveConnection(Socket source) {
        InetAddress origin = source.getInetAddress();
        try (source;
                Socket target = new Socket()) {
            gate.awaitOpen(origin);
            HostAndPort address = HostAndPort.fromString(targetAddress.get());
            target.connect(new InetSocketAddress(address.getHost(), address.getPort()));
            threads.execute(() -> forwardBytes(target, source, origin));
            forwardBytes(source, target, origin);
        } catch (IOException | ExecutionException | InterruptedException | RejectedExecutionException _) {
            // The target is down or the proxy was closed. Closing the source reports it.
        }
    }

    private void forwardBytes(Socket from, Socket to, InetAddress origin) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (to) {
            try {
                to.setTcpNoDelay(true);
                InputStream input = from.getInputStream();
                for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
                    gate.awaitOpen(origin);
                    to.getOutputStream().write(buffer, 0, length);
                }
            } finally {
                if (!threads.isShutdown()) {
                    gate.awaitOpen(origin);
                }
            }
        } catch (IOException | InterruptedException _) {
            // One side or the proxy was closed. Closing the other side reports it.
        }
    }
}
