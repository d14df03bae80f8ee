package io.epochstore.core.longrun;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.PackKey;
import java.nio.ByteBuffer;
import org.HdrHistogram.Histogram;

/**
 * Moves a container with chunkCount preloaded chunks moveCount times, and adds a late PUT of each fenced epoch after 30 s.
 * It then adds one PUT that is three hours late, which only the rotation finds. Fails if any orphan lasts over a day.
 */
final class OrphanDelay {
    private OrphanDelay() {}

    static boolean runScenario(Fixture fixture) {
        long chunkCount = fixture.getLongOption("chunkCount", 1_000_000);
        long moveMillis = fixture.getLongOption("moveSeconds", 60) * 1000;
        AuditScale.preloadChunks(fixture, chunkCount);
        fixture.openContainer(TakeoverHint.NONE);
        var delaySeconds = new Histogram(3);
        int moveCount = (int) fixture.getOption("moveCount", 20);
        for (int move = 0; move < moveCount; move++) {
            long epoch = fixture.container.getStatus().epoch();
            if (move % 2 == 0) {
                fixture.moveContainer();
            } else {
                fixture.container.close();
                fixture.openContainer(TakeoverHint.NONE);
            }
            fixture.environment.scheduler().start("late-put", () -> {
                fixture.sleepMillis(30_000);
                delaySeconds.recordValue(measureOrphanSeconds(fixture, epoch));
            });
            fixture.sleepMillis(moveMillis);
        }
        System.out.println("last takeover, without a hint: "
                + fixture.container.getStatus().takeover());
        fixture.store.printDailyCounters(moveCount * moveMillis / 1e3);
        fixture.sleepMillis(3 * 3_600_000);
        System.out.printf(
                "%d of %d orphans deleted, after a median of %d s and at most %d s; %d objects in %d epochs%n",
                delaySeconds.getTotalCount(),
                moveCount,
                delaySeconds.getValueAtPercentile(50),
                delaySeconds.getMaxValue(),
                fixture.store.objects.size(),
                fixture.container.getStatus().epoch());
        fixture.store.counters.clear();
        long lateSeconds =
                measureOrphanSeconds(fixture, fixture.container.getStatus().epoch() - 1);
        System.out.printf(
                "the PUT that was 3 h late was deleted after %.2f days; the rotation lists %,.0f of %,d keys a day%n",
                lateSeconds / 86400.0,
                fixture.store.getCounter("LIST container")[1] * 86400.0 / lateSeconds,
                chunkCount);
        return delaySeconds.getTotalCount() == moveCount && lateSeconds <= 86400;
    }

    private static long measureOrphanSeconds(Fixture fixture, long epoch) {
        String key = new PackKey(0, epoch, 1_000_000).format();
        long startMillis = fixture.getTimeMillis();
        fixture.store.objects.put(key, new ModelStore.StoredObject(1, ByteBuffer.allocate(1), null, startMillis));
        while (fixture.store.objects.containsKey(key)) fixture.sleepMillis(2000);
        return (fixture.getTimeMillis() - startMillis) / 1000;
    }
}
