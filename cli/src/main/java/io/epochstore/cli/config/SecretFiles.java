package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Secrets are passed in files, because other users can see a process's arguments. */
public final class SecretFiles {
    private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));

    private SecretFiles() {}

    /** Returns the content of {@code file} without surrounding whitespace or a byte-order mark. */
    public static String readSecret(Path file) throws IOException {
        String secret = PADDING.trimFrom(new String(Files.readAllBytes(file), UTF_8));
        checkArgument(
                !secret.isEmpty() && CharMatcher.inRange(' ', '~').matchesAllOf(secret),
                "%s must contain one line of printable ASCII",
                file);
        return secret;
    }
}
