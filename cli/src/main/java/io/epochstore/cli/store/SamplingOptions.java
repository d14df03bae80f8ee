package io.epochstore.cli.store;

import io.epochstore.repair.fsck.FsckOptions;
import picocli.CommandLine.Option;

/** The options that limit how much of the store a check reads. */
final class SamplingOptions {
    @Option(
            names = "--payload-fraction",
            defaultValue = "1",
            paramLabel = "F",
            description = "The share of chunks whose payload is read and verified.")
    private double payloadFraction;

    @Option(
            names = "--first-epoch",
            defaultValue = "1",
            paramLabel = "N",
            description = "Do not list the objects, or check the records and seals, of earlier epochs.")
    private long firstEpoch;

    @Option(
            names = "--history-fraction",
            defaultValue = "1",
            paramLabel = "F",
            description = "The share of segment chunks before --first-epoch that is checked.")
    private double historyFraction;

    FsckOptions toFsckOptions() {
        return new FsckOptions(payloadFraction, firstEpoch, historyFraction);
    }
}
