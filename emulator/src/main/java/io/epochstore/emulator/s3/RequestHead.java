package io.epochstore.emulator.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.epochstore.emulator.control.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The request line and headers of a path-style request.
 *
 * @param method the HTTP method
 * @param headers the HTTP headers
 * @param client the application id in the User-Agent header, or empty
 * @param bucket the first path segment, or empty
 * @param key the rest of the path, or empty
 * @param parameters the decoded query
 */
public record RequestHead(
        HttpMethod method,
        HttpHeaders headers,
        String client,
        String bucket,
        String key,
        Map<String, List<String>> parameters) {
    private static final Pattern APPLICATION_ID = Pattern.compile("(?:^| )app/(\\S+)");
    private static final int MAX_PARAMETER_COUNT = 64;

    /** Parses a request, or throws {@link S3Exception} if its URI is malformed. */
    public static RequestHead parse(HttpRequest request) {
        try {
            QueryStringDecoder uri = new QueryStringDecoder(request.uri(), UTF_8, true, MAX_PARAMETER_COUNT, true);
            checkArgument(uri.path().startsWith("/"), "the path does not start with a slash");
            List<String> path = Splitter.on('/').limit(2).splitToList(uri.path().substring(1));
            Matcher applicationId = APPLICATION_ID.matcher(request.headers().get(HttpHeaderNames.USER_AGENT, ""));
            // The event log keeps the client and bucket names of a million requests, so they are interned.
            String client = applicationId.find() ? applicationId.group(1).intern() : "";
            return new RequestHead(
                    request.method(),
                    request.headers(),
                    client,
                    path.getFirst().intern(),
                    path.size() > 1 ? path.get(1) : "",
                    uri.parameters());
        } catch (IllegalArgumentException e) {
            throw new S3Exception(S3Error.INVALID_REQUEST, "URI " + request.uri() + " is invalid: " + e.getMessage());
        }
    }

    public Operation getOperation() {
        if (key.isEmpty()) {
            if (method.equals(HttpMethod.POST)) {
                return Operation.DELETE;
            }
            return method.equals(HttpMethod.GET) && !bucket.isEmpty() ? Operation.LIST : Operation.BUCKET;
        }
        return switch (method.name()) {
            case "GET" -> Operation.GET;
            case "HEAD" -> Operation.HEAD;
            case "DELETE" -> Operation.DELETE;
            default -> Operation.PUT;
        };
    }

    /** Returns the first value of a query parameter, or the empty string. */
    public String getParameter(String name) {
        return parameters.getOrDefault(name, List.of("")).getFirst();
    }
}
