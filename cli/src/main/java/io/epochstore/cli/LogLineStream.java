package io.epochstore.cli;

import io.epochstore.protocol.UserText;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.jspecify.annotations.Nullable;

/**
 * Writes each message of any logger, and each element of a stack trace, as one line. Libraries log their clients' text unescaped,
 * which could otherwise start a line that imitates the audit log. Thread-safe.
 */
final class LogLineStream extends PrintStream {
    /** Log collectors split longer lines: Docker at 16 KiB, and a character takes up to 3 bytes. */
    private static final int MAX_LINE_LENGTH = 5000;

    LogLineStream(OutputStream destination, Charset charset) {
        super(destination, /* autoFlush= */ false, charset);
    }

    /** Applies to SLF4J, which reads {@link System#err} for each line, and to the handlers of {@code java.util.logging}. */
    static void wrapStandardError() {
        System.setErr(new LogLineStream(new NonBlockingOutputStream(System.err), System.err.charset()));
        for (Handler handler : Logger.getLogger("").getHandlers()) {
            handler.setFormatter(new LineFormatter());
        }
    }

    @Override
    public void println(@Nullable String line) {
        super.println(escapeLine(String.valueOf(line)));
    }

    @Override
    public void println(@Nullable Object line) {
        println(String.valueOf(line));
    }

    /** Keeps the indentation of a stack trace. */
    private static String escapeLine(String line) {
        int indentLength = 0;
        while (line.startsWith("\t", indentLength)) {
            indentLength++;
        }
        return line.substring(0, indentLength) + UserText.sanitizeText(line.substring(indentLength), MAX_LINE_LENGTH);
    }

    /** A handler writes bytes, which bypass {@code println}. */
    static final class LineFormatter extends Formatter {
        private final Formatter delegate = new SimpleFormatter();

        @Override
        public String format(LogRecord record) {
            return escapeLine(delegate.format(record).strip().replaceAll("\\R\t*", " | ")) + System.lineSeparator();
        }
    }
}
