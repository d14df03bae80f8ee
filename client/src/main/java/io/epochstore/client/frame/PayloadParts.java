package io.epochstore.client.frame;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.protocol.ResponseChecksum;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Visits the arrays behind a {@link ByteString}. Its own buffer views are read-only, so their users would copy them first. */
public final class PayloadParts extends ByteOutput {
    private final Consumer<ByteBuffer> visitor;

    private PayloadParts(Consumer<ByteBuffer> visitor) {
        this.visitor = visitor;
    }

    public static int computeCrc32c(ByteString payload) {
        var checksum = new CRC32C();
        forEachPart(payload, checksum::update);
        return (int) checksum.getValue();
    }

    /** Adds {@code payload} to {@code checksum}, and returns the result. */
    public static int finishChecksum(ResponseChecksum checksum, ByteString payload) {
        forEachPart(payload, checksum::addData);
        return checksum.getValue();
    }

    /** {@code visitor} must not change the bytes. */
    static void forEachPart(ByteString payload, Consumer<ByteBuffer> visitor) {
        try {
            UnsafeByteOperations.unsafeWriteTo(payload, new PayloadParts(visitor));
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    @Override
    public void write(byte value) {
        write(new byte[] {value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int index, int length) {
        write(ByteBuffer.wrap(bytes, index, length));
    }

    @Override
    public void write(ByteBuffer bytes) {
        visitor.accept(bytes);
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
