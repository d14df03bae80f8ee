package io.epochstore.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.epochstore.emulator.control.Operation;
import java.util.Arrays;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;

class MultipartUploadTest extends SdkTestBase {
    private static final int MIN_PART_BYTES = 5 << 20;
    private static final long MEMORY_LIMIT_BYTES = 12 << 20;

    @Override
    EmulatorOptions adjustOptions(EmulatorOptions options) {
        return options.withMemoryLimitBytes(MEMORY_LIMIT_BYTES);
    }

    @Test
    void concatenatesListedPartsOnCompletion() {
        byte[] first = createContent(MIN_PART_BYTES + 1);
        byte[] last = createContent(20_000);
        Upload upload = new Upload("key");
        CompletedPart lastPart = upload.uploadPart(7, last);
        CompletedPart unlistedPart = upload.uploadPart(2, createContent(10));
        CompletedPart firstPart = upload.uploadPart(1, first);
        assertThat(fixture.getObject("key").statusCode()).isEqualTo(404);

        upload.completeUpload(firstPart, lastPart);

        assertThat(Arrays.mismatch(readObject("key"), Bytes.concat(first, last)))
                .isEqualTo(-1);
        assertThat(fixture.control.getStatistics().getRequestCount(Operation.PUT))
                .isEqualTo(5);
        assertErrorCode(() -> upload.completeUpload(unlistedPart), "NoSuchUpload");
    }

    @Test
    void replacesPartAndKeepsEntityTagOfEqualContent() {
        Upload upload = new Upload("key");
        CompletedPart replaced = upload.uploadPart(1, new byte[] {1});
        CompletedPart current = upload.uploadPart(1, new byte[] {2});
        assertThat(upload.uploadPart(1, new byte[] {2})).isEqualTo(current);
        assertErrorCode(() -> upload.completeUpload(replaced), "InvalidPart");
        upload.completeUpload(current);
        assertThat(readObject("key")).containsExactly(2);
    }

    @Test
    void rejectsInvalidRequestsAndKeepsUpload() {
        Upload upload = new Upload("key");
        CompletedPart first = upload.uploadPart(1, new byte[] {1});
        CompletedPart second = upload.uploadPart(2, new byte[] {2});
        assertErrorCode(() -> upload.uploadPart(0, new byte[1]), "InvalidArgument");
        assertErrorCode(() -> upload.uploadPart(10_001, new byte[1]), "InvalidArgument");
        assertErrorCode(upload::completeUpload, "MalformedXML");
        assertErrorCode(() -> upload.completeUpload(second, first), "InvalidPartOrder");
        assertErrorCode(() -> upload.completeUpload(first, second), "EntityTooSmall");
        assertErrorCode(() -> upload.completeUpload(first.copy(part -> part.partNumber(3))), "InvalidPart");
        String query = "?partNumber=2&uploadId=" + upload.id;
        assertThat(fixture.sendRequest("PUT", "/data/other" + query, "x").body())
                .contains("NoSuchUpload");
        assertThat(fixture.sendRequest("PUT", "/data/key" + query, "x", "x-amz-checksum-crc32c", "AAAAAA==")
                        .body())
                .contains("BadDigest");
        assertThat(fixture.sendRequest("PUT", "/data/key" + query, "", "x-amz-copy-source", "data/a")
                        .statusCode())
                .isEqualTo(501);

        upload.completeUpload(second);
        assertThat(readObject("key")).containsExactly(2);
    }

    @Test
    void neverOverwritesObject() {
        Upload upload = new Upload("key");
        CompletedPart part = upload.uploadPart(1, new byte[1]);
        assertThat(fixture.putObject("key", "original")).isEqualTo(200);
        assertErrorCode(() -> upload.completeUpload(part), "MethodNotAllowed");
        assertThat(fixture.getObject("key").body()).isEqualTo("original");
    }

    /** Decoding or completing a part needs twice its size, so one leaked part of 5 MiB exceeds the memory limit. */
    @Test
    void releasesAbortedReplacedAndCompletedParts() {
        byte[] content = new byte[MIN_PART_BYTES];
        Upload aborted = new Upload("key");
        CompletedPart part = aborted.uploadPart(1, content);
        aborted.abortUpload();
        assertErrorCode(aborted::abortUpload, "NoSuchUpload");

        Upload completed = new Upload("key");
        assertThat(completed.uploadPart(1, content)).isNotEqualTo(completed.uploadPart(1, new byte[1]));
        completed.completeUpload(completed.uploadPart(2, content));
        sdk.deleteObject(request -> request.bucket("data").key("key"));

        assertThat(new Upload("key").uploadPart(1, content)).isEqualTo(part);
    }

    private byte[] readObject(String key) {
        return sdk.getObjectAsBytes(request -> request.bucket("data").key(key)).asByteArray();
    }

    private static byte[] createContent(int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        new Random(sizeBytes).nextBytes(content);
        return content;
    }

    private static void assertErrorCode(ThrowingCallable call, String expectedCode) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        S3Exception.class,
                        e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo(expectedCode));
    }

    private final class Upload {
        private final String key;
        private final String id;

        Upload(String key) {
            this.key = key;
            id = sdk.createMultipartUpload(request -> request.bucket("data").key(key))
                    .uploadId();
        }

        CompletedPart uploadPart(int partNumber, byte[] content) {
            String entityTag = sdk.uploadPart(
                            request ->
                                    request.bucket("data").key(key).uploadId(id).partNumber(partNumber),
                            RequestBody.fromBytes(content))
                    .eTag();
            return CompletedPart.builder()
                    .partNumber(partNumber)
                    .eTag(entityTag)
                    .build();
        }

        void completeUpload(CompletedPart... parts) {
            sdk.completeMultipartUpload(request ->
                    request.bucket("data").key(key).uploadId(id).multipartUpload(upload -> upload.parts(parts)));
        }

        void abortUpload() {
            sdk.abortMultipartUpload(request -> request.bucket("data").key(key).uploadId(id));
        }
    }
}
