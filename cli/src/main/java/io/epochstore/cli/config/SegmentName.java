package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import picocli.CommandLine.Parameters;

/** The parameter that names a segment. */
public final class SegmentName {
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    @Parameters(index = "0", paramLabel = "NAME", description = "The segment's name.")
    private String name;

    /**
     * Returns {@code argument}, a name or a prefix of one, unless the JVM has replaced a byte of it that the locale
     * cannot decode. That would merge different names.
     */
    public static String requireDecoded(String argument) {
        return requireDecoded("segment name", argument);
    }

    /** The same for other stored text, which the error message calls {@code description}. */
    public static String requireDecoded(String description, String argument) {
        checkArgument(
                argument.indexOf(REPLACEMENT_CHARACTER) < 0,
                "%s is not valid in the locale's encoding %s; set LC_ALL=C.UTF-8",
                description,
                System.getProperty("native.encoding"));
        return argument;
    }

    public String getName() {
        return requireDecoded(name);
    }
}
