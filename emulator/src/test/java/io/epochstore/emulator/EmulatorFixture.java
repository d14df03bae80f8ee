package io.epochstore.emulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.emulator.control.EmulatorClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** An emulator with the bucket {@code data}, its remote control client, and a plain HTTP client named {@code node-1}. */
final class EmulatorFixture implements AutoCloseable {
    final Emulator emulator;
    final EmulatorClient control;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    EmulatorFixture(EmulatorOptions options) throws IOException {
        emulator = Emulator.start(options.withBuckets(List.of("data")));
        control = new EmulatorClient(emulator.getEndpoint());
    }

    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }

    /** Returns an AWS SDK client without retries. The caller closes it. */
    S3Client createSdkClient() {
        return S3Client.builder()
                .endpointOverride(emulator.getEndpoint())
                .forcePathStyle(true)
                .overrideConfiguration(settings -> settings.retryStrategy(retries -> retries.maxAttempts(1)))
                .region(Region.US_EAST_1)
                .credentialsProvider(() -> AwsBasicCredentials.create("test", "test"))
                .build();
    }

    CompletableFuture<HttpResponse<String>> startRequest(String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(emulator.getEndpoint() + path))
                .method(method, BodyPublishers.ofString(body))
                .header("User-Agent", "test/1 app/node-1 m/E");
        for (int index = 0; index < headers.length; index += 2) {
            request.setHeader(headers[index], headers[index + 1]);
        }
        return httpClient.sendAsync(request.build(), BodyHandlers.ofString());
    }

    HttpResponse<String> sendRequest(String method, String path, String body, String... headers) {
        return startRequest(method, path, body, headers).join();
    }

    int putObject(String key, String content) {
        return sendRequest("PUT", "/data/" + key, content, "If-None-Match", "*").statusCode();
    }

    HttpResponse<String> getObject(String key, String... headers) {
        return sendRequest("GET", "/data/" + key, "", headers);
    }

    /** Opens a connection and sends {@code text} verbatim. */
    Socket sendRawBytes(String text) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), emulator.getEndpoint().getPort());
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
        control.close();
        emulator.close();
    }
}
