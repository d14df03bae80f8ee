package io.epochstore.server.assignment;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.apache.zookeeper.ZooDefs.OpCode;

/** Forwards connections to a ZooKeeper server on loopback, and can delay a transaction or close its connection. Thread-safe. */
final class ZooKeeperProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final int serverPort;
    private final Semaphore connectionPermits;
    private volatile BooleanSupplier transactionFilter = () -> true;

    /** Closes each connection beyond {@code maxConnectionCount} at once, as a server with {@code maxClientCnxns} does. */
    ZooKeeperProxy(int serverPort, int maxConnectionCount) throws IOException {
        this.serverPort = serverPort;
        this.connectionPermits = new Semaphore(maxConnectionCount);
        Thread.startVirtualThread(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** {@code filter} runs before each transaction and may block. If it returns false, the connection closes instead. */
    void setTransactionFilter(BooleanSupplier filter) {
        transactionFilter = filter;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                if (connectionPermits.tryAcquire()) {
                    Thread.startVirtualThread(() -> forwardRequests(client));
                } else {
                    client.close();
                }
            }
        } catch (IOException _) {
            // The listener is closed.
        }
    }

    private void forwardRequests(Socket client) {
        try (client;
                var server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
            Thread.startVirtualThread(() -> forwardResponses(server, client));
            var input = new DataInputStream(client.getInputStream());
            // The first packet has no request header.
            for (boolean hasHeader = false; ; hasHeader = true) {
                int length = input.readInt();
                ByteBuffer packet = ByteBuffer.allocate(Integer.BYTES + length).putInt(length);
                input.readFully(packet.array(), Integer.BYTES, length);
                if (hasHeader
                        && packet.getInt(2 * Integer.BYTES) == OpCode.multi
                        && !transactionFilter.getAsBoolean()) {
                    return;
                }
                server.getOutputStream().write(packet.array());
            }
        } catch (IOException _) {
            // One side has closed the connection.
        } finally {
            connectionPermits.release();
        }
    }

    private static void forwardResponses(Socket server, Socket client) {
        try (client) {
            server.getInputStream().transferTo(client.getOutputStream());
        } catch (IOException _) {
            // One side has closed the connection.
        }
    }
}
