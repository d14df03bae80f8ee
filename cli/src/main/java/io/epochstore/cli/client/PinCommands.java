package io.epochstore.cli.client;

import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.TextTable;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.PinClient;
import io.epochstore.protocol.v1.PinReport;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code pin} subcommands. */
@Command(name = "pin", description = "Inspect and release the pins that keep chunks from garbage collection.")
public final class PinCommands {
    private static final int MAX_CONCURRENT_REQUESTS = 16;

    @Command(name = "list", description = "Print the pins of all containers, with the bytes that each retains.")
    void listPins(@Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        try (EpochstoreClient client = connection.connectClient()) {
            List<PinReport> pins = fetchPins(client);
            printer.printResult(
                    Map.of("pins", pins.stream().map(ResultPrinter::toFieldMap).toList()),
                    TextTable.formatTable(
                            "PIN CONTAINER HOLDER CREATED EXPIRES KEYS RETAINED_MB REASON",
                            pins.stream().map(PinCommands::toRow)));
        }
    }

    @Command(
            name = "release",
            description =
                    "Release a pin of a backup or a restore in all containers. A backup that still needs it fails.")
    void releasePin(
            @Parameters(paramLabel = "PIN", description = "The pin id that 'pin list' prints.") long pinId,
            @Mixin ConnectionOptions connection,
            @Mixin ResultPrinter printer) {
        try (EpochstoreClient client = connection.connectClient()) {
            PinClient pins = client.getAdmin().getPins();
            List<Integer> containerIds = fetchPins(client).stream()
                    .filter(pin -> pin.getPinId() == pinId)
                    .map(PinReport::getContainerId)
                    .toList();
            if (containerIds.isEmpty()) {
                throw new CommandFailedException(ExitCodes.NOT_FOUND, "no container has the pin " + pinId);
            }
            containerIds.stream()
                    .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REQUESTS, (Integer containerId) -> {
                        pins.releasePin(containerId, pinId).join();
                        return containerId;
                    }))
                    .forEach(containerId -> printer.printResult(
                            Map.of("containerId", containerId),
                            "Released pin " + pinId + " in container " + containerId));
        }
    }

    private static List<PinReport> fetchPins(EpochstoreClient client) {
        return IntStream.range(0, client.getContainerCount())
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_REQUESTS,
                        (Integer containerId) -> client.getAdmin()
                                .getPins()
                                .listPins(containerId)
                                .join()))
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(PinReport::getPinId))
                .toList();
    }

    private static List<Object> toRow(PinReport pin) {
        return List.of(
                pin.getPinId(),
                pin.getContainerId(),
                pin.getHolder(),
                formatTime(pin.getCreateTimeMillis()),
                formatTime(pin.getExpiryTimeMillis()),
                pin.getKeyCount(),
                TextTable.formatMegabytes(pin.getRetainedBytes()),
                pin.getReason());
    }

    private static String formatTime(long timeMillis) {
        return timeMillis == 0 ? "-" : Instant.ofEpochSecond(timeMillis / 1000).toString();
    }
}
