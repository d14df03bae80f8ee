package io.epochstore.localcluster;

/** The object store of a {@link LocalCluster}. */
public sealed interface StoreSpec {
    /**
     * An emulator process that the cluster starts.
     *
     * @param profile the name of the emulator's latency profile
     * @param durable whether objects are stored in the cluster's directory; otherwise they are held in memory
     * @param preallocatedMb the memory that an in-memory emulator touches before it serves
     * @param servesHistory whether an in-memory emulator serves {@link LocalCluster#getHistoryFile}, which needs the test tools
     */
    record Emulated(String profile, boolean durable, long preallocatedMb, boolean servesHistory) implements StoreSpec {
        public Emulated(String profile, boolean durable) {
            this(profile, durable, 0, false);
        }
    }

    /** An existing store, accessed with the credentials in this process's environment. */
    record External(String uri) implements StoreSpec {}
}
