package io.epochstore.core.longrun;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.tools.fsck.Fsck;
import io.epochstore.core.tools.fsck.FsckOptions;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Measures the objects per second that fsck checks in one container without reading payloads. Fails if 16 containers
 * at a time need over 7 days for objectCount objects, which is by default the fleet's number after two years.
 */
final class FsckRate {
    private FsckRate() {}

    static boolean runScenario(Fixture fixture) {
        fixture.config =
                fixture.config.withCheckpoint(new CheckpointSettings(128_000_000, 128, Duration.ofSeconds(15), 1, 8));
        fixture.openContainer(TakeoverHint.NONE);
        long[] segmentIds = IntStream.range(0, 156)
                .mapToObj(index -> fixture.container.createSegment("fleet/truck-" + index, Fixture.TWO_YEARS, 0))
                .toList()
                .stream()
                .mapToLong(created -> fixture.await(created).segmentId())
                .toArray();
        var load = new LoadGenerator(
                fixture,
                segmentIds,
                DoubleStream.generate(() -> 2000).limit(156).toArray());
        load.tickMillis = 2000;
        load.runLoad(3 * 3_600_000);
        fixture.await(fixture.container.handOff());
        fixture.store.counters.clear();
        long startMillis = fixture.getTimeMillis();
        new Fsck(fixture.store, Fixture.CLUSTER, fixture.environment, new FsckOptions(0, 1, 1)).run();
        double seconds = (fixture.getTimeMillis() - startMillis) / 1e3;
        double objectsPerSecond = fixture.store.objects.size() / seconds;
        double days = fixture.getOption("objectCount", 6.8e9) / (16 * objectsPerSecond) / 86400;
        System.out.printf(
                "%,d objects, %,d GETs of segment chunks, %.0f s: %.0f objects/s; extrapolated %.1f days%n",
                fixture.store.objects.size(),
                fixture.store.getCounter("GET segment")[0],
                seconds,
                objectsPerSecond,
                days);
        return days <= 7;
    }
}
