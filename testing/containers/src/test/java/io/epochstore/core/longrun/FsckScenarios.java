package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckCheckpoint;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;

/** Checks of a container that has written a chunk for each segment and checkpoint for {@code hours}. They read no payloads. */
final class FsckScenarios {
    private static final int SEGMENT_COUNT = 156;
    private static final int CONCURRENT_CONTAINERS = 16;

    /** Two years of the fleet, if no segment chunk were ever combined. */
    private static final double FLEET_OBJECT_COUNT = 6.8e9;

    private FsckScenarios() {}

    /** At the measured rate, one process checks the fleet within a week. */
    static void verifyRate(LongRunFixture fixture) {
        writeChunks(fixture);
        long durationMillis = fixture.measureMillis(
                () -> assertThat(createFsck(fixture).run().problems()).isEmpty());

        double objectsPerSecond = fixture.store.getKeys().size() * 1000.0 / durationMillis;
        double fleetDays = FLEET_OBJECT_COUNT / (CONCURRENT_CONTAINERS * objectsPerSecond) / 86_400;
        System.out.printf("%.0f objects a second; %.1f days for the fleet%n", objectsPerSecond, fleetDays);
        assertThat(fleetDays).as("days for the fleet").isLessThanOrEqualTo(7);
    }

    /** A check that resumes from any checkpoint gives the report of an uninterrupted one, with fewer requests. */
    static void verifyResumption(LongRunFixture fixture) {
        writeChunks(fixture);
        List<String> chunks = fixture.store.getKeys().stream()
                .filter(key -> key.contains("/segment/"))
                .toList();
        for (int index = 0; index < chunks.size(); index += 500) {
            fixture.store.getKeys().remove(chunks.get(index));
        }
        String leakedKey = chunks.get(chunks.size() / 2).replaceFirst("-\\d+$", "-999999");
        fixture.store.create(leakedKey, Unpooled.wrappedBuffer(new byte[1]));
        Fsck uninterrupted = createFsck(fixture);
        CompletableFuture<FsckReport> report = fixture.environment.scheduler().fork("fsck", uninterrupted::run);
        Set<FsckCheckpoint> checkpoints = new LinkedHashSet<>();
        while (!report.isDone()) {
            fixture.sleepMillis(50);
            checkpoints.addAll(uninterrupted.getCheckpoints());
        }
        FsckReport expected = fixture.await(report);
        assertThat(expected.missingObjects()).isEqualTo(Math.ceilDiv(chunks.size(), 500));
        assertThat(expected.leakedObjects()).isOne();
        assertThat(checkpoints)
                .map(FsckCheckpoint::position)
                .anyMatch(position -> position.segmentId() > 0)
                .anyMatch(position -> position.listCursor() != null);

        List<Long> requestCounts = new ArrayList<>();
        for (FsckCheckpoint checkpoint : checkpoints) {
            fixture.store.resetCounters();
            assertThat(createFsck(fixture).resume(List.of(checkpoint)))
                    .as("report from %s", checkpoint.position())
                    .usingRecursiveComparison()
                    .ignoringFields("segments")
                    .isEqualTo(expected);
            requestCounts.add(fixture.store.getTraffic("").requestCount());
        }
        assertThat(requestCounts.get(requestCounts.size() / 2)).isLessThan(requestCounts.getFirst() / 2);
    }

    private static Fsck createFsck(LongRunFixture fixture) {
        return new Fsck(
                fixture.store, LongRunFixture.CLUSTER, fixture.environment, new FsckOptions(0, Format.FIRST_EPOCH, 1));
    }

    private static void writeChunks(LongRunFixture fixture) {
        CheckpointSettings checkpoint = fixture.config.checkpoint();
        fixture.config = fixture.config.withCheckpoint(new CheckpointSettings(
                checkpoint.logBytes(),
                checkpoint.logChunks(),
                checkpoint.maxDelay(),
                /* segmentChunkBytes= */ 1,
                checkpoint.maxConcurrency()));
        fixture.openContainer(TakeoverHint.NONE);
        List<Long> segmentIds =
                fixture.createSegments(SEGMENT_COUNT, FleetContainerLoad::formatName, LongRunFixture.TWO_YEARS);
        double[] bytesPerSecond =
                DoubleStream.generate(() -> 2000).limit(SEGMENT_COUNT).toArray();
        new LoadGenerator(fixture, segmentIds, bytesPerSecond)
                .runLoad((long) (fixture.getOption("hours") * LongRunFixture.HOUR_MILLIS));
        fixture.await(fixture.getContainer().handOff());
    }
}
