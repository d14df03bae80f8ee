package io.epochstore.cli.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.config.SegmentName;
import io.epochstore.cli.config.StoreOption;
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
        description = "Copy a segment's bytes from the store. Needs no node and writes nothing to the store.")
public final class ExportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private SegmentName name;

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

    record Summary(String name, long segmentId, long offset, long exportedBytes) {}

    @Override
    public Integer call() throws IOException {
        checkArgument(outputFile != null || !printer.isJson(), "--json requires --output");
        checkArgument(offset == null || offset >= 0, "--offset %s is negative", offset);
        try (ClusterStore source = ClusterStore.open(store, "export")) {
            Summary summary = exportSegment(source.openSegment(name.getName()));
            if (outputFile != null) {
                printer.printResult(
                        summary,
                        "Exported %s bytes from offset %s".formatted(summary.exportedBytes(), summary.offset()));
            }
        }
        return 0;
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
