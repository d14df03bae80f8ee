package io.epochstore.cli.client;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.ProtocolLimits;
import java.io.IOException;
import java.io.InputStream;

/** Splits an input into the payloads of appends. One thread at a time uses it. */
final class PayloadReader {
    private static final int READ_BYTES = 256 << 10;

    private final InputStream input;
    private final boolean keepsLines;
    private final byte[] buffer = new byte[READ_BYTES];
    private ByteString partialLine = ByteString.EMPTY;

    private PayloadReader(InputStream input, boolean keepsLines) {
        this.input = input;
        this.keepsLines = keepsLines;
    }

    /** Each read of {@code input} becomes a payload. */
    static PayloadReader ofBytes(InputStream input) {
        return new PayloadReader(input, /* keepsLines= */ false);
    }

    /** Each payload ends with a line feed, or at the end of {@code input}. */
    static PayloadReader ofLines(InputStream input) {
        return new PayloadReader(input, /* keepsLines= */ true);
    }

    /** Returns an empty payload at the end of the input. Blocks. */
    ByteString readPayload() throws IOException {
        while (true) {
            int freeBytes = ProtocolLimits.MAX_APPEND_BYTES - partialLine.size();
            int length = input.read(buffer, 0, Math.clamp(freeBytes, 1, READ_BYTES));
            if (length < 0) {
                return takePayload(0, 0);
            }
            if (freeBytes == 0) {
                throw new IOException(
                        "a line exceeds the limit of %s bytes for --lines".formatted(ProtocolLimits.MAX_APPEND_BYTES));
            }
            int endIndex = length;
            while (keepsLines && endIndex > 0 && buffer[endIndex - 1] != '\n') {
                endIndex--;
            }
            if (endIndex > 0) {
                return takePayload(endIndex, length);
            }
            partialLine = partialLine.concat(ByteString.copyFrom(buffer, 0, length));
        }
    }

    private ByteString takePayload(int endIndex, int length) {
        ByteString payload = partialLine.concat(ByteString.copyFrom(buffer, 0, endIndex));
        partialLine = ByteString.copyFrom(buffer, endIndex, length - endIndex);
        return payload;
    }
}
