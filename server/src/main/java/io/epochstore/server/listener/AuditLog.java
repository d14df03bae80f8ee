package io.epochstore.server.listener;

import static io.epochstore.protocol.UserText.sanitizeText;

import com.google.common.base.Splitter;
import com.google.protobuf.TextFormat;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the destructive and administrative calls of one caller, on any transport. A call is logged before it runs, so that a crash
 * leaves no effect without a line, and again with its result. Thread-safe.
 */
public final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final AtomicLong LAST_CALL_ID = new AtomicLong();

    /** A longer request continues on further lines. */
    private static final int MAX_PART_LENGTH = 4000;

    private final String caller;

    /** A call that is logged, and whose result is not. */
    public static final class Call {
        private final String description;

        private Call(String description) {
            this.description = description;
        }

        public void recordResult(String result) {
            LOG.info("{} result={}", description, sanitizeText(result));
        }
    }

    /** {@code address} is that of the relaying node if the call is {@code forwarded}. */
    AuditLog(String principal, @Nullable SocketAddress address, boolean forwarded) {
        caller = "principal=%s %s=%s".formatted(quoteText(principal), forwarded ? "relay" : "address", address);
    }

    /** Returns {@code text} in quotes, so that it cannot imitate another field of a line. */
    public static String quoteText(String text) {
        return '"' + sanitizeText(TextFormat.escapeDoubleQuotesAndBackslashes(text)) + '"';
    }

    /** Any text of the caller within {@code arguments} must be {@linkplain #quoteText quoted}. */
    public Call recordCall(String methodName, String arguments) {
        String description = "call=%s %s method=%s".formatted(LAST_CALL_ID.incrementAndGet(), caller, methodName);
        String field = "request";
        for (String part : Splitter.fixedLength(MAX_PART_LENGTH).split(sanitizeText(arguments, Integer.MAX_VALUE))) {
            LOG.info("{} {}={{}}", description, field, part);
            field = "request_continued";
        }
        return new Call(description);
    }
}
