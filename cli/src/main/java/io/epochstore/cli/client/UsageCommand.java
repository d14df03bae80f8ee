package io.epochstore.cli.client;

import com.google.common.collect.ImmutableMap;
import io.epochstore.cli.config.SegmentName;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.TextTable;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RemovalClient;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the sizes of groups of segments. */
@Command(name = "usage", description = "Print the retained, recoverable and stored bytes of each prefix.")
public final class UsageCommand implements Runnable {
    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only the segments whose names start with this.")
    private String prefix = "";

    @Option(
            names = "--depth",
            paramLabel = "COUNT",
            description = "Group the names up to this many slashes after the prefix; 0 prints only the total.")
    private int depth = 1;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ResultPrinter printer;

    @Override
    public void run() {
        try (EpochstoreClient client =
                connection.connectClient(config -> config.setMaintenanceTimeout(connection.getTimeout()))) {
            List<RemovalClient.Usage> groups =
                    client.getRemovals().measureUsage(SegmentName.requireDecoded(prefix), depth);
            RemovalClient.Usage total =
                    groups.stream().reduce(new RemovalClient.Usage(prefix, 0, 0, 0, 0), RemovalClient.Usage::add);
            printer.printResult(
                    ImmutableMap.of("total", total, "groups", groups),
                    TextTable.formatTable(
                            "SEGMENTS RETAINED_BYTES RECOVERABLE_BYTES STORED_BYTES PREFIX",
                            Stream.concat(
                                    groups.stream()
                                            .filter(_ -> depth > 0)
                                            .map(group -> toRow(group, "'" + group.prefix() + "'")),
                                    Stream.of(toRow(total, "total")))));
        }
    }

    private static List<Object> toRow(RemovalClient.Usage usage, String label) {
        return List.of(
                usage.segmentCount(), usage.retainedBytes(), usage.recoverableBytes(), usage.storedBytes(), label);
    }
}
