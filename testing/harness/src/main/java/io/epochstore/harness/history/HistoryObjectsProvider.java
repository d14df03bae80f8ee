package io.epochstore.harness.history;

import io.epochstore.emulator.storage.VirtualObjects;
import io.epochstore.emulator.storage.VirtualObjectsProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Gives the emulator the chunks of a {@link HistoryPlan}. It supplies nothing while the plan's file does not exist. */
public final class HistoryObjectsProvider implements VirtualObjectsProvider {
    @Override
    public VirtualObjects.Loader createLoader(Path planFile) {
        return bucketName -> Files.notExists(planFile)
                ? Optional.empty()
                : HistoryObjects.createForBucket(new History(HistoryPlan.load(planFile)), bucketName);
    }
}
