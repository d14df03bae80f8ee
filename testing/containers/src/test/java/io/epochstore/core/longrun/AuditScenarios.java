package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.AuditStatus;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The audit of a container with {@code chunkCount} preloaded chunks. */
final class AuditScenarios {
    private static final int SEGMENT_COUNT = 20;
    private static final int CHUNK_BYTES = 4_000_000;
    private static final long CHUNK_MILLIS = 1500;

    /** Offsets of equal width are in the same order as their keys. */
    private static final long FIRST_OFFSET = 100_000_000_000_000L;

    private AuditScenarios() {}

    /** A requested audit lists every key about once, although the load makes the owner renew its epoch. */
    static void verifyRequestedAudit(LongRunFixture fixture) {
        long chunkCount = preloadChunks(fixture);
        fixture.findOption("journalRecordsPerEpoch")
                .ifPresent(count -> fixture.config = fixture.config.withJournalRecordsPerEpoch(count.intValue()));
        var load = FleetContainerLoad.create(fixture);
        long firstEpoch = getEpoch(fixture);

        long durationMillis = fixture.measureMillis(() -> {
            CompletableFuture<Void> audit = fixture.getContainer().auditNow(Format.FIRST_EPOCH);
            while (!audit.isDone()) {
                load.generator.runLoad(10_000);
                assertThat(countListedKeys(fixture)).as("listed keys").isLessThan(2 * chunkCount);
            }
            fixture.await(audit);
        });
        System.out.printf(
                "%,d keys in %,d ms, from epoch %d to %d%n",
                countListedKeys(fixture), durationMillis, firstEpoch, getEpoch(fixture));
        assertThat(getEpoch(fixture)).as("epoch").isGreaterThan(firstEpoch);
        assertThat(countListedKeys(fixture)).as("listed keys").isGreaterThan(chunkCount);
    }

    /** A fenced owner's PUT is deleted within a day, whether it is 30 seconds or three hours late. */
    static void verifyLateOrphans(LongRunFixture fixture) {
        var _ = preloadChunks(fixture);
        openIdleContainer(fixture);
        List<CompletableFuture<Void>> deletions = new ArrayList<>();
        for (int move = 0; move < fixture.getOption("moveCount"); move++) {
            long epoch = getEpoch(fixture);
            if (move % 2 == 0) {
                fixture.moveContainer();
            } else {
                fixture.failOverContainer();
            }
            deletions.add(fixture.environment.scheduler().forkAction("late-put", () -> {
                fixture.sleepMillis(30_000);
                verifyOrphanDeletion(fixture, epoch);
            }));
            fixture.sleepMillis(LongRunFixture.MINUTE_MILLIS);
        }
        fixture.sleepMillis(3 * LongRunFixture.HOUR_MILLIS);
        assertThat(deletions).allMatch(deletion -> deletion.isDone() && !deletion.isCompletedExceptionally());

        long delayMillis = fixture.measureMillis(() -> verifyOrphanDeletion(fixture, getEpoch(fixture) - 1));
        System.out.printf(
                "the PUT that was 3 hours late was deleted after %.1f hours%n",
                (double) delayMillis / LongRunFixture.HOUR_MILLIS);
    }

    /** Each of the first two rotations ends within a week, although the container moves every six hours. */
    static void verifyRotationPeriod(LongRunFixture fixture) {
        long chunkCount = preloadChunks(fixture);
        openIdleContainer(fixture);
        long startMillis = fixture.getTimeMillis();
        for (int rotation = 1; rotation <= 2; rotation++) {
            AuditStatus status;
            do {
                fixture.moveContainer();
                fixture.sleepMillis(6 * LongRunFixture.HOUR_MILLIS);
                status = fixture.getContainer().getStatus().backlog().gc().audit();
                assertThat(fixture.getTimeMillis() - startMillis)
                        .as("duration of %s", status)
                        .isLessThan(7 * LongRunFixture.DAY_MILLIS);
            } while (status.rotationEndTimeMillis() <= startMillis);
            System.out.printf(
                    "rotation %d took %.1f days%n",
                    rotation, (double) (status.rotationEndTimeMillis() - startMillis) / LongRunFixture.DAY_MILLIS);
            assertThat(countListedKeys(fixture)).as("listed keys").isGreaterThan(rotation * chunkCount);
            startMillis = status.rotationEndTimeMillis();
        }
    }

    /** The option {@code timerMultiplier} lengthens the periods of background work, which shortens the run. */
    private static void openIdleContainer(LongRunFixture fixture) {
        long multiplier = fixture.findOption("timerMultiplier").orElse(1.0).longValue();
        GcSettings gc = fixture.config.gc();
        fixture.config = fixture.config.withGc(new GcSettings(
                gc.interval().multipliedBy(multiplier),
                gc.batchSize(),
                gc.maxClockSkew(),
                gc.fencedEpochAuditDelays(),
                gc.auditRotationInterval().multipliedBy(multiplier)));
        CompactionSettings compaction = fixture.config.compaction();
        fixture.scaleCompaction(
                1, compaction.smallChunkBytes(), compaction.interval().multipliedBy(multiplier));
        fixture.openContainer(TakeoverHint.NONE);
    }

    private static void verifyOrphanDeletion(LongRunFixture fixture, long epoch) {
        String key = new PackKey(LongRunFixture.CONTAINER_ID, epoch, 1_000_000).format();
        long deadlineMillis = fixture.getTimeMillis() + LongRunFixture.DAY_MILLIS;
        fixture.store.create(key, Unpooled.wrappedBuffer(new byte[1]));
        while (fixture.store.getKeys().contains(key)) {
            assertThat(fixture.getTimeMillis())
                    .as("time at which %s exists", key)
                    .isLessThan(deadlineMillis);
            fixture.sleepMillis(2000);
        }
    }

    private static long getEpoch(LongRunFixture fixture) {
        return fixture.getContainer().getStatus().epoch();
    }

    private static long countListedKeys(LongRunFixture fixture) {
        return fixture.store.getTraffic("LIST container").size();
    }

    /** Returns the number of chunks. */
    private static long preloadChunks(LongRunFixture fixture) {
        long chunkCount = (long) fixture.getOption("chunkCount");
        long chunksPerSegment = chunkCount / SEGMENT_COUNT;
        long endMillis = fixture.getTimeMillis();
        List<SegmentRow> segments = IntStream.range(SEGMENT_COUNT, 2 * SEGMENT_COUNT)
                .mapToObj(index -> new SegmentRow(
                        LongRunFixture.computeSegmentId(index),
                        "history-" + index,
                        0,
                        SegmentRow.State.SEALED,
                        FIRST_OFFSET,
                        FIRST_OFFSET + chunksPerSegment * CHUNK_BYTES,
                        RetentionPolicy.KEEP_ALL,
                        endMillis))
                .toList();
        LongFunction<SegmentChunkKey> createKey = index -> new SegmentChunkKey(
                LongRunFixture.CONTAINER_ID,
                Format.FIRST_EPOCH,
                segments.get((int) (index / chunksPerSegment)).segmentId(),
                FIRST_OFFSET + index % chunksPerSegment * CHUNK_BYTES,
                0);
        fixture.preloadRows(
                segments,
                LongStream.range(0, chunkCount)
                        .mapToObj(index -> LongRunFixture.createExtent(
                                createKey.apply(index),
                                CHUNK_BYTES,
                                endMillis - (chunksPerSegment - index % chunksPerSegment) * CHUNK_MILLIS,
                                CHUNK_MILLIS)));
        fixture.store.setSyntheticKeys(
                chunkCount, index -> createKey.apply(index).format());
        return chunkCount;
    }
}
