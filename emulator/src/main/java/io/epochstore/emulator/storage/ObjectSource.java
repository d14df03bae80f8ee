package io.epochstore.emulator.storage;

import java.io.IOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A sorted set of immutable objects. Implementations are thread-safe and may block. */
public interface ObjectSource {

    /** Opens an object, or returns null if it does not exist. The caller closes the reader. */
    @Nullable
    ObjectReader openObject(String key) throws IOException;

    /** Iterates in {@link ObjectInfo#compareKeys} order over the objects whose key is {@code firstKey} or greater. */
    Iterator<ObjectInfo> listObjects(String firstKey);

    /** Deletes an object and returns its description, or returns null if it does not exist. */
    @Nullable
    ObjectInfo deleteObject(String key) throws IOException;
}
