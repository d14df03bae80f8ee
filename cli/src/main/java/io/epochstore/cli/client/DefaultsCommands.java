package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.config.SegmentName;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.TextTable;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.RuleClient;
import io.epochstore.client.SegmentSelector;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code defaults} subcommands. */
@Command(
        name = "defaults",
        description = "Manage the default retention of prefixes, and the expiry of their empty segments.")
public final class DefaultsCommands {
    @Spec
    private CommandSpec command;

    /** The prefix whose defaults a command changes. */
    static final class Selection {
        @Parameters(
                arity = "0..1",
                paramLabel = "PREFIX",
                description = "Only a name's longest prefix with defaults applies to it.")
        private @Nullable String prefix;

        @Option(names = "--all", description = "The empty prefix, which every name has.")
        private boolean all;

        String resolvePrefix() {
            checkArgument(all == (prefix == null), "specify either PREFIX or --all");
            // An unset shell variable must not select every segment.
            checkArgument(!"".equals(prefix), "PREFIX is empty; use --all to select every segment");
            return prefix == null ? "" : SegmentName.requireDecoded(prefix);
        }
    }

    @Command(
            name = "set",
            description =
                    "Change the given defaults of a prefix, and keep its others. The limits apply to segments that are created without any from now on.")
    void setDefaults(
            @Mixin Selection selection,
            @Mixin RetentionOptions retention,
            @Option(names = "--keep-all", description = "Remove the limits that are not given.") boolean keepAll,
            @Option(
                            names = "--delete-empty",
                            negatable = true,
                            description = "Delete each sealed segment, existing or future, once it retains no byte.")
                    @Nullable
                    Boolean deletesEmptySegments,
            @Mixin ConnectionOptions connection,
            @Mixin ResultPrinter printer) {
        String prefix = selection.resolvePrefix();
        UnaryOperator<RuleClient.Defaults> applyOptions = base -> new RuleClient.Defaults(
                prefix,
                retention.applyLimits(keepAll ? RetentionPolicy.KEEP_ALL : base.retention()),
                Objects.requireNonNullElse(deletesEmptySegments, base.deletesEmptySegments()),
                List.of());
        try (EpochstoreClient client = connection.connectClient()) {
            List<RuleClient.Defaults> all = client.getRules().listDefaults().join();
            // An interrupted change leaves several values. Its repetition gives the same result for each.
            List<RuleClient.Defaults> results = all.stream()
                    .filter(current -> current.prefix().equals(prefix))
                    .map(applyOptions)
                    .distinct()
                    .toList();
            if (results.size() > 1) {
                throw new CommandFailedException(
                        ExitCodes.CONFLICT,
                        "the containers have different defaults for prefix '%s'; see 'defaults list', and give each option that differs"
                                .formatted(prefix));
            }
            RuleClient.Defaults defaults = results.isEmpty()
                    ? applyOptions.apply(new RuleClient.Defaults(prefix, RetentionPolicy.KEEP_ALL, false, List.of()))
                    : results.getFirst();
            client.getRules()
                    .setDefaults(prefix, defaults.retention(), defaults.deletesEmptySegments())
                    .join();
            printer.printResult(defaults, formatDefaults(List.of(defaults)));
            all.stream()
                    .filter(outer -> !outer.prefix().equals(prefix)
                            && SegmentSelector.ofPrefix(outer.prefix()).selects(prefix))
                    .max(Comparator.comparingInt(outer -> outer.prefix().length()))
                    .ifPresent(outer -> command.commandLine()
                            .getErr()
                            .printf(
                                    "Under '%s', these defaults replace those of the shorter prefix:%n%s%n",
                                    prefix, formatDefaults(List.of(outer))));
        }
    }

    @Command(name = "clear", description = "Remove the defaults of a prefix. Existing segments keep their limits.")
    void clearDefaults(@Mixin Selection selection, @Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        String prefix = selection.resolvePrefix();
        try (EpochstoreClient client = connection.connectClient()) {
            if (client.getRules().listDefaults().join().stream()
                    .noneMatch(defaults -> defaults.prefix().equals(prefix))) {
                throw new CommandFailedException(ExitCodes.NOT_FOUND, "prefix '" + prefix + "' has no defaults");
            }
            client.getRules().clearDefaults(prefix).join();
            printer.printResult(Map.of("prefix", prefix), "Cleared the defaults of prefix '" + prefix + "'");
        }
    }

    @Command(name = "list", description = "Print all defaults. Exits with 4 if the containers disagree.")
    void listDefaults(@Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        try (EpochstoreClient client = connection.connectClient()) {
            List<RuleClient.Defaults> all = client.getRules().listDefaults().join();
            printer.printResult(Map.of("defaults", all), formatDefaults(all));
            if (all.stream()
                    .anyMatch(defaults -> !defaults.missingContainerIds().isEmpty())) {
                throw new CommandFailedException(
                        ExitCodes.CONFLICT,
                        "some defaults are only partly in force; repeat their 'defaults set' or 'defaults clear'");
            }
        }
    }

    private static String formatDefaults(List<RuleClient.Defaults> all) {
        return TextTable.formatTable(
                "PREFIX MAX_AGE MAX_SIZE_BYTES EMPTY_SEALED STATE",
                all.stream()
                        .map(defaults -> List.of(
                                "'" + defaults.prefix() + "'",
                                defaults.retention().maxAgeMillis() == 0
                                        ? "-"
                                        : Quantities.formatDuration(Duration.ofMillis(
                                                defaults.retention().maxAgeMillis())),
                                defaults.retention().maxSizeBytes() == 0
                                        ? "-"
                                        : defaults.retention().maxSizeBytes(),
                                defaults.deletesEmptySegments() ? "delete" : "keep",
                                HoldCommands.describeState(defaults.missingContainerIds()))));
    }
}
