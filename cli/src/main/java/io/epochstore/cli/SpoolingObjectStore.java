package io.epochstore.cli;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An experiment that keeps packs in local files instead of the store. It has the data path of a local spool, two PUTs
 * and no GET for each byte, and so bounds a spool's gain. It does not retain the log, so losing the directory loses data.
 */
record SpoolingObjectStore(ObjectStore delegate, Path directory, ByteBufAllocator allocator) implements ObjectStore {
    @Override
    public CreateResult create(String key, ByteBuf content) {
        if (!isPack(key)) {
            return delegate.create(key, content);
        }
        try (FileChannel file = FileChannel.open(resolveFile(key), CREATE_NEW, WRITE)) {
            ByteBuffer[] components = content.nioBuffers();
            while (components[components.length - 1].hasRemaining()) {
                file.write(components);
            }
            return CreateResult.CREATED;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return delegate.createAsync(key, content, scheduler);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        if (!isPack(key)) {
            return delegate.read(key, range);
        }
        try (FileChannel file = FileChannel.open(resolveFile(key))) {
            long size = file.size();
            long startOffset = range.getStartOffset(size);
            int length = (int) (range.getEndOffset(size) - startOffset);
            ByteBuf bytes = allocator.buffer(length, length);
            while (bytes.isWritable()) {
                bytes.writeBytes(file, startOffset + bytes.writerIndex(), bytes.writableBytes());
            }
            return Optional.of(new ObjectContent(bytes, size));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        try {
            for (String key : keys) {
                if (isPack(key)) {
                    Files.deleteIfExists(resolveFile(key));
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return delegate.delete(keys);
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        return delegate.list(prefix, cursor);
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return delegate.estimateTimeMillis();
    }

    private Path resolveFile(String key) {
        return directory.resolve(key.replace('/', '_'));
    }

    private static boolean isPack(String key) {
        return key.contains("/pack/");
    }
}
