package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Parses segment names from UTF-8 text with one name on each line. */
final class NameList {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private NameList() {}

    /**
     * Returns the distinct names in their order. Blank lines are skipped. Spaces around a name are ambiguous, and refused. Any line may start with a
     * byte-order mark, as in concatenated files.
     */
    static List<String> readNames(InputStream input) {
        var reader = new BufferedReader(new InputStreamReader(input, UTF_8.newDecoder()));
        Set<String> names = new LinkedHashSet<>();
        try {
            int lineNumber = 1;
            for (String line = reader.readLine(); line != null; line = reader.readLine(), lineNumber++) {
                String name = line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line;
                if (!name.isBlank()) {
                    checkArgument(
                            name.chars().noneMatch(Character::isISOControl),
                            "line %s of standard input has a tab or another control character; expected only a name",
                            lineNumber);
                    checkArgument(
                            name.equals(name.strip()),
                            "line %s of standard input starts or ends with a space; remove it, or pass that name as an argument",
                            lineNumber);
                    names.add(name);
                }
            }
        } catch (CharacterCodingException failure) {
            throw new IllegalArgumentException("standard input is not UTF-8", failure);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return List.copyOf(names);
    }
}
