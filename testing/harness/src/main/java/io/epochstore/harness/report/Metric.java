package io.epochstore.harness.report;

/** The latency distributions of a run. All but {@link #ACK} leave out disrupted containers. */
public enum Metric {
    ACK,
    STEADY_ACK,
    TAIL_DELIVERY,
    RANDOM_READ,
    TIME_LOOKUP
}
