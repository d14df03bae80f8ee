package io.epochstore.cli.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.kafka.topic.OutdatedCatalog;
import io.epochstore.protocol.Routing;
import io.epochstore.repair.Decision;
import io.epochstore.repair.RepairOptions;
import io.epochstore.repair.UnresolvedItems;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.runtime.Parallel;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** The subcommands of {@code epochstore repair}, which show and decide what a repair could not prove. */
final class RepairDecisionCommands {
    private static final int MAX_CONCURRENT_CONTAINERS = 16;

    private RepairDecisionCommands() {}

    /** Gives access to the store option of {@code repair}. */
    abstract static class Subcommand {
        @ParentCommand
        private RepairCommand parent;

        StoreOption getStore() {
            checkArgument(!parent.hasOwnOption(), "only --store may precede the subcommand of repair");
            return parent.getStore();
        }
    }

    /** A subcommand that commits a {@link Decision}. */
    abstract static class DecisionCommand extends Subcommand {
        @Mixin
        RepairRunner runner;

        void commitDecision(
                ClusterStore target,
                Decision decision,
                Optional<List<Integer>> impliedIds,
                Function<RepairRunner.Summary, String> formatSummary) {
            List<Integer> containerIds = runner.selectContainers(target, impliedIds);
            RepairOptions options =
                    RepairOptions.of(FsckOptions.FULL, List.of(), runner.isDryRun(), /* assumesOneHistory= */ false);
            runner.printSummary(
                    containerIds.size(),
                    runner.runRepair(target, options.withDecision(decision), containerIds),
                    formatSummary);
        }
    }

    @Command(
            name = "status",
            description = "List the suspended segments, lost+found and the containers that await a release.")
    static final class Status extends Subcommand implements Runnable {
        @Mixin
        private ResultPrinter printer;

        @Option(names = "--container", paramLabel = "ID", split = ",", description = "The containers. By default all.")
        private @Nullable List<Integer> containerIds;

        @Override
        public void run() {
            try (ClusterStore source = ClusterStore.open(getStore(), "repair")) {
                List<UnresolvedItems> containers =
                        readItems(source, source.selectContainers(Optional.ofNullable(containerIds))).stream()
                                .filter(items -> !items.isEmpty())
                                .toList();
                containers.forEach(items -> printer.printResult(items, ReportLines.formatUnresolvedItems(items)));
                if (containers.isEmpty() && !printer.isJson()) {
                    printer.printResult(containers, "Nothing is suspended, in lost+found or pinned by a repair");
                }
            }
        }
    }

    @Command(
            name = "resolve",
            description = "End the suspension of segments. Their containers are unavailable meanwhile.")
    static final class Resolve extends DecisionCommand implements Runnable {
        @ArgGroup(multiplicity = "1")
        private ActionOption action = new ActionOption();

        @Parameters(paramLabel = "NAME", description = "The suspended segments.")
        private List<String> names = new ArrayList<>();

        @Option(names = "--all", description = "Every suspended segment, instead of NAME.")
        private boolean selectsAll;

        @Option(
                names = "--keep-retention",
                description =
                        "Apply the last known retention limits, also of Kafka topics, which may be outdated. By default they are cleared.")
        private boolean keepsRetention;

        /** Exactly one of these options is given. */
        static final class ActionOption {
            @Option(names = "--seal", required = true, description = "Make the stored length final.")
            private boolean seals;

            @Option(
                    names = "--reopen",
                    required = true,
                    description = "Accept appends again: under a new id, if some may be lost.")
            private boolean reopens;

            @Option(names = "--delete", required = true, description = "Delete the segment.")
            private boolean deletes;

            Decision.Action toAction() {
                checkArgument(seals || reopens || deletes, "one of --seal, --reopen and --delete must be true");
                return seals ? Decision.Action.SEAL : reopens ? Decision.Action.REOPEN : Decision.Action.DELETE;
            }
        }

        @Override
        public void run() {
            checkArgument(selectsAll == names.isEmpty(), "give either segment names or --all");
            Set<String> selectedNames = Set.copyOf(names);
            try (ClusterStore target = runner.openTarget(getStore())) {
                List<Integer> containerIds = names.stream()
                        .map(name -> Routing.getContainerOfName(
                                name, target.cluster().containerCount()))
                        .distinct()
                        .toList();
                Set<String> suspendedNames = readItems(target, containerIds).stream()
                        .flatMap(items -> items.suspendedSegments().stream())
                        .map(FsckReport.SuspendedSegment::name)
                        .collect(Collectors.toSet());
                names.forEach(name ->
                        requireFound(suspendedNames.contains(name), "no suspended segment is called '" + name + "'"));
                var catalog = new OutdatedCatalog(target.environment().clock(), keepsRetention);
                try {
                    commitDecision(
                            target,
                            new Decision.Resolve(
                                    name -> selectsAll || selectedNames.contains(name),
                                    action.toAction(),
                                    keepsRetention,
                                    Map.of(KafkaSegments.CATALOG_NAME, catalog::reviseAttribute)),
                            selectsAll ? Optional.empty() : Optional.of(containerIds),
                            summary -> "%s %d segments"
                                    .formatted(
                                            summary.dryRun() ? "Would resolve" : "Resolved",
                                            summary.resolvedSegments()));
                } finally {
                    // The catalog's container may have committed before another one failed.
                    catalog.describeRemovedLimits().forEach(runner::printReport);
                }
            }
        }
    }

    @Command(
            name = "adopt",
            description =
                    "Make suspended segments of the NO_SEGMENT entries in lost+found. They may have been deleted.")
    static final class Adopt extends DecisionCommand implements Runnable {
        @Parameters(paramLabel = "STORED_ID", description = "The ids that lost+found lists.")
        private List<Long> storedIds = new ArrayList<>();

        @Option(names = "--all", description = "Every such id, instead of STORED_ID.")
        private boolean selectsAll;

        @Override
        public void run() {
            checkArgument(selectsAll == storedIds.isEmpty(), "give either stored ids or --all");
            Set<Long> selectedIds = Set.copyOf(storedIds);
            try (ClusterStore target = runner.openTarget(getStore())) {
                List<Integer> containerIds = target.selectContainers(
                        Optional.of(Lists.transform(storedIds, id -> (int) (id % Format.MAX_CONTAINERS))));
                Set<Long> adoptableIds = readItems(target, containerIds).stream()
                        .flatMap(items -> items.lostAndFound().stream())
                        .filter(entry -> entry.reason() == LostAndFoundRow.Reason.NO_SEGMENT)
                        .map(FsckReport.LostAndFoundEntry::storedId)
                        .collect(Collectors.toSet());
                storedIds.forEach(id -> requireFound(
                        adoptableIds.contains(id), "lost+found has no NO_SEGMENT entry with the stored id " + id));
                commitDecision(
                        target,
                        new Decision.Adopt(id -> selectsAll || selectedIds.contains(id)),
                        selectsAll ? Optional.empty() : Optional.of(containerIds),
                        summary -> "%s %d segments"
                                .formatted(summary.dryRun() ? "Would adopt" : "Adopted", summary.suspendedSegments()));
            }
        }
    }

    @Command(name = "export", description = "Copy the entries of lost+found to files. Writes nothing to the store.")
    static final class Export extends Subcommand implements Callable<Integer> {
        @Mixin
        private ResultPrinter printer;

        @Option(
                names = "--output-directory",
                required = true,
                paramLabel = "DIRECTORY",
                description = "Gets a new file for each entry.")
        private Path outputDirectory;

        @Option(names = "--container", paramLabel = "ID", split = ",", description = "The containers. By default all.")
        private @Nullable List<Integer> containerIds;

        record ExportedEntry(String file, FsckReport.LostAndFoundEntry entry) {}

        @Override
        public Integer call() throws IOException {
            List<CorruptObjectException> failures = new ArrayList<>();
            try (ClusterStore source = ClusterStore.open(getStore(), "repair")) {
                Files.createDirectories(outputDirectory);
                for (UnresolvedItems items :
                        readItems(source, source.selectContainers(Optional.ofNullable(containerIds)))) {
                    for (FsckReport.LostAndFoundEntry entry : items.lostAndFound()) {
                        exportEntry(source, items.containerId(), entry).ifPresent(failures::add);
                    }
                }
            }
            if (!failures.isEmpty()) {
                throw new CommandFailedException(
                        ExitCodes.DATA_CORRUPTED,
                        "%d entries were not exported. The first failure: %s"
                                .formatted(failures.size(), failures.getFirst().getMessage()));
            }
            return 0;
        }

        /** Leaves no file if the entry is unreadable, and returns that failure. */
        private Optional<CorruptObjectException> exportEntry(
                ClusterStore source, int containerId, FsckReport.LostAndFoundEntry entry) throws IOException {
            Path file = outputDirectory.resolve("%d_%d-%d_%s"
                    .formatted(
                            entry.storedId(),
                            entry.startOffset(),
                            entry.endOffset(),
                            entry.key().replace('/', '_')));
            try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
                UnresolvedItems.exportEntry(source.openContainer(containerId), source.environment(), entry, output);
            } catch (CorruptObjectException unreadable) {
                Files.delete(file);
                return Optional.of(unreadable);
            }
            printer.printResult(new ExportedEntry(file.toString(), entry), file.toString());
            return Optional.empty();
        }
    }

    @Command(
            name = "release",
            description = "Let the collector delete the objects from before the repairs that no segment references.")
    static final class Release extends DecisionCommand implements Runnable {
        @Option(
                names = "--discard-lost-and-found",
                description = "Give up the bytes in lost+found. Without this, a container with any is not released.")
        private boolean discardsLostAndFound;

        @Override
        public void run() {
            try (ClusterStore target = runner.openTarget(getStore())) {
                commitDecision(
                        target,
                        new Decision.Release(discardsLostAndFound),
                        Optional.empty(),
                        summary -> "%s %d containers"
                                .formatted(
                                        summary.dryRun() ? "Would release" : "Released", summary.repairedContainers()));
            }
        }
    }

    private static List<UnresolvedItems> readItems(ClusterStore store, List<Integer> containerIds) {
        return Parallel.map(
                store.environment().scheduler(),
                "read-container",
                MAX_CONCURRENT_CONTAINERS,
                containerIds,
                containerId -> UnresolvedItems.read(store.openContainer(containerId), store.environment()));
    }

    private static void requireFound(boolean found, String message) {
        if (!found) {
            throw new CommandFailedException(ExitCodes.NOT_FOUND, message);
        }
    }
}
