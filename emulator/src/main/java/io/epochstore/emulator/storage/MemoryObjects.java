package io.epochstore.emulator.storage;

import com.google.common.collect.Iterators;
import io.netty.buffer.ByteBuf;
import io.netty.util.IllegalReferenceCountException;
import java.util.Iterator;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each upload's buffer as the object. The map and every open reader hold one reference to it.
 *
 * <p>Lock-free: handing a contended monitor from one virtual thread to the next takes longer than the interval between
 * the GETs of a burst, so the first contention would start a lock convoy.
 */
final class MemoryObjects implements UploadedObjects {
    private final ConcurrentNavigableMap<String, StoredObject> objects =
            new ConcurrentSkipListMap<>(ObjectInfo::compareKeys);

    @Override
    public boolean createObject(ObjectInfo info, ContentBuffer content) {
        content.retain();
        if (objects.putIfAbsent(info.key(), new StoredObject(info, content)) != null) {
            content.release();
            return false;
        }
        return true;
    }

    @Override
    public @Nullable ObjectReader openObject(String key) {
        StoredObject object = objects.get(key);
        if (object == null) {
            return null;
        }
        try {
            object.content().retain();
            return object;
        } catch (IllegalReferenceCountException _) {
            return null; // A concurrent deletion released the last reference.
        }
    }

    @Override
    public Iterator<ObjectInfo> listObjects(String firstKey) {
        return Iterators.transform(objects.tailMap(firstKey).values().iterator(), StoredObject::info);
    }

    @Override
    public @Nullable ObjectInfo deleteObject(String key) {
        StoredObject object = objects.remove(key);
        if (object == null) {
            return null;
        }
        object.content().release();
        return object.info();
    }

    @Override
    public void syncDeletions() {}

    private record StoredObject(ObjectInfo info, ContentBuffer content) implements ObjectReader {
        @Override
        public ObjectInfo getInfo() {
            return info;
        }

        @Override
        public void readBytes(long position, int length, ByteBuf target) {
            content.visitRange(position, length, target::writeBytes);
        }

        @Override
        public void close() {
            content.release();
        }
    }
}
