package io.epochstore.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.epochstore.core.api.NameScope;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A node's statement that it has authenticated {@code principal}, and has authorized one call within {@code limit}.
 *
 * <p>It replaces the token in the {@code authorization} header. A node that does not know the scheme therefore refuses the call,
 * where it would ignore another header and apply the rights of the forwarding node.
 */
public record Delegation(String principal, Limit limit) {
    /** The principal of a node that acts for itself. No grant can name it, so no client's call is forwarded with it. */
    public static final String NODE_PRINCIPAL = "";

    /** What {@link #NODE_PRINCIPAL} administers: the partitions and the catalog of Kafka topics. */
    public static final NameScope NODE_SCOPE = new NameScope(List.of("kafka/", NameScope.INTERNAL_PREFIX));

    private static final String SCHEME_PREFIX = "Forwarded ";
    private static final String DIGEST_SCHEME_PREFIX = "Forwarded-Digest ";

    /** Half of what a node accepts for all headers of a call. */
    private static final int MAX_HEADER_LENGTH = 4 << 10;

    /** The names on which the forwarding node has authorized the call. */
    public sealed interface Limit {
        /** Returns the prefixes of the names that both this limit and {@code granted} contain. */
        Stream<String> intersectWith(NameScope granted);
    }

    private record Prefixes(NameScope scope) implements Limit {
        @Override
        public Stream<String> intersectWith(NameScope granted) {
            return Stream.concat(
                    granted.prefixes().stream().filter(scope::contains),
                    scope.prefixes().stream().filter(granted::contains));
        }
    }

    /** Stands for prefixes that do not fit in a header. It permits nothing unless the receiver grants the same ones. */
    private record Digest(String hash) implements Limit {
        @Override
        public Stream<String> intersectWith(NameScope granted) {
            return hash.equals(hashScope(granted)) ? granted.prefixes().stream() : Stream.empty();
        }
    }

    /** Returns whether a node acts for itself. Without authentication, a client's call has that principal too, but not that limit. */
    boolean isOfNode() {
        return principal.equals(NODE_PRINCIPAL) && limit.equals(new Prefixes(NODE_SCOPE));
    }

    /** Returns empty if {@code authorization} has another scheme, or is malformed. */
    public static Optional<Delegation> parseHeader(String authorization) {
        boolean hasDigest = authorization.startsWith(DIGEST_SCHEME_PREFIX);
        if (!hasDigest && !authorization.startsWith(SCHEME_PREFIX)) {
            return Optional.empty();
        }
        try {
            List<String> fields = Splitter.on(',')
                    .splitToStream(authorization.substring(authorization.indexOf(' ') + 1))
                    .map(field -> URLDecoder.decode(field, UTF_8))
                    .toList();
            Limit limit = hasDigest
                    ? new Digest(fields.getLast())
                    : new Prefixes(new NameScope(fields.subList(1, fields.size())));
            return Optional.of(new Delegation(fields.getFirst(), limit));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** Returns the header that delegates a call of {@code principal} on {@code scope}. */
    public static String formatHeader(String principal, NameScope scope) {
        String header = SCHEME_PREFIX + joinFields(Stream.concat(Stream.of(principal), scope.prefixes().stream()));
        return header.length() <= MAX_HEADER_LENGTH
                ? header
                : DIGEST_SCHEME_PREFIX + joinFields(Stream.of(principal, hashScope(scope)));
    }

    private static String hashScope(NameScope scope) {
        return Hashing.sha256()
                .hashString(joinFields(scope.prefixes().stream().sorted()), UTF_8)
                .toString();
    }

    private static String joinFields(Stream<String> fields) {
        return fields.map(field -> URLEncoder.encode(field, UTF_8)).collect(Collectors.joining(","));
    }
}
