package io.epochstore.harness.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PayloadFileTest {
    @Test
    void payloadIsUniqueBytesAndThenTheFileFromAnyPosition(@TempDir Path directory) throws IOException {
        String content = "abcdefghijklmnopqrstuvw";
        Path file = directory.resolve("payloads.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(content.getBytes(UTF_8));
        }
        PayloadFile payloads = PayloadFile.load(file.toString());
        byte[] payload = new byte[80];
        payloads.fillBytes(-7, 0, payload, payload.length);
        byte[] unique = new byte[16];
        Payloads.fillBytes(-7, 0, unique, unique.length);

        assertThat(payload).startsWith(unique);
        assertThat(content.repeat(4)).contains(new String(payload, 16, 64, UTF_8));
        for (int position = 0; position < 70; position++) {
            byte[] part = new byte[10];
            payloads.fillBytes(-7, position, part, part.length);
            assertThat(part).isEqualTo(Arrays.copyOfRange(payload, position, position + 10));
        }
    }
}
