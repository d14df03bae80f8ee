package io.epochstore.emulator.storage;

import java.io.IOException;
import java.util.Iterator;
import java.util.Optional;

/**
 * Objects that are computed on demand, so that a bucket can appear to hold petabytes. The emulator lists them among the
 * uploaded objects, and reads them with the latency of cold data.
 */
public interface VirtualObjects extends ObjectSource {

    boolean containsKey(String key);

    /**
     * Iterates in {@link ObjectInfo#compareKeys} order over the objects whose key is {@code firstKey} or greater. The
     * iteration may end anywhere after the last key with {@code prefix}, because finding the next object can be expensive.
     */
    Iterator<ObjectInfo> listObjects(String prefix, String firstKey);

    /** Returns the number of objects that have not been deleted. */
    long getObjectCount();

    /** Supplies the virtual objects of buckets. */
    @FunctionalInterface
    interface Loader {
        /** Returns the virtual objects of {@code bucketName}, if it has any. Their keys must not have been uploaded. */
        Optional<VirtualObjects> loadObjects(String bucketName) throws IOException;
    }
}
