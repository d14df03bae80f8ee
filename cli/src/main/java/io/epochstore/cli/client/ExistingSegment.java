package io.epochstore.cli.client;

import io.epochstore.cli.config.SegmentName;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import picocli.CommandLine.Mixin;

/** The name of an existing segment, and the id that a stored offset belongs to. */
final class ExistingSegment {
    @Mixin
    private SegmentName name;

    @Mixin
    private ExpectedId expectedId;

    SegmentInfo getInfo(EpochstoreClient client) {
        return expectedId.getInfo(client, name.getName());
    }
}
