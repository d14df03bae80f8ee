package io.epochstore.objectstore.scheduler;

import java.util.function.Supplier;

/** The purpose of a store request, in order of priority. A task selects it with {@link #call} or a {@link RequestTag}. */
public enum RequestClass {
    /** Log PUTs, and whatever else an append waits for. The class of a task without a tag. */
    APPEND(8, 64),
    /** Checkpoints and deletions that have fallen behind. To catch up, they need a larger share than the log. */
    PROMOTED(10, 4),
    TAKEOVER(6, 48),
    CHECKPOINT(1.5, 2),
    /** Queries and small reads. */
    QUERY(1.5, 2),
    /** Catch-up and replay. */
    BULK_READ(1, 2),
    COMPACTION(0.5, 1.5),
    /** Collection, retention and the audit. */
    MAINTENANCE(0.25, 0.5);

    /** The share of a limited request rate, relative to the other classes that wait. */
    final double weight;

    /** The class may hold this multiple of the free connections, so it always leaves some, and always gets some. */
    final double connectionMultiple;

    RequestClass(double weight, double connectionMultiple) {
        this.weight = weight;
        this.connectionMultiple = connectionMultiple;
    }

    /** Like {@link RequestTag#call}, without a tenant. */
    public <T> T call(Supplier<T> action) {
        return new RequestTag(this, RequestTag.NO_TENANT).call(action);
    }

    /** Like {@link RequestTag#run}, without a tenant. */
    public void run(Runnable action) {
        new RequestTag(this, RequestTag.NO_TENANT).run(action);
    }

    /** Returns whether no append waits for this class, so that {@link TransferLimit} may delay it. */
    boolean isDeferrable() {
        return compareTo(CHECKPOINT) >= 0;
    }
}
