package io.epochstore.cli.store;

import io.epochstore.cli.config.SegmentName;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.core.format.layout.ObjectKind;
import io.epochstore.core.tools.inspect.StoredRange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code epochstore segment chunks}. */
@Command(name = "chunks", description = "List the objects that hold a segment's retained bytes. Reads only the store.")
public final class ChunksCommand implements Runnable {
    @Mixin
    private SegmentName name;

    @Mixin
    private StoreOption store;

    @Mixin
    private ResultPrinter printer;

    record Chunk(String key, ObjectKind kind, long startOffset, long length) {}

    @Override
    public void run() {
        try (ClusterStore source = ClusterStore.open(store, "chunks")) {
            source.openSegment(name.getName()).forEachRange(this::printRange);
        }
    }

    private void printRange(StoredRange range) {
        var chunk = new Chunk(
                range.getKey().format(),
                range.getKey().kind(),
                range.getStartOffset(),
                range.getEndOffset() - range.getStartOffset());
        printer.printResult(
                chunk, "%s\tstartOffset=%s length=%s".formatted(chunk.key(), chunk.startOffset(), chunk.length()));
    }
}
