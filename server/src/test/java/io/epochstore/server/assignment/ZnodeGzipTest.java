package io.epochstore.server.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.apache.curator.framework.imps.GzipCompressionProvider;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZnodeGzipTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 40, 128, 129, 100_000})
    void curatorAndTheJdkDecodeTheData(int sizeBytes) throws IOException {
        byte[] data = new byte[sizeBytes];
        new Random(sizeBytes).nextBytes(data);

        byte[] encoded = ZnodeGzip.encode(data);

        assertThat(new GzipCompressionProvider().decompress("/path", encoded)).isEqualTo(data);
        assertThat(new GZIPInputStream(new ByteArrayInputStream(encoded)).readAllBytes())
                .isEqualTo(data);
    }
}
