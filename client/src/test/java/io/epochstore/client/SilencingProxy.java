package io.epochstore.client;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A TCP proxy for one node that can discard the traffic of connections without closing them. */
final class SilencingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<Socket> openSockets = ConcurrentHashMap.newKeySet();
    private final Set<Socket> silentSockets = ConcurrentHashMap.newKeySet();
    private volatile boolean newConnectionsSilent;
    private volatile long delayNanosPerByte;
    private volatile int maxReadBytes = Integer.MAX_VALUE;

    SilencingProxy(ScriptedNode node) throws IOException {
        int nodePort = HostAndPort.fromString(node.getAddress()).getPort();
        startTask(() -> {
            while (true) {
                Socket fromClient = listener.accept();
                var toNode = new Socket(listener.getInetAddress(), nodePort);
                startTransfer(fromClient, toNode);
                startTransfer(toNode, fromClient);
            }
        });
    }

    String getAddress() {
        return HostAndPort.fromParts(listener.getInetAddress().getHostAddress(), listener.getLocalPort())
                .toString();
    }

    void silenceOpenConnections() {
        silentSockets.addAll(openSockets);
    }

    void setNewConnectionsSilent(boolean silent) {
        newConnectionsSilent = silent;
    }

    /** Silences each connection once more than {@code bytes} arrive on it at once, as a path that drops large packets does. */
    void setMaxReadBytes(int bytes) {
        maxReadBytes = bytes;
    }

    void setBytesPerSecond(int bytesPerSecond) {
        delayNanosPerByte = TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdown();
        for (Socket socket : openSockets) {
            socket.close();
        }
    }

    private void startTransfer(Socket source, Socket target) {
        openSockets.add(source);
        if (newConnectionsSilent) {
            silentSockets.add(source);
        }
        startTask(() -> {
            try (target) {
                byte[] buffer = new byte[64 << 10];
                int length;
                while ((length = source.getInputStream().read(buffer)) > 0) {
                    TimeUnit.NANOSECONDS.sleep(length * delayNanosPerByte);
                    if (length > maxReadBytes) {
                        silentSockets.add(source);
                    }
                    if (!silentSockets.contains(source)) {
                        target.getOutputStream().write(buffer, 0, length);
                    }
                }
                return null;
            }
        });
    }

    /** Each task ends with an exception when its socket closes. */
    private void startTask(Callable<?> task) {
        var unused = threads.submit(task);
    }
}
