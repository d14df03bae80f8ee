package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.io.PrintWriter;

/** Writes to standard output and reports the errors that {@link System#out} suppresses, such as a full disk. */
final class StandardOutput {
    private StandardOutput() {}

    static void writeBytes(ByteString data) {
        System.out.writeBytes(data.toByteArray());
        checkState(!System.out.checkError(), "cannot write to standard output");
    }

    /** Flushes {@code writer}, which may wrap standard output, and throws if either has failed. */
    static void checkWritten(PrintWriter writer) {
        checkState(!writer.checkError() && !System.out.checkError(), "cannot write to standard output");
    }
}
