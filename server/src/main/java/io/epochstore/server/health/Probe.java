package io.epochstore.server.health;

import io.epochstore.protocol.v1.peer.ProbeResult;
import java.util.Optional;

/** One periodic measurement of this node. Not thread-safe. */
interface Probe {
    /** Blocks until the next sample is due and complete. Returns the recent samples' result, or empty if there is none. */
    Optional<ProbeResult> measureNextSample();
}
