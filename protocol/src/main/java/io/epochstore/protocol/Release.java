package io.epochstore.protocol;

/** Identifies this build. */
public final class Release {
    public static final String VERSION = "0.3.0";

    private Release() {}
}
