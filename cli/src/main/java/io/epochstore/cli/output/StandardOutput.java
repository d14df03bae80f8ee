package io.epochstore.cli.output;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.io.OutputStream;
import java.io.PrintWriter;

/** Writes to standard output and reports the errors that {@link System#out} suppresses, such as a full disk. */
public final class StandardOutput {
    public static final String FAILURE_MESSAGE = "cannot write to standard output";

    private StandardOutput() {}

    public static void writeBytes(ByteString data) {
        writeRange(data.toByteArray(), 0, data.size());
    }

    /** Returns a stream whose {@code close} leaves standard output open. */
    public static OutputStream openStream() {
        return new OutputStream() {
            @Override
            public void write(int value) {
                writeRange(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                writeRange(bytes, offset, length);
            }
        };
    }

    private static void writeRange(byte[] bytes, int offset, int length) {
        System.out.write(bytes, offset, length);
        checkState(!System.out.checkError(), FAILURE_MESSAGE);
    }

    /** Flushes {@code writer}, which may wrap standard output, and returns whether a write to either has failed. */
    public static boolean hasFailed(PrintWriter writer) {
        return writer.checkError() || System.out.checkError();
    }
}
