package io.epochstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class LogLineStreamTest {
    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r", "\r\n", "\u0085", "\u2028", "\n\t"})
    void textOfAClientStartsNoLine(String separator) {
        String text = "closing" + separator + "forged";
        var failure = new IllegalStateException(text, new IllegalArgumentException(text));
        var record = new LogRecord(Level.WARNING, text);
        record.setThrown(failure);
        var output = new ByteArrayOutputStream();
        PrintStream original = System.err;
        System.setErr(new LogLineStream(output, UTF_8));
        try {
            LoggerFactory.getLogger("library").error("Member left: {}", text, failure);
            System.err.print(new LogLineStream.LineFormatter().format(record));
        } finally {
            System.setErr(original);
        }

        assertThat(output.toString(UTF_8))
                .contains("Member left: closing", "\n\tat ", "\nCaused by: ")
                .doesNotContainPattern("\\R\\s*forged");
    }
}
