package io.epochstore.verifier.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteStreams;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import io.netty.handler.codec.DateFormatter;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An HTTP proxy on loopback that can block requests, delay responses, shift Date headers, and stall PUTs halfway through
 * their bodies, as if the sender were paused at that byte. Each connection carries one request. Thread-safe.
 */
final class StoreProxy implements AutoCloseable {
    /** The prefix of every node id. */
    static final String ALL_NODES = "node-";

    static final int CREATED_STATUS = 200;
    private static final int EXISTS_STATUS = 412;
    private static final int STATUS_PREFIX_BYTES = "HTTP/1.1 200".length();
    private static final int MAX_HEAD_BYTES = 65_536;
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");
    private static final Pattern DATE = Pattern.compile("(?im)^date: *(.+)");
    private static final Pattern PUT_KEY = Pattern.compile("^PUT \\S*/(c\\d+/E\\d+/(\\w+)/\\S+)");

    private final URI store;
    private final ServerSocket listener = new ServerSocket(0, 4096, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, String> nodeIdByStalledPath = new ConcurrentHashMap<>();
    private final List<Upload> uploads = new CopyOnWriteArrayList<>();
    private final CountDownLatch release = new CountDownLatch(1);
    private final Map<String, String> nodeIdByBlockedPath = new ConcurrentHashMap<>();
    private volatile Duration clockError = Duration.ZERO;
    private volatile Duration responseDelay = Duration.ZERO;

    /** A stalled PUT, with the HTTP status that the store gives it after its release. */
    record Upload(String kind, String key, CompletableFuture<Integer> status) {}

    StoreProxy(URI store) throws IOException {
        this.store = store;
        threads.execute(this::acceptConnections);
    }

    String getEndpoint() {
        return "http://" + HostAndPort.fromParts(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
    }

    /** Stalls the later PUTs of {@code nodeId} whose key has the components {@code path}. */
    void stallUploads(String nodeId, String path) {
        nodeIdByStalledPath.put(path, nodeId);
    }

    /** Closes the connection of each request of {@code nodeId} whose key has the components {@code path}. */
    void blockRequests(String nodeId, String path) {
        nodeIdByBlockedPath.put(path, nodeId);
    }

    void unblockRequests(String path) {
        nodeIdByBlockedPath.remove(path);
    }

    /** Adds {@code error} to the Date header of later responses. */
    void setClockError(Duration error) {
        clockError = error;
    }

    void setResponseDelay(Duration delay) {
        responseDelay = delay;
    }

    List<Upload> getStalledUploads() {
        return List.copyOf(uploads);
    }

    void releaseUploads() {
        nodeIdByStalledPath.clear();
        release.countDown();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private void acceptConnections() {
        try {
            while (!listener.isClosed()) {
                Socket node = listener.accept();
                threads.execute(() -> serveConnection(node));
            }
        } catch (IOException | RejectedExecutionException _) {
            // The proxy was closed.
        }
    }

    private void serveConnection(Socket node) {
        try (node) {
            var input = new BufferedInputStream(node.getInputStream());
            String head = readHead(input)
                    .replaceAll("(?im)^connection:.*\r\n", "")
                    .replace("\r\n\r\n", "\r\nConnection: close\r\n\r\n");
            if (matchesRule(nodeIdByBlockedPath, head)) {
                return;
            }
            Matcher length = CONTENT_LENGTH.matcher(head);
            byte[] body = new byte[length.find() ? Integer.parseInt(length.group(1)) : 0];
            ByteStreams.readFully(input, body);
            byte[] request = Bytes.concat(head.getBytes(ISO_8859_1), body);
            Matcher put = PUT_KEY.matcher(head);
            byte[] response = put.find() && matchesRule(nodeIdByStalledPath, head)
                    ? sendStalled(
                            request, body.length / 2, new Upload(put.group(2), put.group(1), new CompletableFuture<>()))
                    : sendRequest(request);
            Thread.sleep(responseDelay);
            node.getOutputStream().write(shiftDate(response));
        } catch (IOException | InterruptedException _) {
            // The node observes a closed connection and retries.
        }
    }

    /** If the store aborts the idle upload, it is sent again in full: the worst case is a chunk that does arrive. */
    private byte[] sendStalled(byte[] request, int withheldBytes, Upload upload)
            throws IOException, InterruptedException {
        byte[] response;
        try (var socket = new Socket(store.getHost(), store.getPort())) {
            socket.getOutputStream().write(request, 0, request.length - withheldBytes);
            uploads.add(upload);
            release.await();
            socket.getOutputStream().write(request, request.length - withheldBytes, withheldBytes);
            response = socket.getInputStream().readAllBytes();
        } catch (IOException _) {
            response = new byte[0];
        }
        if (parseStatus(response) != CREATED_STATUS && parseStatus(response) != EXISTS_STATUS) {
            response = sendRequest(request);
        }
        upload.status().complete(parseStatus(response));
        return response;
    }

    private byte[] sendRequest(byte[] request) throws IOException {
        var response = new ByteArrayOutputStream();
        try (var socket = new Socket(store.getHost(), store.getPort())) {
            try {
                socket.getOutputStream().write(request);
            } finally {
                socket.getInputStream().transferTo(response);
            }
        } catch (SocketException _) {
            // A store may answer and reset the connection before it has read the body.
        }
        return response.toByteArray();
    }

    private byte[] shiftDate(byte[] response) {
        return DATE.matcher(new String(response, ISO_8859_1))
                .replaceFirst(header -> "Date: "
                        + DateFormatter.format(Date.from(DateFormatter.parseHttpDate(header.group(1))
                                .toInstant()
                                .plus(clockError))))
                .getBytes(ISO_8859_1);
    }

    private static boolean matchesRule(Map<String, String> nodeIdByPath, String head) {
        return nodeIdByPath.entrySet().stream()
                .anyMatch(rule -> head.contains("/" + rule.getKey() + "/") && head.contains("app/" + rule.getValue()));
    }

    /** Returns 0 if {@code response} has no status. */
    private static int parseStatus(byte[] response) {
        return response.length < STATUS_PREFIX_BYTES
                ? 0
                : Integer.parseInt(new String(response, STATUS_PREFIX_BYTES - 3, 3, ISO_8859_1));
    }

    private static String readHead(InputStream input) throws IOException {
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            int value = input.read();
            if (value < 0 || head.length() == MAX_HEAD_BYTES) {
                throw new EOFException("request head is incomplete after " + head.length() + " bytes");
            }
            head.append((char) value);
        }
        return head.toString();
    }
}
