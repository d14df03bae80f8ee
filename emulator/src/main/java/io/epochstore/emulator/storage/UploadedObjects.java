package io.epochstore.emulator.storage;

import java.io.IOException;
import java.util.Iterator;

/** The objects that clients have uploaded to one bucket. */
interface UploadedObjects extends ObjectSource {

    /** Creates an object atomically and durably, or returns false if it exists. The caller keeps its reference. */
    boolean createObject(ObjectInfo info, ContentBuffer content) throws IOException;

    /** Makes all completed deletions durable. */
    void syncDeletions() throws IOException;

    /** Iterates in {@link ObjectInfo#compareKeys} order over the objects whose key is {@code firstKey} or greater. */
    Iterator<ObjectInfo> listObjects(String firstKey);
}
