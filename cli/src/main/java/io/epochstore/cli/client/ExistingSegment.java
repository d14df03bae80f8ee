package io.epochstore.cli.client;

import io.epochstore.cli.config.SegmentName;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The name of an existing segment, and the id that a stored offset belongs to. */
final class ExistingSegment {
    @Mixin
    private SegmentName name;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description =
                    "Fail unless the segment has this id. It changes if the segment is restored, or deleted and created again.")
    private @Nullable Long expectedId;

    SegmentInfo getInfo(EpochstoreClient client) {
        if (expectedId == null) {
            return name.getInfo(client);
        }
        SegmentInfo segment = client.getSegmentInfo(expectedId).join();
        if (!segment.name().equals(name.getName())) {
            throw new CommandFailedException(
                    ExitCodes.CONFLICT, "segment " + expectedId + " is not named '" + name.getName() + "'");
        }
        return segment;
    }
}
