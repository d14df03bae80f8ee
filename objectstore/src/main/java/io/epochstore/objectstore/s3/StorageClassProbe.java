package io.epochstore.objectstore.s3;

import com.google.common.hash.Hashing;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.runtime.Environment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;

/** Tests that a bucket accepts a PUT in a storage class. Blocks. */
record StorageClassProbe(BucketClient client, Environment environment) {
    /** Throws if the store is unavailable, or refuses the PUT for another reason. */
    boolean isClassAccepted(StorageClass storageClass) {
        var probes = new ProbeObjects(new S3ObjectStore(client), environment);
        String key = probes.generateKey();
        byte[] bytes = new byte[1];
        ByteBuf content = new ChecksummedBuffer(
                UnpooledByteBufAllocator.DEFAULT,
                List.of(Unpooled.wrappedBuffer(bytes)),
                Hashing.crc32c().hashBytes(bytes).asInt(),
                storageClass);
        try {
            var _ = RetryPolicy.BOUNDED.callWithRetries(
                    environment, _ -> probes.bucket().create(key, content));
            return !client.hasRefusedStorageClass();
        } finally {
            content.release();
            probes.deleteObjects(List.of(key));
        }
    }
}
