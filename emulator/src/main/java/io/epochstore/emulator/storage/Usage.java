package io.epochstore.emulator.storage;

/** The number and size of the uploaded objects, and the number of virtual objects. */
public record Usage(long storedObjectCount, long storedBytes, long virtualObjectCount) {
    Usage add(Usage other) {
        return new Usage(
                storedObjectCount + other.storedObjectCount,
                storedBytes + other.storedBytes,
                virtualObjectCount + other.virtualObjectCount);
    }
}
