package io.epochstore.emulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Checks both storage modes with the AWS SDK's default settings and with plain HTTP. */
class S3ProtocolTest extends SdkTestBase {
    @Test
    void storesObjectsOfAnySize() {
        sdk.createBucket(request -> request.bucket("other"));
        for (int size : new int[] {0, 1, 16_384, 16_385, 20_000_003}) {
            byte[] content = new byte[size];
            new Random(size).nextBytes(content);
            String key = "size/" + size;
            sdk.putObject(request -> request.bucket("other").key(key).ifNoneMatch("*"), RequestBody.fromBytes(content));
            assertThat(Arrays.mismatch(
                            sdk.getObjectAsBytes(
                                            request -> request.bucket("other").key(key))
                                    .asByteArray(),
                            content))
                    .isEqualTo(-1);
            assertThat(sdk.headObject(request -> request.bucket("other").key(key))
                            .contentLength())
                    .isEqualTo(size);
        }
    }

    /** The interim response of a request must not overtake the end of the previous response on its connection. */
    @Test
    void continuesConsecutiveUploads() throws IOException {
        try (Socket socket = fixture.sendRawBytes("")) {
            BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            for (int index = 0; index < 500; index++) {
                String head = "PUT /data/" + index + " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n";
                socket.getOutputStream().write(head.getBytes(UTF_8));
                assertThat(readResponseHead(input)).startsWith("HTTP/1.1 100 Continue");
                socket.getOutputStream().write('x');
                assertThat(readResponseHead(input)).startsWith("HTTP/1.1 200 OK");
            }
        }
    }

    private static List<String> readResponseHead(BufferedReader input) {
        return input.lines().takeWhile(line -> !line.isEmpty()).toList();
    }

    @Test
    void acceptsExactlyOneOfConcurrentCreations() {
        var responses = IntStream.range(0, 32)
                .mapToObj(index -> fixture.startRequest("PUT", "/data/key", "writer " + index, "If-None-Match", "*"))
                .toList();
        List<Integer> statuses =
                responses.stream().map(response -> response.join().statusCode()).toList();
        assertThat(statuses).containsOnly(200, 412).containsOnlyOnce(200);
        assertThat(fixture.sendRequest("PUT", "/data/key", "unconditional").statusCode())
                .isEqualTo(405);
        assertThat(fixture.getObject("key").body()).isEqualTo("writer " + statuses.indexOf(200));
    }

    @Test
    void stalledUploadBlocksNoOtherRequest() throws IOException {
        try (Socket stalled = fixture.sendRawBytes(
                "PUT /data/key HTTP/1.1\r\nIf-None-Match: *\r\nConnection: close\r\nContent-Length: 4\r\n\r\nla")) {
            assertThat(fixture.getObject("key").statusCode()).isEqualTo(404);
            assertThat(fixture.putObject("key", "seal")).isEqualTo(200);
            stalled.getOutputStream().write("te".getBytes(UTF_8));
            assertThat(stalled.getInputStream()).asString(UTF_8).startsWith("HTTP/1.1 412");
        }
        assertThat(fixture.getObject("key").body()).isEqualTo("seal");
    }

    @ParameterizedTest
    @CsvSource({
        "2-4, 206, 234, bytes 2-4/10",
        "7-, 206, 789, bytes 7-9/10",
        "8-99, 206, 89, bytes 8-9/10",
        "-2, 206, 89, bytes 8-9/10",
        "-99, 206, 0123456789, bytes 0-9/10",
        "5-2, 200, 0123456789,",
        "10-12, 416, (?s).*InvalidRange.*,"
    })
    void servesRanges(String range, int status, String bodyPattern, String contentRange) {
        fixture.putObject("key", "0123456789");
        var response = fixture.getObject("key", "Range", "bytes=" + range);
        assertThat(response.statusCode()).isEqualTo(status);
        assertThat(response.body()).matches(bodyPattern);
        assertThat(response.headers().firstValue("Content-Range").orElse(null)).isEqualTo(contentRange);
        assertThat(response.headers().firstValue("Date").map(DateTimeFormatter.RFC_1123_DATE_TIME::parse))
                .isPresent();
    }

    /** The values are the algorithms' published checksums of the text 123456789. */
    @ParameterizedTest
    @CsvSource({
        "x-amz-checksum-crc32c, e3069283",
        "x-amz-checksum-crc32, cbf43926",
        "x-amz-checksum-crc64nvme, ae8b14860a799888",
        "x-amz-checksum-sha1, f7c3bc1d808e04732adf679965ccc34ca7ae3441",
        "x-amz-checksum-sha256, 15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225",
        "Content-MD5, 25f9e794323b453885f5181f1b624d0b"
    })
    void verifiesChecksums(String header, String hexValue) {
        String value = Base64.getEncoder().encodeToString(HexFormat.of().parseHex(hexValue));
        assertThat(fixture.sendRequest("PUT", "/data/key", "123456780", header, value)
                        .body())
                .contains("<Code>BadDigest</Code>");
        assertThat(fixture.sendRequest("PUT", "/data/key", "123456789", header, value)
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void listsInPagesInUtf8Order() {
        List<String> keys = List.of("a", "a b+c&<d>%;", "a/1", "a/2/x", "b/1", "b/2", "c", "\uFB01", "\uD83D\uDE9A");
        keys.reversed()
                .forEach(key -> sdk.putObject(request -> request.bucket("data").key(key), RequestBody.fromString("x")));

        assertThat(sdk.listObjectsV2Paginator(request -> request.bucket("data").maxKeys(2))
                        .contents())
                .extracting(S3Object::key)
                .isEqualTo(keys);
        assertThat(sdk.listObjectsV2Paginator(request -> request.bucket("data").encodingType("url"))
                        .contents())
                .extracting(S3Object::key)
                .isEqualTo(keys);
        assertThat(sdk.listObjectsV2(
                                request -> request.bucket("data").prefix("a/").startAfter("a/1"))
                        .contents())
                .extracting(S3Object::key)
                .containsExactly("a/2/x");
        var grouped = sdk.listObjectsV2Paginator(
                request -> request.bucket("data").delimiter("/").maxKeys(1));
        assertThat(grouped.commonPrefixes()).extracting(CommonPrefix::prefix).containsExactly("a/", "b/");
        assertThat(grouped).hasSize(7);
        assertThat(sdk.listObjects(request -> request.bucket("data")
                                .delimiter("/")
                                .marker("a/")
                                .maxKeys(1))
                        .nextMarker())
                .isEqualTo("b/");
    }

    @Test
    void deletesPresentAndAbsentKeys() {
        fixture.putObject("first", "x");
        fixture.putObject("second", "x");
        sdk.deleteObject(request -> request.bucket("data").key("first"));
        List<ObjectIdentifier> identifiers = Stream.of("first", "second")
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        assertThat(sdk.deleteObjects(request -> request.bucket("data").delete(batch -> batch.objects(identifiers)))
                        .deleted())
                .extracting(DeletedObject::key)
                .containsExactly("first", "second");
        assertThat(fixture.control.getStatistics().storedBytes()).isZero();
        assertThat(fixture.putObject("second", "again")).isEqualTo(200);
    }

    @Test
    void acceptsOnlyEqualContentInRepeatedUnconditionalPut() {
        String prefix = "x".repeat(200_000);
        assertThat(fixture.putObject("key", prefix + "a")).isEqualTo(200);
        assertThat(fixture.putObject("key", prefix + "a")).isEqualTo(412);
        assertThat(Stream.of("a", "b", "", "aa")
                        .map(suffix -> fixture.sendRequest("PUT", "/data/key", prefix + suffix)
                                .statusCode()))
                .containsExactly(200, 405, 405, 405);
        assertThat(fixture.control.getStatistics().storedBytes()).isEqualTo(prefix.length() + 1);
    }

    @Test
    void refusesInvalidRequestsWithoutStoringAnything() {
        assertThat(fixture.sendRequest("GET", "/absent/key", "").body()).contains("<Code>NoSuchBucket</Code>");
        assertThat(fixture.getObject("absent").body()).contains("<Code>NoSuchKey</Code>");
        assertThat(fixture.sendRequest("PUT", "/%2E%2E", "").body()).contains("InvalidBucketName");
        assertThat(fixture.sendRequest("PUT", "/data/" + "k".repeat(1025), "").body())
                .contains("KeyTooLong");
        assertThat(fixture.sendRequest("PUT", "/data/key?tagging", "x").statusCode())
                .isEqualTo(501);
        assertThat(fixture.sendRequest("PUT", "/data/key", "", "x-amz-copy-source", "/data/a")
                        .statusCode())
                .isEqualTo(501);
        assertThat(fixture.sendRequest(
                                "PUT",
                                "/data/key",
                                "9\r\nshort",
                                "x-amz-content-sha256",
                                "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
                        .body())
                .contains("IncompleteBody");
        assertThat(fixture.sendRequest("POST", "/data?delete", "<Delete>").body())
                .contains("MalformedXML");
        assertThat(fixture.sendRequest(
                                "POST",
                                "/data?delete",
                                "<Delete>" + "<Object><Key>k</Key></Object>".repeat(1001) + "</Delete>")
                        .body())
                .contains("MalformedXML");
        assertThat(fixture.sendRequest("POST", "/data?delete", "x".repeat(3 << 20))
                        .body())
                .contains("EntityTooLarge");
        assertThat(fixture.sendRequest("GET", "/data?list-type=2&max-keys=-1", "")
                        .body())
                .contains("InvalidArgument");
        assertThat(fixture.control.getStatistics().storedObjectCount()).isZero();
    }
}
