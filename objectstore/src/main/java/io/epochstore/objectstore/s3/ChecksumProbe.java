package io.epochstore.objectstore.s3;

import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.runtime.Environment;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Tests that a store neither accepts nor stores a PUT whose body differs from its checksum. Blocks. */
record ChecksumProbe(BucketClient client, Environment environment) {
    private static final Pattern MISMATCH_ERROR = Pattern.compile("Digest|Checksum");

    /** Throws if the store is unavailable. */
    boolean isChecksumVerified() {
        var bucket = new S3ObjectStore(client);
        var probes = new ProbeObjects(bucket, environment);
        List<String> keysToDelete = new ArrayList<>();
        try {
            return RetryPolicy.BOUNDED.callWithRetries(environment, _ -> {
                String key = probes.generateKey();
                keysToDelete.add(key);
                S3Request request = bucket.newCreateRequest(key, Unpooled.wrappedBuffer(new byte[] {0}));
                var call = new S3Call<>(
                        "PUT", key, request, Unpooled.wrappedBuffer(new byte[] {1}), ChecksumProbe::decodeIsRefused);
                if (!client.executeCall(call) || bucket.exists(key)) {
                    return false;
                }
                keysToDelete.remove(key);
                return true;
            });
        } finally {
            probes.deleteObjects(keysToDelete);
        }
    }

    private static boolean decodeIsRefused(FullHttpResponse response) throws IOException {
        if (response.status().code() != 400) {
            S3Responses.decodeCreateResult(response);
            return false;
        }
        // Status 400 also reports timeouts, which prove nothing about the checksum.
        ErrorResponseException error = ErrorResponseException.decode(response);
        if (error.getKind() == Kind.REJECTED
                || MISMATCH_ERROR.matcher(error.toString()).find()) {
            return true;
        }
        throw error;
    }
}
