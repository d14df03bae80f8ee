package io.epochstore.kafka.partition;

/** The charges of a batch until its container has taken it. A {@link PartitionWriter} calls it on its executor. */
@FunctionalInterface
public interface BatchMemory {
    /** Runs once, when the batch's buffer has passed to the container or is no longer needed. */
    void releaseBatch();

    /** Returns what is reserved of the append budget for the batch. */
    default long getReservedBytes() {
        return 0;
    }

    /** Runs repeatedly while the container refuses appends. It ends the reservation, which other containers can use. */
    default void recordRefusal() {}
}
