package io.epochstore.verifier.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.zip.Deflater;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PayloadTest {
    private static final int LENGTH = 10_000 * Payload.WORD_BYTES;

    @ParameterizedTest
    @CsvSource({"1, true", "512, false", "1024, true", "2147483647, false"})
    void bothKindsOfPayloadIdentifyTheirOrigin(int id, boolean isCompressible) {
        ByteString bytes = new Payload(id, LENGTH).encodeBytes();
        var decoder = new FragmentDecoder(0);
        decoder.addBytes(0, bytes);

        assertThat(decoder.toResult(false)).isEqualTo(new Result.Data(0, List.of(new Fragment(id, 0, LENGTH)), false));
        try (var deflater = new Deflater()) {
            deflater.setInput(bytes.toByteArray());
            deflater.finish();
            assertThat(deflater.deflate(new byte[2 * LENGTH]) < 0.99 * LENGTH).isEqualTo(isCompressible);
        }
    }
}
