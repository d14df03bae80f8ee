package io.epochstore.client;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Computes a CRC32C over the arrays behind a {@link ByteString}. Its read-only buffer views would be copied first. */
final class PayloadChecksum extends ByteOutput {
    private final CRC32C checksum = new CRC32C();

    private PayloadChecksum() {}

    static int computeCrc32c(ByteString payload) {
        var output = new PayloadChecksum();
        try {
            UnsafeByteOperations.unsafeWriteTo(payload, output);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return (int) output.checksum.getValue();
    }

    @Override
    public void write(byte value) {
        checksum.update(value);
    }

    @Override
    public void write(byte[] bytes, int index, int length) {
        checksum.update(bytes, index, length);
    }

    @Override
    public void write(ByteBuffer bytes) {
        checksum.update(bytes);
    }

    @Override
    public void writeLazy(byte[] bytes, int index, int length) {
        write(bytes, index, length);
    }

    @Override
    public void writeLazy(ByteBuffer bytes) {
        write(bytes);
    }
}
