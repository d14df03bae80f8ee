package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.config.SegmentName;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.FailureTally;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.TextTable;
import io.epochstore.cli.recovery.KafkaTopicRecovery;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.GraceRenewal;
import io.epochstore.client.RecoverableSegment;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentSelector;
import io.epochstore.protocol.UserText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Undoes removals by copying their bytes into new segments. */
@Command(
        name = "recover",
        description =
                "Copy a deleted or truncated segment into a new one, within its grace period. Run it again after an interruption.")
public final class RecoverCommand implements Runnable {
    /** A small segment takes about 3 s, all of it in commits and checkpoints that concurrent recoveries share. */
    private static final int MAX_CONCURRENT_SEGMENTS = 512;
    /** The most that one recovery buffers: its reads, and one append. */
    private static final int MAX_SEGMENT_BUFFER_BYTES = 32 << 20;

    /** Exceeds any plausible error of this machine's clock. */
    private static final Duration RENEWAL_MARGIN = Duration.ofHours(1);

    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "NAME", arity = "0..1", description = "The name that 'segment recoverable' prints.")
    private @Nullable String name;

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Recover every name that starts with this.")
    private @Nullable String prefix;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description =
                    "Recover only this segment. Needed if several with bytes have had one name. Repeatable with --prefix.")
    private Set<Long> segmentIds = new HashSet<>();

    @Option(
            names = "--as",
            paramLabel = "NAME",
            description = "The new segment's name; by default, the old one, which must be free.")
    private @Nullable String newName;

    @Option(names = "--suffix", paramLabel = "TEXT", description = "Append this to each old name.")
    private String suffix = "";

    @Option(names = "--removed-only", description = "Omit the bytes that a truncated segment still retains.")
    private boolean removedOnly;

    @Option(
            names = "--offset",
            paramLabel = "N",
            description = "Start the copy here, such as behind damaged bytes; by default, at the first stored byte.")
    private @Nullable Long offset;

    @Option(
            names = "--length",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Copy at most this many bytes.")
    private @Nullable Long maxLength;

    @Option(names = "--dry-run", description = "Print what would be recovered, and change nothing.")
    private boolean dryRun;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ResultPrinter printer;

    private final LongAdder copiedBytes = new LongAdder();
    private final Semaphore bufferBytes = new Semaphore(4 * MAX_SEGMENT_BUFFER_BYTES, /* fair= */ true);

    /** One recovery. {@code segmentId} is that of the new segment, or 0 in a dry run. */
    record Result(String sourceName, String name, long segmentId, long startOffset, long length) {}

    @Override
    public void run() {
        checkArgument((name == null) != (prefix == null), "give either NAME or --prefix");
        checkArgument(
                prefix == null || (newName == null && offset == null && maxLength == null),
                "--as, --offset and --length need NAME; with --prefix, use --suffix");
        var selector = new SegmentSelector(
                SegmentName.requireDecoded(requireNonNull(name == null ? prefix : name)), prefix != null);
        var failures = new FailureTally(command, /* singleSegment= */ prefix == null);
        try (EpochstoreClient client = connection.connectClient();
                var _ = new ProgressReporter(
                        command, () -> "Copied " + TextTable.formatMegabytes(copiedBytes.sum()) + " MB")) {
            ExecutorService workers = Executors.newFixedThreadPool(
                    MAX_CONCURRENT_SEGMENTS, Thread.ofVirtual().factory());
            List<String> recoveredNames = Collections.synchronizedList(new ArrayList<>());
            List<RecoverableSegment> sources = selectSources(client, selector, failures);
            Map<Long, GraceRenewal> renewals = dryRun ? Map.of() : renewWhileQueued(client, sources);
            try {
                new BulkRun(command, failures)
                        .sendRequests(
                                "Recovering",
                                sources,
                                RecoverableSegment::name,
                                source -> CompletableFuture.supplyAsync(() -> recoverSegment(client, source), workers)
                                        .whenComplete((_, _) -> Optional.ofNullable(renewals.get(source.segmentId()))
                                                .ifPresent(GraceRenewal::close)),
                                result -> {
                                    printResult(result);
                                    recoveredNames.add(result.name());
                                });
            } finally {
                workers.shutdownNow();
            }
            if (!dryRun && !removedOnly && maxLength == null) {
                // Only a request for a whole topic has failed if partitions are missing.
                KafkaTopicRecovery.recoverTopics(client, recoveredNames, printer).stream()
                        .map(Object::toString)
                        .filter(topicPrefix -> prefix != null && topicPrefix.startsWith(prefix))
                        .forEach(topicPrefix -> failures.recordFailure(
                                topicPrefix,
                                new CommandFailedException(
                                        ExitCodes.CONFLICT,
                                        "the Kafka topic stays deleted, because it lacks partitions. Restore them, or give up"
                                                + " their records with 'segment create', and repeat this command")));
            }
        }
        failures.throwIfFailed();
    }

    /** A running recovery renews the grace period of its source. This does so for one that is still queued near the end of its period. */
    private static Map<Long, GraceRenewal> renewWhileQueued(EpochstoreClient client, List<RecoverableSegment> sources) {
        long timeMillis = System.currentTimeMillis() + RENEWAL_MARGIN.toMillis();
        return sources.stream()
                .collect(Collectors.toMap(
                        RecoverableSegment::segmentId,
                        source -> client.getRemovals()
                                .keepRecoverable(
                                        source,
                                        Duration.ofMillis(Math.max(
                                                0, source.removals().getFirst().endTimeMillis() - timeMillis)))));
    }

    private void printResult(Result result) {
        printer.printResult(
                result,
                "%s offsets %s to %s of '%s' as '%s'"
                        .formatted(
                                dryRun ? "Would recover" : "Recovered",
                                result.startOffset(),
                                result.length(),
                                result.sourceName(),
                                result.name()));
    }

    private List<RecoverableSegment> selectSources(
            EpochstoreClient client, SegmentSelector selector, FailureTally failures) {
        Map<String, List<RecoverableSegment>> segmentsByName = client.getRemovals().listRecoverable(selector).stream()
                .filter(source -> segmentIds.isEmpty() || segmentIds.contains(source.segmentId()))
                .collect(Collectors.groupingBy(RecoverableSegment::name, TreeMap::new, Collectors.toList()));
        Set<Long> absentIds = new TreeSet<>(segmentIds);
        segmentsByName.values().forEach(segments -> segments.forEach(segment -> absentIds.remove(segment.segmentId())));
        if (!absentIds.isEmpty()) {
            throw new CommandFailedException(
                    ExitCodes.NOT_FOUND,
                    "no recoverable segment of %s has an id in %s"
                            .formatted(HoldCommands.describeSelector(selector), absentIds));
        }
        if (segmentsByName.isEmpty()) {
            throw new CommandFailedException(
                    ExitCodes.NOT_FOUND,
                    "nothing of %s is recoverable; see 'segment recoverable'"
                            .formatted(HoldCommands.describeSelector(selector)));
        }
        List<RecoverableSegment> sources = new ArrayList<>();
        for (List<RecoverableSegment> segments : segmentsByName.values()) {
            RecoverableSegment source;
            try {
                source = RecoverySources.chooseSource(segments, /* selectedById= */ !segmentIds.isEmpty());
            } catch (CommandFailedException ambiguity) {
                failures.recordFailure(segments.getFirst().name(), ambiguity);
                continue;
            }
            if (segments.size() > 1) {
                command.commandLine()
                        .getErr()
                        .println(UserText.sanitizeText(
                                "epochstore: using segment %s of the name '%s'; --id selects another of %s"
                                        .formatted(
                                                source.segmentId(),
                                                source.name(),
                                                segments.stream()
                                                        .map(RecoverableSegment::segmentId)
                                                        .toList())));
            }
            if (getNewName(source).equals(source.name()) && !source.deleted()) {
                failures.recordFailure(
                        source.name(),
                        new IllegalArgumentException("segment '%s' still exists; name its copy with --as or --suffix"
                                .formatted(source.name())));
            } else {
                sources.add(source.selectRange(
                        Objects.requireNonNullElse(offset, source.startOffset()),
                        Objects.requireNonNullElse(maxLength, Long.MAX_VALUE)));
            }
        }
        return sources;
    }

    private String getNewName(RecoverableSegment source) {
        return SegmentName.requireDecoded(Objects.requireNonNullElse(newName, source.name()) + suffix);
    }

    private Result recoverSegment(EpochstoreClient client, RecoverableSegment source) {
        long endOffset = removedOnly ? source.getRemovedEndOffset() : source.length();
        if (dryRun) {
            return new Result(source.name(), getNewName(source), 0, source.startOffset(), endOffset);
        }
        int sizeBytes = (int) Math.min(source.length() - source.startOffset(), MAX_SEGMENT_BUFFER_BYTES);
        SegmentInfo copy;
        bufferBytes.acquireUninterruptibly(sizeBytes);
        try {
            copy = client.getRemovals().recoverSegment(source, getNewName(source), removedOnly, copiedBytes::add);
        } finally {
            bufferBytes.release(sizeBytes);
        }
        return new Result(
                source.name(), copy.name(), copy.segmentId(), source.startOffset(), Math.min(copy.length(), endOffset));
    }
}
