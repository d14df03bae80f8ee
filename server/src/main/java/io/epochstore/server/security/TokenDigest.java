package io.epochstore.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the bearer token of {@code principal} by its SHA-256 digest, so that a node stores no token. */
public record TokenDigest(String principal, HashCode sha256) {
    private static final Pattern SYNTAX = Pattern.compile("(\\S+)\\s+(\\p{XDigit}{64})");

    public TokenDigest {
        checkArgument(!sha256.equals(hashToken("")), "the digest for %s is that of an empty token", principal);
    }

    /** Parses {@code PRINCIPAL SHA256}. An error omits {@code text}, which may be a token by mistake. */
    public static TokenDigest parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        checkArgument(
                matcher.matches(), "expected PRINCIPAL and the 64 hexadecimal digits of a token's SHA-256 digest");
        return new TokenDigest(
                matcher.group(1), HashCode.fromString(matcher.group(2).toLowerCase(Locale.ROOT)));
    }

    /** Returns the text that {@link #parse} accepts. */
    @Override
    public String toString() {
        return principal + " " + sha256;
    }

    static HashCode hashToken(String token) {
        return Hashing.sha256().hashString(token, UTF_8);
    }
}
