package io.epochstore.emulator.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** All buckets of an emulator, and the memory that receives uploads. Thread-safe. */
public final class Storage implements Closeable {
    private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9]([a-z0-9.-]{0,61}[a-z0-9])?");

    private final ConcurrentNavigableMap<String, Bucket> buckets = new ConcurrentSkipListMap<>();
    private final BlockPool pool;
    private final @Nullable Path dataDirectory;
    private @Nullable FileChannel lockFile;

    /** Opens the buckets in {@code dataDirectory}, or creates an empty store in memory if that is null. */
    public Storage(@Nullable Path dataDirectory, long memoryLimitBytes) throws IOException {
        this.pool = new BlockPool(memoryLimitBytes);
        this.dataDirectory = dataDirectory == null ? null : dataDirectory.toAbsolutePath();
        if (this.dataDirectory != null) {
            try {
                openDirectory(this.dataDirectory);
            } catch (IOException e) {
                close();
                throw e;
            }
        }
    }

    private void openDirectory(Path directory) throws IOException {
        DiskObjects.createDurableDirectory(directory);
        lockFile = FileChannel.open(directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (!tryLockFile(lockFile)) {
            throw new IOException("data directory " + directory + " is in use by another emulator");
        }
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, Files::isDirectory)) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (isValidBucketName(name)) {
                    createBucket(name);
                }
            }
        }
    }

    private static boolean tryLockFile(FileChannel file) throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    public static boolean isValidBucketName(String name) {
        return BUCKET_NAME.matcher(name).matches();
    }

    /** Creates a bucket unless it exists. */
    public synchronized void createBucket(String name) throws IOException {
        checkArgument(isValidBucketName(name), "bucket name '%s' does not match %s", name, BUCKET_NAME);
        if (!buckets.containsKey(name)) {
            buckets.put(
                    name,
                    new Bucket(
                            dataDirectory == null
                                    ? new MemoryObjects()
                                    : new DiskObjects(dataDirectory.resolve(name))));
        }
    }

    public Optional<Bucket> findBucket(String name) {
        return Optional.ofNullable(buckets.get(name));
    }

    public List<String> getBucketNames() {
        return List.copyOf(buckets.keySet());
    }

    /** Gives virtual objects to each bucket that has none. */
    public void loadVirtualObjects(VirtualObjects.Loader loader) throws IOException {
        for (Map.Entry<String, Bucket> entry : buckets.entrySet()) {
            entry.getValue().loadVirtualObjects(loader, entry.getKey());
        }
    }

    /** Returns an empty buffer, which the caller releases. */
    public ContentBuffer allocateContent() {
        return new ContentBuffer(pool);
    }

    public void preallocateMemory(long sizeBytes) throws StorageFullException {
        pool.preallocateMemory(sizeBytes);
    }

    public Usage getUsage() {
        return buckets.values().stream().map(Bucket::getUsage).reduce(new Usage(0, 0, 0), Usage::add);
    }

    @Override
    public void close() throws IOException {
        if (lockFile != null) {
            lockFile.close();
        }
    }
}
