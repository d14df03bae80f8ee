package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.cli.config.SegmentSelection;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.FailureTally;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.RuleClient;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentSelector;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The arguments of a command on any number of existing segments. */
final class SelectedSegments {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Mixin
    private SegmentSelection selection;

    @Mixin
    private ExpectedId expectedId;

    @Mixin
    private ConnectionOptions connection;

    /** The selected segments as they were at the start. Requests use their ids, so they affect no segment that replaces one. */
    record Batch(
            CommandSpec command, EpochstoreClient client, BulkRun run, List<SegmentInfo> segments, boolean single) {
        /** Returns the function that finds a hold on a segment. It finds none if the caller may not list the holds. */
        Function<SegmentInfo, Optional<String>> loadHoldNames() {
            try {
                List<RuleClient.Hold> holds = client.getRules().listHolds().join();
                return segment -> holds.stream()
                        .filter(hold -> hold.selector().selects(segment.name())
                                && !hold.missingContainerIds()
                                        .contains(Routing.getContainerOfSegment(segment.segmentId())))
                        .map(RuleClient.Hold::holdName)
                        .findFirst();
            } catch (CompletionException failure) {
                if (failure.getCause() instanceof RequestRefusedException refusal
                        && refusal.getReason() == ErrorReason.ACCESS_DENIED) {
                    printNote("Legal holds are not considered, since listing them needs the role admin on the cluster");
                    return _ -> Optional.empty();
                }
                throw failure;
            }
        }

        /** Returns the segments that no hold selects, and records the refusal that a removal of each other one would get. */
        Batch omitHeldSegments() {
            Function<SegmentInfo, Optional<String>> findHold = loadHoldNames();
            List<SegmentInfo> removable = new ArrayList<>();
            for (SegmentInfo segment : segments) {
                findHold.apply(segment)
                        .ifPresentOrElse(
                                holdName -> run.recordRefusal(
                                        segment.name(),
                                        new CommandFailedException(
                                                ExitCodes.CONFLICT,
                                                "segment '%s' is under the hold '%s'"
                                                        .formatted(segment.name(), holdName))),
                                () -> removable.add(segment));
            }
            return new Batch(command, client, run, removable, single);
        }

        <R> void sendRequests(String activity, Function<SegmentInfo, CompletableFuture<R>> send, Consumer<R> onResult) {
            run.sendRequests(activity, segments, SegmentInfo::name, send, onResult);
        }

        /** Prints the segments and {@code effect} in a dry run, and otherwise has {@code effect} confirmed. Returns whether to proceed. */
        boolean approveChange(Confirmation confirmation, ResultPrinter printer, String effect) {
            if (confirmation.isDryRun()) {
                segments.forEach(segment -> SegmentCommands.printSegment(printer, segment));
                printNote("This would " + effect);
            } else if (!segments.isEmpty() && confirmation.isRequired(single)) {
                confirmation.confirmChange(effect);
            }
            return !confirmation.isDryRun();
        }

        void printNote(String line) {
            command.commandLine().getErr().println(line);
        }
    }

    /** Runs {@code action} on the segments that exist, and then throws if any lookup or request has failed. */
    void useSegments(Consumer<Batch> action) {
        SegmentSelection.Names names = selection.resolveNames();
        boolean single = names instanceof SegmentSelection.One;
        checkArgument(single || expectedId.isAbsent(), "--id requires NAME");
        var failures = new FailureTally(command, single);
        var run = new BulkRun(command, failures);
        try (EpochstoreClient client = connection.connectClient()) {
            List<SegmentInfo> segments = switch (names) {
                case SegmentSelection.One one -> List.of(expectedId.getInfo(client, one.name()));
                case SegmentSelection.Prefix prefix ->
                    listSelected(client, prefix.prefix()).toList();
                case SegmentSelection.Many many ->
                    run.collectResults("Looking up", many.names(), name -> name, client::getSegmentInfo);
            };
            var batch = new Batch(command, client, run, segments, single);
            if (segments.isEmpty()) {
                batch.printNote("No segment is selected");
            }
            action.accept(batch);
        }
        failures.throwIfFailed();
    }

    static Stream<SegmentInfo> listSelected(EpochstoreClient client, String prefix) {
        SegmentSelector selector = SegmentSelector.ofPrefix(prefix);
        return client.listSegments(prefix).filter(segment -> selector.selects(segment.name()));
    }
}
