package io.epochstore.emulator.storage;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One namespace of uploaded and virtual objects. Thread-safe; methods may block on the disk. */
public final class Bucket {
    private final UploadedObjects uploadedObjects;
    private final LongAdder storedObjectCount = new LongAdder();
    private final LongAdder storedBytes = new LongAdder();
    private volatile @Nullable VirtualObjects virtualObjects;

    Bucket(UploadedObjects uploadedObjects) {
        this.uploadedObjects = uploadedObjects;
        uploadedObjects.listObjects("").forEachRemaining(info -> adjustUsage(info, 1));
    }

    /** Creates an object, or returns false if the key exists. The caller keeps its reference to {@code content}. */
    public boolean createObject(ObjectInfo info, ContentBuffer content) throws IOException {
        if (isVirtual(info.key()) || !uploadedObjects.createObject(info, content)) {
            return false;
        }
        adjustUsage(info, 1);
        return true;
    }

    /** Returns whether {@code key} names an existing virtual object. */
    public boolean isVirtual(String key) {
        VirtualObjects virtual = virtualObjects;
        return virtual != null && virtual.containsKey(key);
    }

    /** Opens an object as {@link ObjectSource#openObject} does. */
    public @Nullable ObjectReader openObject(String key) throws IOException {
        ObjectReader reader = uploadedObjects.openObject(key);
        VirtualObjects virtual = virtualObjects;
        return reader != null || virtual == null ? reader : virtual.openObject(key);
    }

    /** Lists objects as {@link VirtualObjects#listObjects} does. */
    public Iterator<ObjectInfo> listObjects(String prefix, String firstKey) {
        VirtualObjects virtual = virtualObjects;
        if (virtual == null) {
            return uploadedObjects.listObjects(firstKey);
        }
        return Iterators.mergeSorted(
                List.of(uploadedObjects.listObjects(firstKey), virtual.listObjects(prefix, firstKey)),
                Comparator.comparing(ObjectInfo::key, ObjectInfo::compareKeys));
    }

    /** Deletes an object as {@link ObjectSource#deleteObject} does. It is durable after {@link #syncDeletions}. */
    public @Nullable ObjectInfo deleteObject(String key) throws IOException {
        ObjectInfo info = uploadedObjects.deleteObject(key);
        if (info != null) {
            adjustUsage(info, -1);
            return info;
        }
        VirtualObjects virtual = virtualObjects;
        return virtual == null ? null : virtual.deleteObject(key);
    }

    public void syncDeletions() throws IOException {
        uploadedObjects.syncDeletions();
    }

    /** Loads virtual objects at most once, because a second load would undo their deletions. */
    synchronized void loadVirtualObjects(VirtualObjects.Loader loader, String bucketName) throws IOException {
        if (virtualObjects == null) {
            virtualObjects = loader.loadObjects(bucketName).orElse(null);
        }
    }

    Usage getUsage() {
        VirtualObjects virtual = virtualObjects;
        return new Usage(storedObjectCount.sum(), storedBytes.sum(), virtual == null ? 0 : virtual.getObjectCount());
    }

    private void adjustUsage(ObjectInfo info, int sign) {
        storedObjectCount.add(sign);
        storedBytes.add(sign * info.sizeBytes());
    }
}
