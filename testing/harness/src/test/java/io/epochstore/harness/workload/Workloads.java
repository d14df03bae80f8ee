package io.epochstore.harness.workload;

/** Builds workloads for tests. */
public final class Workloads {
    private Workloads() {}

    /** Returns the text of a 10 MB/s, 10-second workload, followed by {@code extraFields}. */
    static String formatWorkload(String extraFields) {
        return """
                {"nodes": 2, "containers": 4, "segments": 100, "writers": 300, "durationSeconds": 10, "rateMBps": 10,
                 "appendSizes": [{"bytes": 500, "weight": 3}, {"bytes": 2500, "weight": 1}], %s}
                """.formatted(extraFields.replace('\'', '"'));
    }

    /** Parses that workload. Single quotes in {@code extraFields} stand for double quotes. */
    public static Workload createWorkload(String extraFields) {
        return WorkloadParser.parseText(formatWorkload(extraFields));
    }
}
