package io.epochstore.cli.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.config.SegmentSelection;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.FailureTally;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.StandardOutput;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.tools.inspect.StoredSegment;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code epochstore export}. */
@Command(
        name = "export",
        description = "Copy the bytes of segments from the store. Needs no node and writes nothing to the store.")
public final class ExportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private SegmentSelection selection;

    @Mixin
    private StoreOption store;

    @Mixin
    private ResultPrinter printer;

    @Option(names = "--output", paramLabel = "FILE", description = "A new file; by default, standard output.")
    private @Nullable Path outputFile;

    @Option(
            names = "--offset",
            paramLabel = "OFFSET",
            description = "The first byte; by default, the first retained one.")
    private @Nullable Long offset;

    @Option(
            names = "--length",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Copy at most this many bytes.")
    private @Nullable Long maxLength;

    @Option(
            names = "--output-directory",
            paramLabel = "DIRECTORY",
            description = "Write each segment to a new file here, which has its percent-encoded name.")
    private @Nullable Path outputDirectory;

    @Option(names = "--dry-run", description = "With --output-directory, print the files and write none.")
    private boolean dryRun;

    record Summary(String name, long segmentId, long offset, long exportedBytes) {}

    @Override
    public Integer call() throws IOException {
        SegmentSelection.Names names = selection.resolveNames();
        if (outputDirectory != null) {
            exportToDirectory(names, outputDirectory);
        } else if (names instanceof SegmentSelection.One one && !dryRun) {
            exportToOutput(one.name());
        } else {
            throw new IllegalArgumentException("--prefix, --stdin, --all and --dry-run require --output-directory");
        }
        return 0;
    }

    private void exportToDirectory(SegmentSelection.Names names, Path directory) throws IOException {
        checkArgument(
                outputFile == null && offset == null && maxLength == null,
                "--output-directory excludes --output, --offset and --length");
        var failures = new FailureTally(command, names instanceof SegmentSelection.One);
        try (ClusterStore source = ClusterStore.open(store, "export", DirectoryExport.MAX_CONCURRENT_SEGMENTS)) {
            if (!dryRun) {
                Files.createDirectories(directory);
            }
            var export = new DirectoryExport(
                    source,
                    directory,
                    dryRun,
                    failures,
                    file -> printer.printResult(
                            file,
                            "%s\tid=%s offset=%s bytes=%s file=%s"
                                    .formatted(
                                            file.name(),
                                            file.segmentId(),
                                            file.offset(),
                                            file.exportedBytes(),
                                            file.file())));
            try (var _ = new ProgressReporter(command, export::formatProgress)) {
                switch (names) {
                    case SegmentSelection.One one -> export.exportNames(List.of(one.name()));
                    case SegmentSelection.Many many -> export.exportNames(many.names());
                    case SegmentSelection.Prefix prefix -> export.exportPrefix(prefix.prefix());
                }
            }
            command.commandLine().getErr().println(export.formatProgress());
        }
        failures.throwIfFailed();
    }

    private void exportToOutput(String name) throws IOException {
        checkArgument(outputFile != null || !printer.isJson(), "--json requires --output");
        checkArgument(offset == null || offset >= 0, "--offset %s is negative", offset);
        try (ClusterStore source = ClusterStore.open(store, "export")) {
            Summary summary = exportSegment(source.openSegment(name));
            if (outputFile != null) {
                printer.printResult(
                        summary,
                        "Exported %s bytes from offset %s".formatted(summary.exportedBytes(), summary.offset()));
            }
        }
    }

    private Summary exportSegment(StoredSegment source) throws IOException {
        SegmentInfo segment = source.getSegment();
        long startOffset = Objects.requireNonNullElse(offset, segment.startOffset());
        source.checkOffset(startOffset);
        long length = Math.min(Objects.requireNonNullElse(maxLength, Long.MAX_VALUE), segment.length() - startOffset);
        Supplier<String> formatProgress =
                () -> "%s of %s MB exported".formatted(source.getExportedBytes() / 1_000_000, length / 1_000_000);
        try (OutputStream output = openOutput();
                var _ = new ProgressReporter(command, formatProgress)) {
            source.exportBytes(startOffset, length, output);
        }
        return new Summary(segment.name(), source.findPublicId(), startOffset, source.getExportedBytes());
    }

    private OutputStream openOutput() throws IOException {
        return outputFile == null
                ? StandardOutput.openStream()
                : Files.newOutputStream(outputFile, StandardOpenOption.CREATE_NEW);
    }
}
