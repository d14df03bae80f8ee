package io.epochstore.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.client.PrefixSegment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class PrefixEventPrinterTest {
    /** The position advances when the call returns, and is stored while a later line blocks. */
    @Test
    void lineIsWrittenBeforeItsCallReturns() throws IOException {
        var output = new ByteArrayOutputStream();
        var printer = new PrefixEventPrinter(output, /* keepGoing= */ false, /* flushesEachLine= */ true, () -> {});

        printer.onData(new PrefixSegment(65_536, "a"), 0, ByteString.copyFromUtf8("x"));

        assertThat(output.toString(StandardCharsets.UTF_8)).endsWith("\"data\":\"eA==\"}\n");
    }
}
