package io.epochstore.core.write.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.HeapShare;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RetainedHeap;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.NodeRuleCache;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.WriterState;
import io.epochstore.core.write.commit.CommitSettings;
import io.epochstore.runtime.SystemEnvironment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowTableTest {
    private static final List<String> KEYS = List.of("a", "b", "c");
    private static final NameRows.Binding BINDING = new NameRows.Binding(1, 2);

    private NameRows rows = new NameRows(2, 1);

    @Test
    void evictsTheOldestRowThatWasNotUsedAgain() {
        loadRows(KEYS, 1);
        loadRows(List.of("a"), 2);
        rows.evict(Long.MAX_VALUE, 2);
        assertThat(loadRows(KEYS, 3)).containsExactly("b");
    }

    @Test
    void rowsThatTakeTurnsHitInProportionToTheCapacityAndYieldToANewWorkingSet() {
        rows = new NameRows(100, 1);
        long serial = 0;
        int missCount = 0;
        for (int pass = 0; pass < 10; pass++) {
            missCount = countMisses("slow-", 250, serial);
            serial += 250;
        }
        assertThat(missCount).isBetween(150, 170);

        for (int pass = 0; pass < 100; pass++) {
            missCount = countMisses("new-", 50, serial);
            serial += 50;
        }
        assertThat(missCount).isZero();
    }

    @Test
    void keepsTheRowsOfUncommittedCommands() {
        loadRows(KEYS, 1);
        loadRows(KEYS, 2);
        rows.evict(Long.MAX_VALUE, 1);
        rows.evict(Long.MAX_VALUE, 1);
        assertThat(loadRows(KEYS, 3)).isEmpty();
    }

    @Test
    void evictsDownToTheSizeLimit() {
        loadRows(KEYS, 1);
        rows.evict(rows.getRowBytes() * 3 / 2, 1);
        assertThat(rows.getSizeBytes()).isEqualTo(rows.getRowBytes());
        assertThat(loadRows(KEYS, 2)).containsExactly("a", "b");
    }

    @Test
    void unreadableRowIsLoadedAgainByAPinButNotByAPut() {
        rows.pin("pinned", 1);
        rows.pin("put", 1);
        var failure = new ContainerException(ErrorCode.UNAVAILABLE, "injected");
        rows.takeUnloaded().installFailure(failure);
        assertThatThrownBy(() -> rows.findBinding("pinned")).isSameAs(failure);

        rows.pin("pinned", 2);
        rows.put("put", BINDING, 2);
        assertThat(rows.takeUnloaded().keys()).containsExactly("pinned");
    }

    @Test
    void loadDoesNotOverwriteALaterValue() {
        rows.pin("a", 2);
        rows.put("a", null, 1);
        rows.takeUnloaded().install(Map.of("a", BINDING));
        assertThat(rows.findBinding("a")).isEmpty();
    }

    @Test
    void pinnedRowsSurviveGrowthEvictionAndShrinking() {
        var random = new SplittableRandom(1);
        rows = new NameRows(Integer.MAX_VALUE, random.nextLong());
        Map<String, NameRows.Binding> pinned = new HashMap<>();
        for (long serial = 1; serial <= 300; serial++) {
            for (int count = random.nextInt(1 << random.nextInt(10)); count > 0; count--) {
                String name = "name-" + random.nextInt(2000);
                pinned.put(name, new NameRows.Binding(serial, random.nextLong()));
                rows.put(name, pinned.get(name), serial);
            }
            long committedSerial = serial - 1;
            pinned.values().removeIf(binding -> binding.segmentId() <= committedSerial);
            long maxSizeBytes = random.nextLong(300) * rows.getRowBytes();
            rows.evict(maxSizeBytes, committedSerial);

            pinned.forEach((name, binding) -> assertThat(rows.findBinding(name)).contains(binding));
        }
        rows.evict(0, Long.MAX_VALUE);
        assertThat(rows.getSizeBytes()).isZero();
    }

    @Test
    void defaultNodeCachesTwoHundredThousandSegmentsAndWritersWithinItsBudget() {
        long budgetBytes = HeapShare.ROWS.computeBytes(490L << 20);
        var cache = new CachedRows(
                0,
                CommitSettings.DEFAULT.cachedRowCount(),
                1,
                new RowCacheBudget(budgetBytes).openShare(() -> {}),
                new NodeRuleCache(0).openEpoch(SystemEnvironment.create().scheduler()));
        var retention = new RetentionPolicy(Duration.ofDays(730).toMillis(), 0);
        LongFunction<WriterKey> getWriterKey = segmentId -> new WriterKey(segmentId, segmentId, segmentId);

        long heapBytes = RetainedHeap.measureBytes(() -> {
            for (long id = 1; id <= 200_000; id++) {
                var create = new LogOperation.CreateSegment(id, "vehicles/1HGCM82633A" + id, retention, id);
                cache.segments.put(id, new SegmentState(create), id);
                cache.writers.put(getWriterKey.apply(id), new WriterState(), id);
                cache.evictRows(id);
            }
        });

        LongStream.rangeClosed(1, 200_000).forEach(id -> {
            cache.segments.pin(id, 200_001);
            cache.writers.pin(getWriterKey.apply(id), 200_001);
        });
        assertThat(cache.hasUnloadedRows()).isFalse();
        assertThat(heapBytes).isLessThan(budgetBytes);
    }

    @Test
    void scopeThatWasVerifiedForOneSegmentGrantsNothingElse() {
        var segments = new SegmentRows(0, 10, 1);
        var granted = new NameScope(List.of("a/"));
        segments.put(1L, new SegmentState(new LogOperation.CreateSegment(1, "a/x", RetentionPolicy.KEEP_ALL, 0)), 1);
        segments.put(2L, new SegmentState(new LogOperation.CreateSegment(2, "b/x", RetentionPolicy.KEEP_ALL, 0)), 1);
        segments.requireRow(1, /* writerIdLow= */ 0, granted);

        assertThatThrownBy(() -> segments.requireRow(2, /* writerIdLow= */ 0, granted))
                .isInstanceOf(ContainerException.class);
        for (int count = 0; count < 1000; count++) {
            assertThatThrownBy(() -> segments.requireRow(1, /* writerIdLow= */ 0, new NameScope(List.of("b/"))))
                    .isInstanceOf(ContainerException.class);
        }
    }

    /** Uses {@code keyCount} rows in turn, each in a command of its own that commits at once. */
    private int countMisses(String prefix, int keyCount, long lastSerial) {
        int missCount = 0;
        for (int index = 1; index <= keyCount; index++) {
            missCount += loadRows(List.of(prefix + index), lastSerial + index).size();
            rows.evict(Long.MAX_VALUE, lastSerial + index);
        }
        return missCount;
    }

    /** Pins {@code keys}, and returns those that were not cached. */
    private List<String> loadRows(List<String> keys, long commandSerial) {
        keys.forEach(key -> rows.pin(key, commandSerial));
        RowTable.Load<String, NameRows.Binding> load = rows.takeUnloaded();
        load.install(Maps.toMap(keys, _ -> BINDING));
        return load.keys();
    }
}
