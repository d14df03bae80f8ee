package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.emulator.Emulator;
import io.epochstore.emulator.EmulatorOptions;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class UploadIntegrityTest {
    private static final String SEAWEEDFS_HEADER = "Server: SeaweedFS 30GB 4.18";

    @AutoClose
    private final FixedResponseServer server;

    @AutoClose
    private final S3Stores stores;

    UploadIntegrityTest() throws IOException {
        server = new FixedResponseServer();
        stores = openStores("http://127.0.0.1:" + server.getPort());
    }

    @Test
    void seaweedFsIsReportedAsUnsafe() {
        server.setResponse(404, "<Error><Code>NoSuchKey</Code></Error>", SEAWEEDFS_HEADER);

        assertThat(stores.findUnsafeServers()).singleElement().asString().contains("SeaweedFS");
    }

    @Test
    void putHasContentTypeAndMd5OnlyForSeaweedFs() {
        server.setResponse(200, "", SEAWEEDFS_HEADER);

        stores.getStore().create("first", Unpooled.wrappedBuffer(new byte[] {'a'}));
        assertThat(server.getLastRequestHead())
                .contains("application/octet-stream")
                .doesNotContain("content-md5");

        stores.getStore().create("second", Unpooled.wrappedBuffer(new byte[] {'a'}));
        assertThat(server.getLastRequestHead()).contains("content-md5", "DMF1ucDxtqgxw5niaXcmYQ==");
    }

    @Test
    void storeThatAcceptsWrongChecksumIsReported() {
        server.setResponse(200, "");

        assertThat(stores.findIgnoredChecksums()).singleElement().asString().contains("wrong checksum");
    }

    @Test
    void timeoutDoesNotProveVerification() {
        server.setResponse(400, "<Error><Code>RequestTimeout</Code></Error>");

        assertThatThrownBy(stores::findIgnoredChecksums)
                .isInstanceOf(ObjectStoreException.class)
                .hasMessageStartingWith("PUT");
    }

    @Test
    void storeThatVerifiesChecksumPasses() throws Exception {
        try (Emulator emulator = Emulator.start(EmulatorOptions.inMemory().withBuckets(List.of("data")));
                S3Stores emulatorStores = openStores(emulator.getEndpoint().toString())) {
            assertThat(emulatorStores.findIgnoredChecksums()).isEmpty();
            assertThat(emulatorStores.getStore().list("", null).objects()).isEmpty();
        }
    }

    private static S3Stores openStores(String endpoint) {
        return S3Stores.open(
                StoreUri.parseList("s3://data?endpoint=" + endpoint),
                SystemEnvironment.create(),
                ByteBufAllocator.DEFAULT,
                "test");
    }
}
