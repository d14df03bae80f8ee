package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstore.cli.client.SegmentCommands.printSegment;

import io.epochstore.cli.config.SegmentSelection;
import io.epochstore.cli.output.FailureTally;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code segment} subcommands that take a name, a prefix, or names from standard input. */
final class BulkCommands {
    private BulkCommands() {}

    @Command(
            name = "create",
            description = "Create empty segments. Without limits, they get the defaults of their prefix.")
    static final class Create implements Runnable {
        @Spec
        private CommandSpec command;

        @Mixin
        private SegmentSelection selection;

        @Mixin
        private RetentionOptions retention;

        @Option(names = "--dry-run", description = "Print the names, and create nothing.")
        private boolean dryRun;

        @Mixin
        private ConnectionOptions connection;

        @Mixin
        private ResultPrinter printer;

        @Override
        public void run() {
            SegmentSelection.Names selected = selection.resolveNames();
            List<String> names = switch (selected) {
                case SegmentSelection.One one -> List.of(one.name());
                case SegmentSelection.Many many -> many.names();
                case SegmentSelection.Prefix _ ->
                    throw new IllegalArgumentException(
                            "--prefix and --all select existing segments; use NAME or --stdin");
            };
            if (dryRun) {
                names.forEach(name -> printer.printResult(Map.of("name", name), name));
                command.commandLine().getErr().printf("This would create %s segments%n", names.size());
            } else {
                createSegments(names, new FailureTally(command, selected instanceof SegmentSelection.One));
            }
            retention.describeLimits().ifPresent(command.commandLine().getErr()::println);
        }

        private void createSegments(List<String> names, FailureTally failures) {
            RetentionPolicy policy = retention.applyLimits(RetentionPolicy.KEEP_ALL);
            try (EpochstoreClient client = connection.connectClient()) {
                new BulkRun(command, failures)
                        .sendRequests(
                                "Creating",
                                names,
                                name -> name,
                                name -> retention.isEmpty()
                                        ? client.createSegment(name)
                                        : client.createSegment(name, policy),
                                segment -> printSegment(printer, segment));
            }
            failures.throwIfFailed();
        }
    }

    @Command(name = "info", description = "Print the state of segments.")
    static final class Describe implements Runnable {
        @Mixin
        private SelectedSegments selected;

        @Mixin
        private ResultPrinter printer;

        @Override
        public void run() {
            selected.useSegments(batch -> batch.segments().forEach(segment -> printSegment(printer, segment)));
        }
    }

    @Command(name = "seal", description = "Make segments refuse all later appends. Irreversible.")
    static final class Seal implements Runnable {
        @Mixin
        private SelectedSegments selected;

        @Mixin
        private Confirmation confirmation;

        @Mixin
        private ResultPrinter printer;

        @Override
        public void run() {
            selected.useSegments(batch -> {
                String effect =
                        "seal %s segments for good".formatted(batch.segments().size());
                if (batch.approveChange(confirmation, printer, effect)) {
                    batch.sendRequests(
                            "Sealing",
                            segment -> batch.client().sealSegment(segment.segmentId()),
                            segment -> printSegment(printer, segment));
                }
            });
        }
    }

    @Command(name = "delete", description = "Delete segments and all their bytes.")
    static final class Delete implements Runnable {
        @Mixin
        private SelectedSegments selected;

        @Mixin
        private Confirmation confirmation;

        @Mixin
        private ResultPrinter printer;

        @Override
        public void run() {
            selected.useSegments(all -> {
                SelectedSegments.Batch batch = confirmation.isDryRun() ? all.omitHeldSegments() : all;
                String effect = "delete %s segments with %s bytes"
                        .formatted(
                                batch.segments().size(),
                                batch.segments().stream()
                                        .mapToLong(segment -> segment.length() - segment.startOffset())
                                        .sum());
                if (batch.approveChange(confirmation, printer, effect)) {
                    batch.sendRequests(
                            "Deleting",
                            segment -> batch.client()
                                    .deleteSegment(segment.segmentId())
                                    .thenApply(_ -> segment),
                            segment -> printer.printResult(segment, "Deleted " + segment.name()));
                }
            });
        }
    }

    @Command(name = "retention", description = "Change the given retention limits of segments, and print their state.")
    static final class Retention implements Runnable {
        @Mixin
        private SelectedSegments selected;

        @Mixin
        private RetentionOptions retention;

        @Option(names = "--keep-all", description = "Remove both limits.")
        private boolean keepAll;

        @Mixin
        private Confirmation confirmation;

        @Mixin
        private ResultPrinter printer;

        @Override
        public void run() {
            checkArgument(!keepAll || retention.isEmpty(), "--keep-all excludes --max-age and --max-size");
            selected.useSegments(batch -> {
                if (!keepAll && retention.isEmpty()) {
                    batch.segments().forEach(segment -> printSegment(printer, segment));
                } else if (approveChange(batch)) {
                    batch.sendRequests(
                            "Changing retention",
                            segment -> batch.client()
                                    .updateRetention(
                                            segment, keepAll ? _ -> RetentionPolicy.KEEP_ALL : retention::applyLimits),
                            segment -> printSegment(printer, segment));
                    retention.describeLimits().ifPresent(batch::printNote);
                }
            });
        }

        private boolean approveChange(SelectedSegments.Batch batch) {
            if (!confirmation.isDryRun() && !confirmation.isRequired(batch.single())) {
                return true;
            }
            List<SegmentInfo> shortened =
                    batch.segments().stream().filter(retention::shortensPolicy).toList();
            if (shortened.isEmpty() && !confirmation.isDryRun()) {
                return true;
            }
            // A confirmation states the bytes that go once the holds end.
            Function<SegmentInfo, Optional<String>> findHold =
                    confirmation.isDryRun() ? batch.loadHoldNames() : _ -> Optional.empty();
            shortened.forEach(segment -> findHold.apply(segment)
                    .ifPresent(holdName ->
                            batch.printNote("The limits apply to '%s' only after the release of the hold '%s'"
                                    .formatted(segment.name(), holdName))));
            long removedBytes = batch
                    .run()
                    .collectResults(
                            "Estimating",
                            shortened.stream()
                                    .filter(segment -> findHold.apply(segment).isEmpty())
                                    .toList(),
                            SegmentInfo::name,
                            segment -> retention.estimateRemovedBytes(batch.client(), segment))
                    .stream()
                    .mapToLong(Long::longValue)
                    .sum();
            return batch.approveChange(
                    confirmation,
                    printer,
                    "limit %s segments to %s, which shortens the retention of %s and removes about %s bytes now"
                            .formatted(
                                    batch.segments().size(), retention.formatLimits(), shortened.size(), removedBytes));
        }
    }
}
