package io.epochstore.emulator.control;

import java.util.Arrays;

/** The kind of store whose response times the emulator reproduces. */
public enum LatencyProfile {
    NONE("none"),
    S3_STANDARD("s3-standard"),
    S3_EXPRESS("s3-express");

    private final String profileName;

    LatencyProfile(String profileName) {
        this.profileName = profileName;
    }

    /** Parses a name as command lines and workload files spell it, such as {@code s3-standard}. */
    public static LatencyProfile parse(String profileName) {
        return Arrays.stream(values())
                .filter(profile -> profile.profileName.equalsIgnoreCase(profileName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "unknown latency profile '" + profileName + "', expected one of " + Arrays.toString(values())));
    }

    @Override
    public String toString() {
        return profileName;
    }
}
