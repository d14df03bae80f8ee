package com.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentWriter;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.UUID;

/** Creates a segment, writes numbered records across a restart of the writer, and prints the segment. */
public final class Telemetry {
    private static final int RECORD_COUNT = 1000;

    private Telemetry() {}

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 2) {
            System.err.println("usage: Telemetry HOST:PORT SEGMENT");
            System.exit(2);
        }
        try (EpochstoreClient client = EpochstoreClient.connect(arguments[0])) {
            RetentionPolicy retention = RetentionPolicy.ofMaxAge(Duration.ofDays(730));
            long segmentId = client.createSegment(arguments[1], retention).join().segmentId();

            // An application stores this id with its data. It needs no other state to continue after a crash.
            UUID writerId = UUID.randomUUID();
            appendMissingRecords(client, segmentId, writerId, RECORD_COUNT / 2);
            appendMissingRecords(client, segmentId, writerId, RECORD_COUNT);

            try (InputStream input = client.openInputStream(segmentId, 0, Long.MAX_VALUE)) {
                input.transferTo(System.out);
            }
        }
    }

    /** Appends those of the records 1 to {@code lastRecord} that the segment does not have yet. */
    private static void appendMissingRecords(EpochstoreClient client, long segmentId, UUID writerId, int lastRecord) {
        // Appends are pipelined. close() waits until all are durable, and throws if one failed.
        try (SegmentWriter writer = client.openWriter(segmentId, writerId).join()) {
            for (long record = writer.getLastSequenceAtOpen() + 1; record <= lastRecord; record++) {
                writer.append((record + "\n").getBytes(UTF_8));
            }
        }
    }
}
