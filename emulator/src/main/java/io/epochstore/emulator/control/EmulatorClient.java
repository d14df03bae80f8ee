package io.epochstore.emulator.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/**
 * Controls an emulator in another process over HTTP. Calls block. They throw {@link UncheckedIOException} if the
 * emulator is unreachable, and {@link IllegalArgumentException} if it refuses the request.
 */
public final class EmulatorClient implements EmulatorControl, AutoCloseable {
    /** The path prefix of control requests. No valid bucket name starts with an underscore. */
    public static final String PATH_PREFIX = "/_control/";

    /** Carries the emulator's token. This client takes the value from where the AWS SDK takes its session token. */
    public static final String TOKEN_HEADER = "x-amz-security-token";

    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final URI endpoint;
    private final String token =
            System.getProperty("aws.sessionToken", System.getenv().getOrDefault("AWS_SESSION_TOKEN", ""));
    private final HttpClient httpClient = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT)
            .build();

    /** Creates a client of the emulator whose S3 endpoint is {@code endpoint}, such as {@code http://127.0.0.1:9000}. */
    public EmulatorClient(URI endpoint) {
        this.endpoint = endpoint;
    }

    @Override
    public void setProfile(LatencyProfile profile) {
        sendRequest("PUT", "profile", profile.toString());
    }

    @Override
    public long addFault(FaultRule rule) {
        return parseResponse(
                sendRequest("POST", "faults", JSON.valueToTree(rule).toString()), Long.class);
    }

    @Override
    public long getMatchCount(long faultId) {
        return parseResponse(sendRequest("GET", "faults/match-count?id=" + faultId, ""), Long.class);
    }

    @Override
    public void disableFault(long faultId) {
        sendRequest("POST", "faults/disable?id=" + faultId, "");
    }

    @Override
    public void removeFault(long faultId) {
        sendRequest("POST", "faults/remove?id=" + faultId, "");
    }

    @Override
    public void clearFaults() {
        sendRequest("DELETE", "faults", "");
    }

    @Override
    public void loadVirtualObjects() {
        sendRequest("POST", "virtual-objects/load", "");
    }

    @Override
    public EmulatorStatistics getStatistics() {
        return parseResponse(sendRequest("GET", "statistics", ""), EmulatorStatistics.class);
    }

    @Override
    public EventPage getEvents(long fromSequence) {
        return parseResponse(sendRequest("GET", "events?from=" + fromSequence, ""), EventPage.class);
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    private byte[] sendRequest(String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(endpoint.resolve(PATH_PREFIX + path))
                .method(method, BodyPublishers.ofString(body))
                .header("Content-Type", "application/json")
                .header(TOKEN_HEADER, "https".equals(endpoint.getScheme()) ? token : "")
                .timeout(TIMEOUT)
                .build();
        try {
            HttpResponse<byte[]> response = httpClient.send(request, BodyHandlers.ofByteArray());
            if (response.statusCode() / 100 != 2) {
                throw new IllegalArgumentException(request + " returned HTTP " + response.statusCode() + ": "
                        + new String(response.body(), UTF_8));
            }
            return response.body();
        } catch (IOException e) {
            throw new UncheckedIOException(request + " failed", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UncheckedIOException(new InterruptedIOException(request + " was interrupted"));
        }
    }

    private <T> T parseResponse(byte[] body, Class<T> type) {
        try {
            return JSON.readValue(body, type);
        } catch (IOException e) {
            throw new UncheckedIOException("response of " + endpoint + " is not a valid " + type.getSimpleName(), e);
        }
    }
}
