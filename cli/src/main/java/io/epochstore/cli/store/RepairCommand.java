package io.epochstore.cli.store;

import com.google.common.collect.Lists;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.repair.Decision;
import io.epochstore.repair.RepairOptions;
import io.epochstore.repair.RepairReport;
import io.epochstore.repair.fsck.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** {@code epochstore repair}. */
@Command(
        name = "repair",
        description = {
            "Rebuild damaged containers from what the surviving objects prove, and report what is lost.",
            "Needs no node, is safe beside running ones, and deletes and overwrites nothing. If you have a copy of a damaged object, restore it instead."
        },
        subcommands = {
            RepairDecisionCommands.Status.class,
            RepairDecisionCommands.Resolve.class,
            RepairDecisionCommands.Adopt.class,
            RepairDecisionCommands.Export.class,
            RepairDecisionCommands.Release.class
        })
public final class RepairCommand implements Runnable {
    @Spec
    private CommandSpec command;

    @Mixin
    private StoreOption store;

    @Mixin
    private SamplingOptions sampling;

    @Mixin
    private RepairRunner runner;

    @Option(
            names = "--object",
            paramLabel = "KEY",
            split = ",",
            description = "An object that a node reports as damaged or missing. Its container is checked.")
    private List<String> objectKeys = new ArrayList<>();

    @Option(
            names = "--assume-one-history",
            description = "Use the unreferenced chunks of formats 1 to 5 although a restore may have discarded them.")
    private boolean assumesOneHistory;

    @Option(names = "--release-quarantine", hidden = true)
    private boolean releasesQuarantine;

    @Override
    public void run() {
        List<ChunkKey> keys = objectKeys.stream()
                .filter(key -> !key.startsWith(RetentionPauseRecords.KEY_PREFIX))
                .map(key -> ChunkKey.parse(key)
                        .orElseThrow(() ->
                                new IllegalArgumentException("--object " + key + " is not a key such as c0/E1/log/O2")))
                .toList();
        var options = RepairOptions.of(sampling.toFsckOptions(), keys, runner.isDryRun(), assumesOneHistory);
        try (ClusterStore target = runner.openTarget(store)) {
            List<Integer> containerIds = runner.selectContainers(
                    target,
                    objectKeys.isEmpty()
                            ? Optional.empty()
                            : Optional.of(Lists.transform(keys, ChunkKey::containerId)));
            repairRetentionPause(target);
            List<RepairReport> reports = runner.runRepair(
                    target,
                    releasesQuarantine
                            ? options.withDecision(new Decision.Release(/* discardsLostAndFound= */ false))
                            : options,
                    containerIds);
            runner.printSummary(
                    containerIds.size(),
                    reports,
                    summary -> "%s %d of %d containers: %d bytes lost, %d segments suspended, %d bytes in lost+found%s"
                            .formatted(
                                    summary.dryRun() ? "Would repair" : "Repaired",
                                    summary.repairedContainers(),
                                    summary.checkedContainers(),
                                    summary.lostBytes(),
                                    summary.suspendedSegments(),
                                    summary.lostAndFoundBytes(),
                                    summary.uncertainContainers() == 0
                                            ? ""
                                            : "; %d containers may lack whole segments, whose bytes are not counted"
                                                    .formatted(summary.uncertainContainers())));
        }
    }

    StoreOption getStore() {
        return store;
    }

    /** Returns whether an option of {@code repair} itself was given. A subcommand would ignore it. */
    boolean hasOwnOption() {
        return command.commandLine().getParseResult().matchedOptions().stream()
                .anyMatch(option -> option.scopeType() != ScopeType.INHERIT);
    }

    private void repairRetentionPause(ClusterStore target) {
        var records =
                new RetentionPauseRecords(target.objects(), target.cluster().clusterId());
        Rereader rereader = Rereader.withBackoff(target.environment());
        if (!runner.isDryRun()) {
            records.fillGaps(rereader);
        }
        records.findDamage(rereader).ifPresent(damage -> {
            if (!runner.isDryRun()) {
                records.replaceDamagedRecord(rereader);
            }
            runner.printReport(ReportLines.formatProblem(Problem.of(damage)));
            runner.printReport(
                    "UNCERTAIN retention: the repair pauses it; run 'epochstore cluster resume-retention' if it was not paused");
        });
    }
}
