package io.epochstore.cli.client;

import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The id that a stored offset belongs to. */
final class ExpectedId {
    @Option(
            names = "--id",
            paramLabel = "ID",
            description =
                    "Fail unless the segment has this id. It changes if the segment is restored, or deleted and created again.")
    private @Nullable Long expectedId;

    boolean isAbsent() {
        return expectedId == null;
    }

    SegmentInfo getInfo(EpochstoreClient client, String name) {
        if (expectedId == null) {
            return client.getSegmentInfo(name).join();
        }
        SegmentInfo segment = client.getSegmentInfo(expectedId).join();
        if (!segment.name().equals(name)) {
            throw new CommandFailedException(
                    ExitCodes.CONFLICT, "segment " + expectedId + " is not named '" + name + "'");
        }
        return segment;
    }
}
