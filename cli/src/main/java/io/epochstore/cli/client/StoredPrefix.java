package io.epochstore.cli.client;

import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** The part of an input that an earlier command has already appended. */
final class StoredPrefix {
    private static final int BUFFER_BYTES = 256 << 10;

    private StoredPrefix() {}

    /** Consumes the bytes of {@code input} that {@code segment} has from {@code startOffset}, and throws unless all are equal. */
    static void verifyAndSkip(EpochstoreClient client, SegmentInfo segment, long startOffset, InputStream input)
            throws IOException {
        try (InputStream stored =
                client.openInputStream(segment.segmentId(), startOffset, Math.max(0, segment.length() - startOffset))) {
            long offset = startOffset;
            for (byte[] expected = stored.readNBytes(BUFFER_BYTES);
                    expected.length > 0;
                    expected = stored.readNBytes(BUFFER_BYTES)) {
                byte[] actual = input.readNBytes(expected.length);
                int index = Arrays.mismatch(expected, actual);
                if (index >= 0) {
                    throw new CommandFailedException(
                            ExitCodes.CONFLICT,
                            "the input %s at offset %s of the segment, whose length is %s; nothing was appended"
                                    .formatted(
                                            index == actual.length ? "ends" : "differs",
                                            offset + index,
                                            segment.length()));
                }
                offset += expected.length;
            }
        }
    }
}
