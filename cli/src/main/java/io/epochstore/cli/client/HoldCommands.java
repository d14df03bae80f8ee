package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.epochstore.cli.config.SegmentName;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.TextTable;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.RuleClient;
import io.epochstore.client.SegmentSelector;
import io.epochstore.protocol.v1.ErrorReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code hold} subcommands. */
@Command(name = "hold", description = "Manage legal holds, which refuse every removal of a segment's bytes.")
public final class HoldCommands {
    /** The segments of a hold. */
    static final class Selection {
        @Option(names = "--segment", paramLabel = "NAME", description = "A segment. May be repeated.")
        private List<String> names = new ArrayList<>();

        @Option(
                names = "--prefix",
                paramLabel = "PREFIX",
                description = "All existing and future segments whose names start with this. May be repeated.")
        private List<String> prefixes = new ArrayList<>();

        List<SegmentSelector> listSelectors() {
            return toSelectors(names, prefixes);
        }
    }

    @Command(
            name = "set",
            description =
                    "Put segments or prefixes under a hold. Exits with 0 only if it is in force in every container.")
    void setHold(
            @Parameters(paramLabel = "HOLD", description = "The hold's name, such as a case number.") String holdName,
            @Mixin Selection selection,
            @Option(
                            names = "--reason",
                            paramLabel = "TEXT",
                            defaultValue = "",
                            description = "A note that 'hold list' prints.")
                    String reason,
            @Mixin ConnectionOptions connection,
            @Mixin ResultPrinter printer) {
        List<SegmentSelector> selectors = selection.listSelectors();
        checkArgument(!selectors.isEmpty(), "give --segment or --prefix");
        SegmentName.requireDecoded("HOLD", holdName);
        SegmentName.requireDecoded("--reason", reason);
        try (EpochstoreClient client = connection.connectClient()) {
            client.getRules().setHold(holdName, selectors, reason).join();
            for (SegmentSelector selector : selectors) {
                // The count shows a misspelled name, which holds only future segments.
                long segmentCount = countSegments(client, selector);
                printer.printResult(
                        ImmutableMap.of(
                                "hold",
                                holdName,
                                "name",
                                selector.name(),
                                "isPrefix",
                                selector.isPrefix(),
                                "segmentCount",
                                segmentCount),
                        "Set hold '%s' on %s. Existing segments: %s"
                                .formatted(holdName, describeSelector(selector), segmentCount));
            }
        }
    }

    @Command(
            name = "release",
            description =
                    "End a hold, or only its given segments and prefixes. Overdue retention then applies at once.")
    void releaseHold(
            @Parameters(paramLabel = "HOLD", description = "The hold's name.") String holdName,
            @Mixin Selection selection,
            @Mixin ConnectionOptions connection,
            @Mixin ResultPrinter printer) {
        SegmentName.requireDecoded("HOLD", holdName);
        try (EpochstoreClient client = connection.connectClient()) {
            List<SegmentSelector> held = client.getRules().listHolds().join().stream()
                    .filter(hold -> hold.holdName().equals(holdName))
                    .map(RuleClient.Hold::selector)
                    .toList();
            if (held.isEmpty()) {
                throw new CommandFailedException(ExitCodes.NOT_FOUND, "no container has the hold '" + holdName + "'");
            }
            List<SegmentSelector> released = selection.listSelectors().isEmpty() ? held : selection.listSelectors();
            released.stream()
                    .filter(selector -> !held.contains(selector))
                    .findFirst()
                    .ifPresent(selector -> {
                        throw new CommandFailedException(
                                ExitCodes.NOT_FOUND,
                                "hold '%s' is not set on %s; see 'hold list'"
                                        .formatted(holdName, describeSelector(selector)));
                    });
            client.getRules().releaseHold(holdName, released).join();
            released.forEach(selector -> printer.printResult(
                    ImmutableMap.of("hold", holdName, "name", selector.name(), "isPrefix", selector.isPrefix()),
                    "Released hold '%s' on %s".formatted(holdName, describeSelector(selector))));
        }
    }

    @Command(name = "list", description = "Print all holds. Exits with 4 if one is in force in only some containers.")
    void listHolds(@Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        try (EpochstoreClient client = connection.connectClient()) {
            List<RuleClient.Hold> holds = client.getRules().listHolds().join();
            printer.printResult(
                    Map.of("holds", holds.stream().map(HoldCommands::toFields).toList()),
                    TextTable.formatTable(
                            "HOLD SEGMENTS STATE REASON",
                            holds.stream()
                                    .map(hold -> List.of(
                                            hold.holdName(),
                                            describeSelector(hold.selector()),
                                            describeState(hold.missingContainerIds()),
                                            hold.reason()))));
            if (holds.stream().anyMatch(hold -> !hold.missingContainerIds().isEmpty())) {
                throw new CommandFailedException(
                        ExitCodes.CONFLICT, "a hold is only partly in force; repeat its 'hold set' or 'hold release'");
            }
        }
    }

    static List<SegmentSelector> toSelectors(List<String> names, List<String> prefixes) {
        return Stream.concat(
                        names.stream().map(SegmentName::requireDecoded).map(SegmentSelector::ofName),
                        prefixes.stream().map(SegmentName::requireDecoded).map(SegmentSelector::ofPrefix))
                .distinct()
                .toList();
    }

    static String describeState(List<Integer> missingContainerIds) {
        return missingContainerIds.isEmpty() ? "in force" : "PARTIAL, not in containers " + missingContainerIds;
    }

    static String describeSelector(SegmentSelector selector) {
        return (selector.isPrefix() ? "prefix '" : "segment '") + selector.name() + "'";
    }

    private static Map<String, Object> toFields(RuleClient.Hold hold) {
        return ImmutableMap.of(
                "hold",
                hold.holdName(),
                "name",
                hold.selector().name(),
                "isPrefix",
                hold.selector().isPrefix(),
                "reason",
                hold.reason(),
                "missingContainerIds",
                hold.missingContainerIds());
    }

    private static long countSegments(EpochstoreClient client, SegmentSelector selector) {
        if (selector.isPrefix()) {
            return SelectedSegments.listSelected(client, selector.name()).count();
        }
        try {
            client.getSegmentInfo(selector.name()).join();
            return 1;
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof RequestRefusedException refusal
                    && refusal.getReason() == ErrorReason.SEGMENT_NOT_FOUND) {
                return 0;
            }
            throw failure;
        }
    }
}
