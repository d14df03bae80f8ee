package io.epochstore.core.format.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.layout.Checksums;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CombinedChecksumTest {
    @Test
    void equalsChecksumOfConcatenation() {
        byte[] bytes = new byte[20_000_000];
        new Random(1).nextBytes(bytes);
        var checksum = new CombinedChecksum();
        int offset = 0;
        for (int length : new int[] {0, 1, 2, 255, 0, 65_536, 65_535, 1_000_003, (1 << 24) + 1}) {
            checksum.addPart(Checksums.computeCrc32c(bytes, offset, length), length);
            offset += length;
            assertThat(checksum.getCrc32c()).isEqualTo(Checksums.computeCrc32c(bytes, 0, offset));
        }
    }
}
