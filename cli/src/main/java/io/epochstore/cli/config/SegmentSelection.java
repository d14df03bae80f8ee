package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that select the segments of a command. */
public final class SegmentSelection {
    @Parameters(index = "0", arity = "0..1", paramLabel = "NAME", description = "The segment's name.")
    private @Nullable String name;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Select all names that start with this text.")
    private @Nullable String prefix;

    @Option(names = "--stdin", description = "Read the names from standard input, one on each line.")
    private @Nullable Boolean standardInput;

    @Option(names = "--all", description = "Select every segment.")
    private @Nullable Boolean all;

    /** What is selected. */
    public sealed interface Names {}

    public record One(String name) implements Names {}

    public record Prefix(String prefix) implements Names {}

    public record Many(List<String> names) implements Names {}

    /** Reads standard input if it has the names, so call it once. */
    public Names resolveNames() {
        checkArgument(
                Stream.of(name, prefix, standardInput, all)
                                .filter(Objects::nonNull)
                                .count()
                        == 1,
                "specify one of NAME, --prefix, --stdin and --all");
        // An unset shell variable must not select every segment.
        checkArgument(!"".equals(prefix), "--prefix is empty; use --all to select every segment");
        if (all != null) {
            return new Prefix("");
        }
        if (name != null) {
            return new One(SegmentName.requireDecoded(name));
        }
        return prefix == null
                ? new Many(NameList.readNames(System.in))
                : new Prefix(SegmentName.requireDecoded(prefix));
    }
}
