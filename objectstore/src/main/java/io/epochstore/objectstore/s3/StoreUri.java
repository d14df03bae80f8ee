package io.epochstore.objectstore.s3;

import com.google.common.base.Splitter;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The location of one bucket: {@code s3://bucket[/prefix][?endpoint=URL&region=NAME&addressing=path|virtual]}.
 *
 * @param prefix prepended to every key; empty, or ending in {@code /}
 * @param endpoint null for that of the AWS settings, or else Amazon S3
 * @param region null for the AWS default region, or for {@code us-east-1} if there is an endpoint
 * @param addressing null for the default of the endpoint
 */
public record StoreUri(
        String bucket,
        String prefix,
        @Nullable URI endpoint,
        @Nullable String region,
        @Nullable Addressing addressing) {
    private static final Pattern SYNTAX = Pattern.compile(
            "(?i:s3)://(?<bucket>[a-z0-9][a-z0-9.-]{0,62})(?<path>(?:/[\\w-][\\w.=-]{0,99}){0,8})/?(?:\\?(?<query>.*))?");
    private static final Pattern ENDPOINT_SYNTAX = Pattern.compile("https?://[^/@?#]+/?");

    /** Whether a request names its bucket in the path or in the host name. */
    public enum Addressing {
        PATH,
        VIRTUAL;

        static Optional<Addressing> parse(String text) {
            return Stream.of(values())
                    .filter(value -> value.name().equalsIgnoreCase(text))
                    .findFirst();
        }
    }

    public StoreUri(String bucket, String prefix, @Nullable URI endpoint, @Nullable String region) {
        this(bucket, prefix, endpoint, region, null);
    }

    /** Returns the location of {@code childPrefix} within this one. */
    public StoreUri appendPrefix(String childPrefix) {
        return new StoreUri(bucket, prefix + childPrefix, endpoint, region, addressing);
    }

    /** Parses a comma-separated list of distinct locations. */
    public static List<StoreUri> parseList(String text) {
        List<StoreUri> uris = Splitter.on(',')
                .trimResults()
                .splitToStream(text)
                .map(StoreUri::parse)
                .toList();
        if (uris.stream().distinct().count() < uris.size()) {
            throw createSyntaxError(text, "a bucket is listed twice");
        }
        return uris;
    }

    /** Parses one location, or throws an {@link IllegalArgumentException} that names the error. */
    public static StoreUri parse(String text) {
        if (text.contains("@")) {
            // The text is not repeated, since it probably holds a secret.
            throw new IllegalArgumentException(
                    "a store URI cannot hold credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        }
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw createSyntaxError(
                    text,
                    "expected s3://bucket[/prefix][?endpoint=URL&region=NAME], with a lower-case"
                            + " bucket and a prefix of letters, digits and the characters -_.=/");
        }
        String path = matcher.group("path");
        String query = matcher.group("query");
        Map<String, String> parameters = query == null ? Map.of() : parseQuery(text, query);
        String endpoint = parameters.get("endpoint");
        String addressing = parameters.get("addressing");
        return new StoreUri(
                matcher.group("bucket"),
                path.isEmpty() ? "" : path.substring(1) + "/",
                endpoint == null ? null : parseEndpoint(text, endpoint),
                parameters.get("region"),
                addressing == null
                        ? null
                        : Addressing.parse(addressing)
                                .orElseThrow(() -> createSyntaxError(text, "addressing must be path or virtual")));
    }

    @Override
    public String toString() {
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        if (endpoint != null) {
            query.add("endpoint=" + endpoint);
        }
        if (region != null) {
            query.add("region=" + region);
        }
        if (addressing != null) {
            query.add("addressing=" + addressing.name().toLowerCase(Locale.ROOT));
        }
        return "s3://" + bucket + (prefix.isEmpty() ? "" : "/" + prefix.substring(0, prefix.length() - 1)) + query;
    }

    private static Map<String, String> parseQuery(String text, String query) {
        Map<String, String> parameters = new HashMap<>();
        for (String parameter : Splitter.on('&').omitEmptyStrings().split(query)) {
            String[] parts = parameter.split("=", 2);
            if (parts.length < 2
                    || parts[1].isEmpty()
                    || !List.of("endpoint", "region", "addressing").contains(parts[0])) {
                throw createSyntaxError(
                        text,
                        "parameter '" + parameter + "' is not endpoint=URL, region=NAME or addressing=path|virtual");
            }
            if (parameters.put(parts[0], parts[1]) != null) {
                throw createSyntaxError(text, "parameter '" + parts[0] + "' is repeated");
            }
        }
        return parameters;
    }

    private static URI parseEndpoint(String text, String endpoint) {
        if (!ENDPOINT_SYNTAX.matcher(endpoint).matches()) {
            throw createSyntaxError(text, "endpoint must be http://host[:port] or https://host[:port]");
        }
        try {
            return new URI(endpoint.replaceFirst("/$", "")).parseServerAuthority();
        } catch (URISyntaxException exception) {
            throw createSyntaxError(text, "endpoint: " + exception.getReason());
        }
    }

    private static IllegalArgumentException createSyntaxError(String text, String reason) {
        return new IllegalArgumentException("invalid store URI '" + text + "': " + reason);
    }
}
