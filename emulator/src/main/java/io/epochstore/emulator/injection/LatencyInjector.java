package io.epochstore.emulator.injection;

import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.emulator.control.Operation;
import java.util.Random;

/** Draws the latency of each request from the current profile. Thread-safe. */
public final class LatencyInjector {
    private final Random random;
    private volatile LatencyProfile profile;

    public LatencyInjector(LatencyProfile profile, Random random) {
        this.profile = profile;
        this.random = random;
    }

    public void setProfile(LatencyProfile profile) {
        this.profile = profile;
    }

    /** Draws a latency; the parameters are those of {@link RequestLatency#compute}. */
    public RequestLatency sampleLatency(Operation operation, long uploadBytes, boolean isCold) {
        return RequestLatency.compute(profile, operation, uploadBytes, isCold, random.nextGaussian());
    }
}
