package io.epochstore.emulator.storage;

import java.io.IOException;
import java.util.Optional;

/**
 * Objects that are computed on demand, so that a bucket can appear to hold petabytes. The emulator lists them among the
 * uploaded objects, and reads them with the latency of cold data.
 */
public interface VirtualObjects extends ObjectSource {

    boolean containsKey(String key);

    /** Returns the number of objects that have not been deleted. */
    long getObjectCount();

    /** Supplies the virtual objects of buckets. */
    @FunctionalInterface
    interface Loader {
        /** Returns the virtual objects of {@code bucketName}, if it has any. Their keys must not have been uploaded. */
        Optional<VirtualObjects> loadObjects(String bucketName) throws IOException;
    }
}
