package io.epochstore.emulator.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Iterator;
import java.util.UUID;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each object in a file named by the SHA-256 of its key, so that no key can escape the directory, exceed a file
 * name limit, or collide with another on a case-insensitive file system. The sorted index is rebuilt at start-up.
 */
final class DiskObjects implements UploadedObjects {
    private static final String OBJECT_SUFFIX = ".object";
    private static final String TEMPORARY_SUFFIX = ".upload";
    private static final int LOCK_COUNT = 1024;
    private static final long FULL_DISK_MARGIN_BYTES = 1 << 20;

    private final Path directory;
    private final ConcurrentNavigableMap<String, ObjectInfo> index =
            new ConcurrentSkipListMap<>(ObjectInfo::compareKeys);

    /** Keeps a file and its index entry in agreement. Never held while waiting for a client. */
    private final Striped<Lock> commitLocks = Striped.lock(LOCK_COUNT);

    DiskObjects(Path directory) throws IOException {
        this.directory = directory;
        createDurableDirectory(directory);
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                if (path.toString().endsWith(TEMPORARY_SUFFIX)) {
                    Files.delete(path);
                } else if (path.toString().endsWith(OBJECT_SUFFIX)) {
                    try (ObjectFile file = ObjectFile.open(path)) {
                        index.put(file.getInfo().key(), file.getInfo());
                    }
                }
            }
        }
        // The previous process may have died between a rename and its directory sync.
        syncDirectory(directory);
    }

    /** Creates the absolute path {@code directory} and its missing ancestors so that they survive a power loss. */
    static void createDurableDirectory(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDurableDirectory(parent);
            Files.createDirectories(directory);
            syncDirectory(parent);
        }
    }

    @Override
    public boolean createObject(ObjectInfo info, ContentBuffer content) throws IOException {
        if (index.containsKey(info.key())) {
            return false;
        }
        Path temporaryPath = directory.resolve(UUID.randomUUID() + TEMPORARY_SUFFIX);
        try {
            ObjectFile.writeFile(temporaryPath, info, content);
            return commitFile(temporaryPath, info);
        } catch (IOException e) {
            // Java reports ENOSPC only as localized text, so the free space decides.
            if (Files.getFileStore(directory).getUsableSpace() < info.sizeBytes() + FULL_DISK_MARGIN_BYTES) {
                throw new StorageFullException("the disk of " + directory + " has no space for " + info.sizeBytes()
                        + " bytes: " + e.getMessage());
            }
            throw e;
        } finally {
            Files.deleteIfExists(temporaryPath);
        }
    }

    /** Publishes a complete file. It enters the index, and so becomes visible, only when it is durable. */
    private boolean commitFile(Path temporaryPath, ObjectInfo info) throws IOException {
        Path path = getPath(info.key());
        Lock lock = commitLocks.get(info.key());
        lock.lock();
        try {
            if (index.containsKey(info.key())) {
                return false;
            }
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
            syncDirectory(directory);
            index.put(info.key(), info);
            return true;
        } catch (IOException e) {
            Files.deleteIfExists(path);
            throw e;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public @Nullable ObjectReader openObject(String key) throws IOException {
        Lock lock = commitLocks.get(key);
        lock.lock();
        try {
            return index.containsKey(key) ? ObjectFile.open(getPath(key)) : null;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public Iterator<ObjectInfo> listObjects(String firstKey) {
        return index.tailMap(firstKey).values().iterator();
    }

    @Override
    public @Nullable ObjectInfo deleteObject(String key) throws IOException {
        Lock lock = commitLocks.get(key);
        lock.lock();
        try {
            Files.deleteIfExists(getPath(key));
            return index.remove(key);
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void syncDeletions() throws IOException {
        syncDirectory(directory);
    }

    private Path getPath(String key) {
        return directory.resolve(Hashing.sha256().hashString(key, UTF_8) + OBJECT_SUFFIX);
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
