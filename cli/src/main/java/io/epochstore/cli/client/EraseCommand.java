package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.recovery.BackupSearch;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RemovalClient;
import io.epochstore.client.SegmentSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Removes segments from every object of the store. */
@Command(
        name = "erase",
        description =
                "Delete segments without a grace period, and wait until no object of the store holds their bytes or names. It cannot be undone.")
public final class EraseCommand implements Runnable {
    /** The listing of two years of chunks takes hours. */
    private static final Duration SCRUB_TIMEOUT = Duration.ofDays(7);

    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "NAME", description = "The names of existing or deleted segments.")
    private List<String> names = new ArrayList<>();

    @Option(
            names = "--prefix",
            paramLabel = "PREFIX",
            description = "All existing and deleted segments whose names start with this. May be repeated.")
    private List<String> prefixes = new ArrayList<>();

    @Option(
            names = "--repository",
            paramLabel = "URI",
            description = "Name the backups of this repository that still hold the segments. May be repeated.")
    private List<String> repositoryUris = new ArrayList<>();

    @Option(
            names = "--keep-unidentified",
            description =
                    "Succeed although segments remain whose name or origin a repair has lost, and which may have selected bytes.")
    private boolean keepUnidentified;

    @Mixin
    private Confirmation confirmation;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ResultPrinter printer;

    @Override
    public void run() {
        // An unset shell variable must not select every segment.
        checkArgument(!prefixes.contains(""), "--prefix is empty, which would erase every segment");
        List<SegmentSelector> selectors = HoldCommands.toSelectors(names, prefixes);
        checkArgument(!selectors.isEmpty(), "give NAME or --prefix");
        Map<String, BackupSearch> searches = Maps.toMap(repositoryUris, BackupSearch::new);
        try (EpochstoreClient client =
                connection.connectClient(config -> config.setMaintenanceTimeout(SCRUB_TIMEOUT))) {
            RemovalClient.ErasurePlan plan = client.getRemovals().planErasure(selectors);
            List<UnmatchedSelector> unmatched = UnmatchedSelector.findUnmatched(client, selectors, plan);
            unmatched.forEach(selector -> command.commandLine().getErr().println(selector.formatMessage()));
            String effect = "%s segments with %s bytes"
                    .formatted(
                            plan.segments().size(),
                            plan.segments().stream()
                                    .mapToLong(RemovalClient.ErasedSegment::byteCount)
                                    .sum());
            if (confirmation.isRequired(/* singleSegment= */ false)
                    && !plan.segments().isEmpty()) {
                confirmation.confirmChange("irrecoverably erase " + effect);
            }
            if (confirmation.isDryRun()) {
                client.getRemovals().verifyNoCopies(plan, keepUnidentified);
            } else {
                var scrubbedCount = new AtomicInteger();
                try (var _ = new ProgressReporter(
                        command,
                        () -> "Scrubbed %s of %s containers"
                                .formatted(
                                        scrubbedCount.get(), plan.containerIds().size()))) {
                    client.getRemovals().eraseSegments(plan, keepUnidentified, scrubbedCount::incrementAndGet);
                }
            }
            Map<String, BackupSearch.Result> backups = new LinkedHashMap<>();
            searches.forEach((uri, search) -> backups.put(
                    uri,
                    search.findBackups(
                            plan.containerIds(),
                            name -> selectors.stream().anyMatch(selector -> selector.selects(name)))));
            printer.printResult(
                    ImmutableMap.of(
                            "erased",
                            !confirmation.isDryRun(),
                            "segments",
                            plan.segments(),
                            "unmatched",
                            unmatched,
                            "backups",
                            backups),
                    formatResult(plan, effect, unmatched.size(), backups));
            // Without a similar name, this may be the repetition of an interrupted erasure, which must succeed.
            if (unmatched.stream().anyMatch(selector -> selector.similarName() != null)) {
                throw new CommandFailedException(
                        ExitCodes.NOT_FOUND,
                        "an argument selects nothing, and a segment with a similar name remains; correct the argument, and erase again");
            }
        }
    }

    private String formatResult(
            RemovalClient.ErasurePlan plan,
            String effect,
            int unmatchedCount,
            Map<String, BackupSearch.Result> backups) {
        List<String> lines = new ArrayList<>();
        plan.segments()
                .forEach(segment -> lines.add(
                        "%s id=%s bytes=%s".formatted(segment.name(), segment.segmentId(), segment.byteCount())));
        lines.add(
                confirmation.isDryRun()
                        ? "Would erase " + effect
                        : "Erased " + effect + ". No object of the store holds them, or an earlier selected segment");
        if (keepUnidentified) {
            lines.add("Segments whose name or origin a repair has lost keep their bytes");
        }
        if (unmatchedCount > 0) {
            lines.add(unmatchedCount
                    + " arguments select no segment: they are misspelled, or their segments were already removed");
        }
        if (backups.isEmpty()) {
            lines.add("Backups and replicas keep their copies. Pass --repository to name them");
        }
        backups.forEach((uri, result) -> {
            lines.add("%s: backups %s hold the segments, and backups %s may hold remnants"
                    .formatted(uri, result.withSegment(), result.withPossibleRemnants()));
            result.unfinished()
                    .forEach(backupId -> lines.add(
                            "Backup %s is running or was interrupted, and may hold the whole segments. Prune it with --sweep once a later one exists"
                                    .formatted(backupId)));
        });
        return String.join("\n", lines);
    }
}
