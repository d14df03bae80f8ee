package io.epochstore.emulator.storage;

import java.io.IOException;

/** The objects that clients have uploaded to one bucket. */
interface UploadedObjects extends ObjectSource {

    /** Creates an object atomically and durably, or returns false if it exists. The caller keeps its reference. */
    boolean createObject(ObjectInfo info, ContentBuffer content) throws IOException;

    /** Makes all completed deletions durable. */
    void syncDeletions() throws IOException;
}
