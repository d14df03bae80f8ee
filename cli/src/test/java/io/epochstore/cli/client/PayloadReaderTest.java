package io.epochstore.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.protocol.ProtocolLimits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PayloadReaderTest {
    @Test
    void payloadsEndAtLineFeeds() throws IOException {
        PayloadReader reader = openLines("a\nb\nc", "d", "e\r\nf");

        for (String expected : new String[] {"a\nb\n", "cde\r\n", "f", ""}) {
            assertThat(reader.readPayload().toStringUtf8()).isEqualTo(expected);
        }
    }

    @Test
    void lineMayFillOneAppend() throws IOException {
        String line = "x".repeat(ProtocolLimits.MAX_APPEND_BYTES - 1) + "\n";
        PayloadReader reader = openLines(line + "x" + line);

        assertThat(reader.readPayload().size()).isEqualTo(line.length());
        assertThatThrownBy(reader::readPayload).hasMessageContaining("a line exceeds");
    }

    private static PayloadReader openLines(String... reads) {
        return PayloadReader.ofLines(new SequenceInputStream(Collections.enumeration(Stream.of(reads)
                .map(text -> new ByteArrayInputStream(text.getBytes(UTF_8)))
                .toList())));
    }
}
