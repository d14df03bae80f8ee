package io.epochstore.server.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * The bytes of one append, which start with its id and length. Those with an even id are compressible.
 *
 * @param predecessorId the id of the previous payload of the same writer, or {@link #NO_PREDECESSOR}
 */
record Payload(int id, int length, long segmentId, UUID writerId, long sequence, int predecessorId) {
    static final int NO_PREDECESSOR = -1;
    static final int HEADER_BYTES = 2 * Integer.BYTES;

    static boolean isCompressible(int id) {
        return id % 2 == 0;
    }

    static ByteString createBytes(int id, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(id).nextBytes(bytes);
        for (int index = 0; isCompressible(id) && index < length; index++) {
            bytes[index] &= 3;
        }
        ByteBuffer.wrap(bytes).putInt(id).putInt(length);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }
}
