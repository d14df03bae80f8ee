package io.epochstore.core.format.layout;

import io.epochstore.objectstore.scheduler.RequestClass;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Creates the {@linkplain FenceKey fences} of one contender, and reads them for an owner. Thread-safe; all methods block. */
public final class Fences {
    private final Set<FenceKey> createdKeys = ConcurrentHashMap.newKeySet();

    /** Returns once {@code fence} exists. The owner then commits no slot that it stores later in that bucket. */
    public void ensureCreated(ContainerStore store, FenceKey fence) {
        if (!createdKeys.contains(fence)) {
            var _ = RequestClass.APPEND.call(
                    () -> store.createObject(fence, Envelope.encode(store.clusterId(), fence, new byte[0])));
            createdKeys.add(fence);
        }
    }

    /**
     * Confirms that the slots which were stored before this call have replaced no seal, and taken no key of a lost one. A
     * refused read is repeated without limit, as in a store outage.
     *
     * @throws FencedException if {@code fence} exists
     */
    public static void throwIfFenced(ContainerStore store, FenceKey fence) {
        if (RequestClass.APPEND.call(() -> store.probeKey(fence))) {
            throw new FencedException(fence, "a contender has fenced the epoch");
        }
    }
}
