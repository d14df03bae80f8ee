package io.epochstore.emulator.storage;

import java.nio.file.Path;

/** A service that computes virtual objects from a plan, whose format the emulator does not know. */
public interface VirtualObjectsProvider {
    VirtualObjects.Loader createLoader(Path planFile);
}
