package io.epochstore.localcluster;

/** The object store of a {@link LocalCluster}. */
public sealed interface StoreSpec {
    /**
     * Emulator processes that the cluster starts, one for each bucket.
     *
     * @param profile the name of the emulators' latency profile
     * @param durable whether objects are stored in the cluster's directory; otherwise they are held in memory
     * @param preallocatedMb the memory that the in-memory chunk buckets together touch before they serve
     * @param servesHistory whether an in-memory emulator serves {@link LocalCluster#getHistoryFile}, which needs the test tools
     */
    record Emulated(
            String profile,
            boolean durable,
            long preallocatedMb,
            boolean servesHistory,
            int chunkBucketCount,
            int logBucketCount)
            implements StoreSpec {
        public Emulated(String profile, boolean durable) {
            this(profile, durable, 0, false, 1, 0);
        }
    }

    /**
     * An existing store, accessed with the credentials in this process's environment.
     *
     * @param logUri the comma-separated log buckets; may be empty
     */
    record External(String uri, String logUri) implements StoreSpec {
        public External(String uri) {
            this(uri, "");
        }
    }
}
