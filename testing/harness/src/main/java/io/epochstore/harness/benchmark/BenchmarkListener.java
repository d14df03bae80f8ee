package io.epochstore.harness.benchmark;

import io.epochstore.harness.admin.Takeover;
import io.epochstore.harness.load.LoadProgress;

/** Receives the progress of a run. Calls come from several threads, and must return quickly. */
public interface BenchmarkListener {
    /** The phases of a run, in order. */
    enum Phase {
        START_CLUSTER("Starting the cluster"),
        PRELOAD("Preloading history"),
        PREPARE("Opening segments and writers"),
        AWAIT_START("Waiting for the start time"),
        WARMUP("Warming up"),
        LOAD("Running the load"),
        SETTLE("Compacting, collecting and auditing"),
        CHECK_STORE("Checking the store for leaked and missing objects"),
        READ_BACK("Reading back every retained append");

        private final String description;

        Phase(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }

    void onPhase(Phase phase);

    /** Called once a second during the load, {@code seconds} after its start. */
    void onProgress(long seconds, LoadProgress progress);

    /** Called every few seconds while the cluster settles. */
    void onSettlingProgress(String description);

    /** Called when a fault starts, and when it ends. */
    void onFault(String description);

    /** Called for each takeover from the start of the load to the end of settling. */
    void onTakeover(Takeover takeover);
}
