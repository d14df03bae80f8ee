package io.epochstore.emulator.s3;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** Verifies a body against every checksum that its request declares. */
final class ChecksumVerifier {
    private static final String PAYLOAD_HASH_HEADER = "x-amz-content-sha256";
    private static final Pattern SHA256_HEX = Pattern.compile("[0-9a-f]{64}");

    @SuppressWarnings("deprecation") // The S3 protocol prescribes MD5 and SHA-1.
    private static final ImmutableMap<String, Function<Body, byte[]>> ALGORITHMS_BY_HEADER = ImmutableMap.of(
            "x-amz-checksum-crc32c", body -> computeCrc32(new CRC32C(), body),
            "x-amz-checksum-crc32", body -> computeCrc32(new CRC32(), body),
            "x-amz-checksum-crc64nvme", ChecksumVerifier::computeCrc64,
            "x-amz-checksum-sha1", body -> computeHash(Hashing.sha1(), body),
            "x-amz-checksum-sha256", body -> computeHash(Hashing.sha256(), body),
            "content-md5", body -> computeHash(Hashing.md5(), body));

    /** Bytes that can be traversed repeatedly. */
    @FunctionalInterface
    interface Body {
        void visitBuffers(Consumer<ByteBuffer> visitor);
    }

    private ChecksumVerifier() {}

    /** Throws {@link S3Exception} on a mismatch. */
    static void verifyChecksums(HttpHeaders headers, Body body) {
        ALGORITHMS_BY_HEADER.forEach((name, algorithm) -> {
            if (headers.contains(name)) {
                compareChecksum(
                        S3Error.BAD_DIGEST,
                        name,
                        headers.get(name),
                        Base64.getEncoder().encodeToString(algorithm.apply(body)));
            }
        });
        String payloadHash = headers.get(PAYLOAD_HASH_HEADER, "");
        if (SHA256_HEX.matcher(payloadHash).matches()) {
            compareChecksum(
                    S3Error.CONTENT_SHA256_MISMATCH,
                    PAYLOAD_HASH_HEADER,
                    payloadHash,
                    HexFormat.of().formatHex(computeHash(Hashing.sha256(), body)));
        }
    }

    private static void compareChecksum(S3Error error, String headerName, String declared, String computed) {
        if (!declared.equals(computed)) {
            throw new S3Exception(error, headerName + " is " + declared + ", but the body's checksum is " + computed);
        }
    }

    private static byte[] computeCrc32(Checksum checksum, Body body) {
        body.visitBuffers(checksum::update);
        return Ints.toByteArray((int) checksum.getValue());
    }

    private static byte[] computeCrc64(Body body) {
        Crc64Nvme checksum = new Crc64Nvme();
        body.visitBuffers(checksum::update);
        return Longs.toByteArray(checksum.getValue());
    }

    private static byte[] computeHash(HashFunction function, Body body) {
        Hasher hasher = function.newHasher();
        body.visitBuffers(hasher::putBytes);
        return hasher.hash().asBytes();
    }
}
