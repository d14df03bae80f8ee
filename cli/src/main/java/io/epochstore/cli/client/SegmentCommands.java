package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.config.SegmentName;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.StandardOutput;
import io.epochstore.cli.store.ChunksCommand;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OffsetRange;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentInputStream;
import io.epochstore.protocol.v1.ErrorReason;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code segment} subcommands. */
@Command(
        name = "segment",
        description = "Create, write, read and delete segments.",
        subcommands = {
            BulkCommands.Create.class,
            BulkCommands.Describe.class,
            BulkCommands.Seal.class,
            BulkCommands.Retention.class,
            BulkCommands.Delete.class,
            ChunksCommand.class,
            RecoverableCommand.class,
            RecoverCommand.class,
            EraseCommand.class,
            UsageCommand.class,
            SubscribeCommand.class
        })
public final class SegmentCommands {
    @Spec
    private CommandSpec command;

    @Command(name = "append", description = "Append a file or standard input of any size, and exit when it is durable.")
    void appendInput(
            @Mixin ExistingSegment name,
            @Parameters(
                            index = "1",
                            arity = "0..1",
                            paramLabel = "FILE",
                            defaultValue = "-",
                            description = "The input file, or - for standard input.")
                    Path file,
            @Option(
                            names = "--atomic",
                            description =
                                    "Send the input, at most 16 MiB, as one append that no other writer can interleave with.")
                    boolean atomic,
            @Option(
                            names = "--lines",
                            description =
                                    "End each append at a line feed, so that neither retention nor another writer splits a line.")
                    boolean lines,
            @Option(
                            names = "--expected-offset",
                            paramLabel = "OFFSET",
                            description = "Fail unless the input is stored contiguously from this offset.")
                    @Nullable
                    Long expectedOffset,
            @Option(
                            names = "--resume",
                            description =
                                    "Verify that the segment holds a prefix of the input from --expected-offset or 0, and append the rest.")
                    boolean resume,
            @Option(
                            names = "--event-time",
                            paramLabel = "TIME",
                            converter = StartOptions.TimeConverter.class,
                            description = "The time of the input, for 'read --since' and '--until'.")
                    @Nullable
                    Instant eventTime,
            @Mixin ConnectionOptions connection,
            @Mixin ResultPrinter printer)
            throws IOException {
        checkArgument(!Files.isDirectory(file), "input file %s is a directory", file);
        checkArgument(!atomic || !lines, "--atomic and --lines are mutually exclusive");
        boolean standardInput = file.toString().equals("-");
        // The launcher replaces a closed standard input with a directory.
        checkArgument(
                !standardInput || !Files.isDirectory(Path.of("/dev/stdin")),
                "standard input is closed or is a directory");
        try (InputStream input = standardInput ? System.in : Files.newInputStream(file);
                EpochstoreClient client = connection.connectClient()) {
            SegmentInfo segment = name.getInfo(client);
            if (resume) {
                StoredPrefix.verifyAndSkip(client, segment, requireNonNullElse(expectedOffset, 0L), input);
            }
            var appender = new InputAppender(
                    client, segment, resume ? Long.valueOf(segment.length()) : expectedOffset, eventTime);
            InputAppender.Summary summary;
            try (var _ = new ProgressReporter(command, appender::formatProgress)) {
                summary = atomic
                        ? appender.appendAtomically(input)
                        : appender.appendStream(lines ? PayloadReader.ofLines(input) : PayloadReader.ofBytes(input));
            }
            printer.printResult(
                    summary,
                    "Appended %s bytes%s"
                            .formatted(
                                    summary.appendedBytes(),
                                    summary.offset() == null ? "" : " at offset " + summary.offset()));
        }
    }

    @Command(name = "read", description = "Write a byte range to standard output; by default, every retained byte.")
    void readRange(
            @Mixin ExistingSegment name,
            @Mixin StartOptions start,
            @Option(
                            names = "--length",
                            paramLabel = "SIZE",
                            converter = Quantities.SizeConverter.class,
                            description = "Read at most this many bytes.")
                    @Nullable
                    Long maxLength,
            @Option(
                            names = "--until",
                            paramLabel = "TIME",
                            converter = StartOptions.TimeConverter.class,
                            description =
                                    "End after the last append whose event time is before this one. Implies --event-time.")
                    @Nullable
                    Instant until,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (EpochstoreClient client = connection.connectClient()) {
            SegmentInfo segment = name.getInfo(client);
            OffsetRange range = start.resolveRange(client, segment.segmentId(), segment.startOffset(), until);
            long offset = range.startOffset();
            while (true) {
                SegmentInputStream input = client.openInputStream(
                        segment.segmentId(),
                        offset,
                        Math.min(
                                Objects.requireNonNullElse(maxLength, Long.MAX_VALUE),
                                Math.max(0, range.endOffset() - offset)));
                try (input) {
                    for (ByteString data = input.readBuffer(); !data.isEmpty(); data = input.readBuffer()) {
                        StandardOutput.writeBytes(data);
                    }
                    return;
                } catch (IOException failure) {
                    if (start.hasOffset() || input.getOffset() > offset) {
                        throw failure;
                    }
                    // A truncation has passed the offset since the lookup, and nothing is written yet.
                    offset = findTruncationOffset(failure).orElseThrow(() -> failure);
                }
            }
        }
    }

    @Command(
            name = "tail",
            description =
                    "Write bytes to standard output as they become durable, by default from the current length, until the segment is sealed.")
    void tailSegment(@Mixin ExistingSegment name, @Mixin StartOptions start, @Mixin ConnectionOptions connection) {
        try (EpochstoreClient client = connection.connectClient()) {
            SegmentInfo segment = name.getInfo(client);
            long startOffset = start.resolveOffset(client, segment.segmentId(), segment.length());
            var written = new AtomicBoolean();
            while (true) {
                try {
                    client.subscribe(segment.segmentId(), startOffset, (offset, data) -> {
                                written.set(true);
                                StandardOutput.writeBytes(data);
                            })
                            .getCompletion()
                            .join();
                    return;
                } catch (CompletionException failure) {
                    if (!start.hasTime() || written.get()) {
                        throw failure;
                    }
                    startOffset = findTruncationOffset(failure).orElseThrow(() -> failure);
                }
            }
        }
    }

    /** Returns the segment's start offset if {@code failure} reports that a truncation has passed the requested one. */
    private static OptionalLong findTruncationOffset(Exception failure) {
        return failure.getCause() instanceof RequestRefusedException refusal
                        && refusal.getReason() == ErrorReason.OFFSET_TRUNCATED
                ? refusal.getOffset()
                : OptionalLong.empty();
    }

    @Command(name = "list", description = "Print the state of each segment, in name order.")
    void listSegments(
            @Option(
                            names = "--prefix",
                            paramLabel = "TEXT",
                            description = "List only the names that start with this text.")
                    @Nullable
                    String prefix,
            @Mixin ConnectionOptions connection,
            @Mixin ResultPrinter printer) {
        try (EpochstoreClient client = connection.connectClient()) {
            client.listSegments(SegmentName.requireDecoded(Objects.requireNonNullElse(prefix, "")))
                    .forEach(segment -> printSegment(printer, segment));
        }
    }

    @Command(
            name = "truncate",
            description = "Discard the bytes below an offset. They stay recoverable for the grace period.")
    void truncateSegment(
            @Mixin ExistingSegment name,
            @Parameters(
                            index = "1",
                            paramLabel = "OFFSET",
                            showDefaultValue = Visibility.NEVER,
                            description = "The offset of the first byte to keep.")
                    long offset,
            @Mixin ConnectionOptions connection,
            @Mixin ResultPrinter printer) {
        try (EpochstoreClient client = connection.connectClient()) {
            printSegment(
                    printer,
                    client.truncateSegment(name.getInfo(client).segmentId(), offset)
                            .join());
        }
    }

    private static String formatFork(SegmentInfo.@Nullable Fork fork) {
        return fork == null
                ? ""
                : " previousId=%s forkLength=%s%s"
                        .formatted(
                                fork.previousSegmentId(),
                                fork.length(),
                                fork.lastCommitTimeMillis() == 0
                                        ? ""
                                        : " forkCommitTime=" + Instant.ofEpochMilli(fork.lastCommitTimeMillis()));
    }

    static void printSegment(ResultPrinter printer, SegmentInfo segment) {
        RetentionPolicy retention = segment.retention();
        printer.printResult(
                segment,
                "%s\tid=%s startOffset=%s length=%s sealed=%s%s%s%s%s%s"
                        .formatted(
                                segment.name(),
                                segment.segmentId(),
                                segment.startOffset(),
                                segment.length(),
                                segment.sealed(),
                                segment.suspended() ? " suspended=true" : "",
                                segment.importOpen() ? " importOpen=true" : "",
                                formatFork(segment.fork()),
                                retention.maxAgeMillis() == 0 ? "" : " maxAgeMillis=" + retention.maxAgeMillis(),
                                retention.maxSizeBytes() == 0 ? "" : " maxSizeBytes=" + retention.maxSizeBytes()));
    }
}
