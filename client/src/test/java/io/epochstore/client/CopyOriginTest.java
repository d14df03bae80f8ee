package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.ImportMetadataRequest.ImportedAttribute;
import org.junit.jupiter.api.Test;

class CopyOriginTest {
    /** Format 10 has added this attribute. */
    @Test
    void keepsItsStoredEncoding() {
        var origin = new CopyOrigin(77, "source", 4);
        ImportedAttribute stored = ImportedAttribute.newBuilder()
                .setNamespaceId(-4)
                .setIndex(77)
                .setValue(ByteString.fromHex("0000000000000004" + "736f75726365"))
                .setExpiryOffset(Long.MAX_VALUE)
                .build();

        assertThat(origin.toAttribute()).isEqualTo(stored);
        assertThat(CopyOrigin.parseAttribute(stored)).contains(origin);
    }
}
