package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

/** Scenarios on {@link AgedTables}. */
final class TableScenarios {
    private TableScenarios() {}

    /** While retention holds the live rows constant, the tables stay within 1.5 times their size of day 730. */
    static void verifyGrowth(LongRunFixture fixture) {
        var tables = new AgedTables(fixture);
        tables.advanceTo(LongRunFixture.RETENTION_DAYS);
        double initialBytesPerRow = tables.computeBytesPerLiveRow();
        double maxRatio = 1;
        for (int day = LongRunFixture.RETENTION_DAYS + 365; day <= fixture.getOption("days"); day += 365) {
            tables.advanceTo(day);
            maxRatio = Math.max(maxRatio, tables.computeBytesPerLiveRow() / initialBytesPerRow);
        }
        System.out.printf("largest size relative to day 730: %.2f%n", maxRatio);
        assertThat(maxRatio).as("size relative to day 730").isLessThanOrEqualTo(1.5);
    }

    /** No append takes over a second while the container merges aged tables and expires their oldest rows. */
    static void verifyLatencyOnAgedTables(LongRunFixture fixture) {
        var tables = new AgedTables(fixture);
        tables.advanceTo((long) fixture.getOption("days"));
        fixture.publishTables(tables.chunks);
        FleetContainerLoad.openContainer(fixture);
        var load = new FleetContainerLoad(fixture, tables.getSegmentIds());
        var _ = load.runMeasuredWindow();

        fixture.failOverContainer();
        System.out.println(fixture.getContainer().getStatus().takeover());
        assertThat(load.generator.latencyMillis.getMaxValue())
                .as("slowest append")
                .isLessThanOrEqualTo(1000);
    }
}
