package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ObjectStore;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * Closes a store to all nodes and tools while a restore fills it. A repair or an import would take the chunks that are not yet
 * copied for lost. Methods block.
 *
 * <p>The end both creates one object and deletes the other, so that neither a lost object nor a delayed PUT closes the store again.
 */
public record RestoreMarkers(ObjectStore firstBucket) {
    private static final String STARTED_KEY = "restore-started";
    private static final String FINISHED_KEY = "restore-finished";

    /** Call it before the cluster record is created. */
    public void markStarted() {
        createMarker(STARTED_KEY);
    }

    /** A failed deletion is harmless, and is ignored. */
    public void markFinished() {
        createMarker(FINISHED_KEY);
        firstBucket.delete(List.of(STARTED_KEY));
    }

    public boolean isUnfinished() {
        return firstBucket.exists(STARTED_KEY) && !firstBucket.exists(FINISHED_KEY);
    }

    void verifyFinished() {
        if (isUnfinished()) {
            throw new IncompatibleStoreException("the restore into " + firstBucket.getName()
                    + " has not finished; unless it still runs, run the same 'epochstore restore' again");
        }
    }

    private void createMarker(String key) {
        firstBucket.create(key, Unpooled.wrappedBuffer(new byte[1]));
    }
}
