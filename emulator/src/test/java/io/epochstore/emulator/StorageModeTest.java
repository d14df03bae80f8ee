package io.epochstore.emulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.emulator.control.EmulatorStatistics;
import io.epochstore.emulator.storage.Bucket;
import io.epochstore.emulator.storage.ContentBuffer;
import io.epochstore.emulator.storage.ObjectInfo;
import io.epochstore.emulator.storage.ObjectReader;
import io.epochstore.emulator.storage.Storage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StorageModeTest {
    @TempDir
    Path directory;

    @Test
    void diskModeKeepsAnyKeyInsideItsDirectoryAcrossRestarts() throws IOException {
        Path dataDirectory = directory.resolve("a/b");
        List<String> keys = List.of("%2E%2E/%2E%2E/outside", "key", "KEY", "key/child", "k".repeat(1024));
        try (EmulatorFixture fixture = new EmulatorFixture(EmulatorOptions.onDisk(dataDirectory))) {
            keys.forEach(key -> fixture.putObject(key, key));
            fixture.putObject("deleted", "x");
            fixture.sendRequest("DELETE", "/data/deleted", "");
            assertThatThrownBy(() -> Emulator.start(EmulatorOptions.onDisk(dataDirectory)))
                    .hasMessageContaining("in use");
        }
        Files.writeString(dataDirectory.resolve("data/interrupted.upload"), "partial");
        try (EmulatorFixture fixture = new EmulatorFixture(EmulatorOptions.onDisk(dataDirectory))) {
            assertThat(keys)
                    .allSatisfy(key -> assertThat(fixture.getObject(key).body()).isEqualTo(key));
            assertThat(fixture.control.getStatistics().storedObjectCount()).isEqualTo(keys.size());
        }
        assertThat(listFiles(dataDirectory.resolve("data"))).hasSameSizeAs(keys);
    }

    @Test
    void diskModeKeepsTheStorageClassAcrossRestarts() throws IOException {
        var info = new ObjectInfo("key", 3, 0, ObjectInfo.StorageClass.GLACIER_IR);
        try (Storage storage = new Storage(directory, 1_000_000)) {
            storage.createBucket("data");
            ContentBuffer content = storage.allocateContent();
            content.appendBytes(Unpooled.copiedBuffer("old", UTF_8));
            storage.findBucket("data").orElseThrow().createObject(info, content);
            content.release();
        }
        try (Storage storage = new Storage(directory, 1_000_000)) {
            assertThat(storage.findBucket("data").orElseThrow().listObjects("", ""))
                    .toIterable()
                    .containsExactly(info);
        }
    }

    @Test
    void diskModeRefusesToStartWithTruncatedObjectFile() throws IOException {
        try (EmulatorFixture fixture = new EmulatorFixture(EmulatorOptions.onDisk(directory))) {
            fixture.putObject("key", "content");
        }
        Path file = listFiles(directory.resolve("data")).getFirst();
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
        assertThatThrownBy(() -> Emulator.start(EmulatorOptions.onDisk(directory)))
                .hasMessageContaining(file.toString());
    }

    @Test
    void memoryModeReusesTheMemoryOfDeletedAndRefusedObjects() throws IOException {
        String content = "x".repeat(400_000);
        try (EmulatorFixture fixture =
                new EmulatorFixture(EmulatorOptions.inMemory().withMemoryLimitBytes(1_000_000))) {
            EmulatorStatistics before = fixture.control.getStatistics();
            fixture.putObject("first", content);
            fixture.emulator.preallocateMemory(500_000);
            assertThat(fixture.getObject("first").body()).isEqualTo(content);
            for (int round = 0; round < 5; round++) {
                assertThat(fixture.putObject("first", content)).isEqualTo(412);
                assertThat(fixture.putObject("second", content)).isEqualTo(200);
                assertThat(fixture.putObject("third", content)).isEqualTo(507);
                assertThat(fixture.getObject("second").body()).isEqualTo(content);
                fixture.sendRequest("DELETE", "/data/second", "");
            }
            assertThat(fixture.control.getStatistics().wasSaturatedSince(before))
                    .isTrue();
        }
    }

    @Test
    void openReaderKeepsItsBytesAfterDeletion() throws IOException {
        try (Storage storage = new Storage(null, 1_000_000)) {
            storage.createBucket("data");
            Bucket bucket = storage.findBucket("data").orElseThrow();
            ContentBuffer content = storage.allocateContent();
            content.appendBytes(Unpooled.copiedBuffer("old", UTF_8));
            bucket.createObject(new ObjectInfo("key", 3, 0), content);
            content.release();
            try (ObjectReader reader = bucket.openObject("key")) {
                bucket.deleteObject("key");
                storage.allocateContent().appendBytes(Unpooled.copiedBuffer("new", UTF_8));
                ByteBuf target = Unpooled.buffer();
                reader.readBytes(0, 3, target);
                assertThat(target.toString(UTF_8)).isEqualTo("old");
            }
            assertThat(content.refCnt()).isZero();
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
        }
    }
}
