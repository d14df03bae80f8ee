package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Answers each connection to a loopback port with the same bytes, which need not be valid HTTP. Thread-safe. */
final class FixedResponseServer implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    private final Map<String, String> responsesByPathPrefix = new ConcurrentHashMap<>();
    private volatile String response = "";
    private volatile String lastRequestHead = "";

    FixedResponseServer() throws IOException {
        Thread.startVirtualThread(this::serveConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    String getLastRequestHead() {
        return lastRequestHead;
    }

    void setResponse(int statusCode, String body, String... headers) {
        String headerLines =
                Arrays.stream(headers).map(header -> header + "\r\n").collect(Collectors.joining());
        setRawResponse("HTTP/1.1 %d Status\r\nConnection: close\r\nContent-Length: %d\r\n%s\r\n%s"
                .formatted(statusCode, body.length(), headerLines, body));
    }

    /** Keeps the present response for the requests whose path starts with {@code pathPrefix}. */
    void retainResponse(String pathPrefix) {
        responsesByPathPrefix.put(pathPrefix, response);
    }

    void setRawResponse(String text) {
        response = text;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private String selectResponse() {
        return responsesByPathPrefix.entrySet().stream()
                .filter(entry -> lastRequestHead.contains(" " + entry.getKey()))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(response);
    }

    private void serveConnections() {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
                lastRequestHead =
                        request.lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining("\n"));
                socket.getOutputStream().write(selectResponse().getBytes(ISO_8859_1));
                socket.shutdownOutput();
                // Closing with an unread request body would reset the connection.
                request.transferTo(Writer.nullWriter());
            } catch (IOException _) {
                // The client has reset the connection, or the listener is closed.
            }
        }
    }
}
