package io.epochstore.emulator.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.emulator.storage.ObjectInfo.StorageClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The file of one object: a big-endian header (magic number plus storage class, creation time, content size, key length), the key in UTF-8,
 * then the content.
 */
final class ObjectFile implements ObjectReader {
    private static final int MAGIC = 0x45534f31; // "ESO1"
    private static final List<StorageClass> STORAGE_CLASSES = List.of(StorageClass.values());
    private static final int HEADER_BYTES = Integer.BYTES + 2 * Long.BYTES + Short.BYTES;

    private final Path path;
    private final FileChannel channel;
    private final ObjectInfo info;
    private final long contentPosition;

    private ObjectFile(Path path, FileChannel channel) throws IOException {
        this.path = path;
        this.channel = channel;
        ByteBuf header = Unpooled.buffer();
        readFully(0, HEADER_BYTES, header);
        int classIndex = header.readInt() - MAGIC;
        long createTimeMillis = header.readLong();
        long sizeBytes = header.readLong();
        int keyLength = header.readUnsignedShort();
        contentPosition = (long) HEADER_BYTES + keyLength;
        if (classIndex < 0 || classIndex >= STORAGE_CLASSES.size() || channel.size() != contentPosition + sizeBytes) {
            throw new IOException(path + " of " + channel.size() + " bytes is truncated or is not an object file");
        }
        readFully(HEADER_BYTES, keyLength, header);
        info = new ObjectInfo(header.toString(UTF_8), sizeBytes, createTimeMillis, STORAGE_CLASSES.get(classIndex));
    }

    static ObjectFile open(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path);
        try {
            return new ObjectFile(path, channel);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /** Writes a new file and forces it to the disk. */
    static void writeFile(Path path, ObjectInfo info, ContentBuffer content) throws IOException {
        byte[] key = info.key().getBytes(UTF_8);
        List<ByteBuffer> parts = new ArrayList<>();
        parts.add(ByteBuffer.allocate(HEADER_BYTES + key.length)
                .putInt(MAGIC + STORAGE_CLASSES.indexOf(info.storageClass()))
                .putLong(info.createTimeMillis())
                .putLong(info.sizeBytes())
                .putShort((short) key.length)
                .put(key)
                .flip());
        content.visitRange(0, info.sizeBytes(), parts::add);
        ByteBuffer[] buffers = parts.toArray(ByteBuffer[]::new);
        try (FileChannel output = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            while (parts.getLast().hasRemaining()) {
                output.write(buffers);
            }
            output.force(true);
        }
    }

    @Override
    public ObjectInfo getInfo() {
        return info;
    }

    @Override
    public void readBytes(long position, int length, ByteBuf target) throws IOException {
        readFully(contentPosition + position, length, target);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void readFully(long filePosition, int length, ByteBuf target) throws IOException {
        int copiedBytes = 0;
        while (copiedBytes < length) {
            int readCount = target.writeBytes(channel, filePosition + copiedBytes, length - copiedBytes);
            if (readCount < 0) {
                throw new EOFException(path + " ends before position " + (filePosition + length));
            }
            copiedBytes += readCount;
        }
    }
}
