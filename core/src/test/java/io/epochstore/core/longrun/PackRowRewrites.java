package io.epochstore.core.longrun;

/** Measures the table writes of a container whose packs hold many segments. */
final class PackRowRewrites {
    private static final double MAX_TABLE_BYTES_PER_LOG_BYTE = 0.03;
    private static final long MAX_PACK_AGE_MILLIS = 4_000_000;

    private PackRowRewrites() {}

    /** Returns whether table writes are at most 3% of the ingest, and no pack outlives its hour by much. */
    static boolean runScenario(Fixture fixture) {
        var _ = new FleetContainerLoad(fixture).runMeasuredWindow();

        double tableBytesPerLogByte = (double) fixture.store.getCounter("PUT table")[1]
                / fixture.store.getCounter("PUT log")[1];
        long packAgeMillis = fixture.container.getStatus().backlog().oldestPackAgeMillis();
        System.out.printf(
                "%.4f table bytes per log byte (expected at most %s); oldest pack %,d ms (expected at most %,d)%n",
                tableBytesPerLogByte, MAX_TABLE_BYTES_PER_LOG_BYTE, packAgeMillis, MAX_PACK_AGE_MILLIS);
        return tableBytesPerLogByte <= MAX_TABLE_BYTES_PER_LOG_BYTE && packAgeMillis <= MAX_PACK_AGE_MILLIS;
    }
}
