package io.epochstore.repair;

import io.epochstore.repair.fsck.Fsck;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** The work that a repair has done so far, over all containers. Thread-safe. */
public final class RepairProgress {
    final AtomicLong finishedContainers = new AtomicLong();
    final AtomicLong listedObjects = new AtomicLong();
    final AtomicLong rebuiltExtents = new AtomicLong();
    final AtomicLong copiedBytes = new AtomicLong();
    final Queue<Fsck> checks = new ConcurrentLinkedQueue<>();

    RepairProgress() {}

    public long getFinishedContainers() {
        return finishedContainers.get();
    }

    public long getCheckedObjects() {
        return checks.stream()
                .mapToLong(check -> check.getProgress().checkedObjects())
                .sum();
    }

    public long getListedObjects() {
        return listedObjects.get();
    }

    public long getRebuiltExtents() {
        return rebuiltExtents.get();
    }

    public long getCopiedBytes() {
        return copiedBytes.get();
    }
}
