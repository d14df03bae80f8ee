package io.epochstore.cli.client;

import com.google.common.collect.ImmutableMap;
import io.epochstore.cli.config.SegmentName;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.TextTable;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RecoverableSegment;
import io.epochstore.client.SegmentSelector;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists what {@link RecoverCommand} can bring back. */
@Command(name = "recoverable", description = "Print the removals that can still be undone.")
public final class RecoverableCommand implements Runnable {
    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only the segments whose names start with this.")
    private String prefix = "";

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ResultPrinter printer;

    @Override
    public void run() {
        try (EpochstoreClient client = connection.connectClient()) {
            List<RecoverableSegment> segments =
                    client.getRemovals().listRecoverable(SegmentSelector.ofPrefix(SegmentName.requireDecoded(prefix)));
            if (printer.isJson()) {
                segments.forEach(segment -> printer.printResult(toFields(segment), ""));
            } else {
                printer.printResult(
                        segments,
                        TextTable.formatTable(
                                "ID CAUSE START_OFFSET END_OFFSET REMOVED RECOVERABLE_UNTIL NAME",
                                segments.stream().flatMap(RecoverableCommand::toRows)));
            }
        }
    }

    private static Map<String, Object> toFields(RecoverableSegment segment) {
        return ImmutableMap.of(
                "segmentId",
                segment.segmentId(),
                "name",
                segment.name(),
                "deleted",
                segment.deleted(),
                "startOffset",
                segment.startOffset(),
                "length",
                segment.length(),
                "held",
                segment.held(),
                "removals",
                segment.removals());
    }

    private static Stream<List<Object>> toRows(RecoverableSegment segment) {
        return segment.removals().stream()
                .map(removal -> List.of(
                        segment.segmentId(),
                        removal.cause(),
                        removal.startOffset(),
                        removal.endOffset(),
                        formatTime(removal.timeMillis()),
                        segment.held() ? "held" : formatTime(removal.endTimeMillis()),
                        segment.name()));
    }

    private static Instant formatTime(long timeMillis) {
        return Instant.ofEpochSecond(timeMillis / 1000);
    }
}
