package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class WriterDigestTest {
    @Test
    void matchesTheExampleOfTheApiDocumentation() {
        assertThat(WriterDigest.EMPTY.add(ByteString.copyFromUtf8("123456789")))
                .isEqualTo(new WriterDigest(1, 0x6b977a09fd0230e7L));
    }
}
