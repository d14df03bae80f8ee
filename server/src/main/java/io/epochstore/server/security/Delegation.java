package io.epochstore.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.epochstore.core.api.NameScope;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A node's statement that it has authenticated {@code principal}, and has authorized one call on {@code scope}.
 *
 * <p>It replaces the token in the {@code authorization} header. A node that does not know the scheme therefore refuses the call,
 * where it would ignore another header and apply the rights of the forwarding node.
 */
public record Delegation(String principal, NameScope scope) {
    private static final String SCHEME_PREFIX = "Forwarded ";

    /** Returns empty if {@code authorization} has another scheme, or is malformed. */
    public static Optional<Delegation> parseHeader(String authorization) {
        if (!authorization.startsWith(SCHEME_PREFIX)) {
            return Optional.empty();
        }
        try {
            List<String> fields = Splitter.on(',')
                    .splitToStream(authorization.substring(SCHEME_PREFIX.length()))
                    .map(field -> URLDecoder.decode(field, UTF_8))
                    .toList();
            return Optional.of(new Delegation(fields.getFirst(), new NameScope(fields.subList(1, fields.size()))));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    public String toHeader() {
        return Stream.concat(Stream.of(principal), scope.prefixes().stream())
                .map(field -> URLEncoder.encode(field, UTF_8))
                .collect(Collectors.joining(",", SCHEME_PREFIX, ""));
    }
}
