package io.epochstore.emulator.s3;

import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/** CRC-64/NVME, the default checksum of the AWS command line interface, which the JDK does not provide. */
final class Crc64Nvme {
    private static final long REVERSED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;
    private static final long[] TABLE =
            LongStream.range(0, 256).map(Crc64Nvme::computeTableEntry).toArray();

    private long state = -1;

    void update(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            state = TABLE[(int) (state ^ bytes.get()) & 0xff] ^ (state >>> 8);
        }
    }

    long getValue() {
        return ~state;
    }

    private static long computeTableEntry(long index) {
        long entry = index;
        for (int bit = 0; bit < Byte.SIZE; bit++) {
            entry = (entry >>> 1) ^ ((entry & 1) * REVERSED_POLYNOMIAL);
        }
        return entry;
    }
}
