package io.epochstore.core.format.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.simulator.Simulation;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterRecordTest {
    private final InMemoryObjectStore first = new InMemoryObjectStore();
    private final InMemoryObjectStore second = new InMemoryObjectStore();
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void formatIsIdempotentAndFixesTheContainerCount() {
        ClusterRecord cluster = formatBuckets(8, first, second);
        assertThat(formatBuckets(8, first, second)).isEqualTo(cluster);
        assertThat(ClusterRecord.load(List.of(first, second))).isEqualTo(cluster);
        assertThatThrownBy(() -> formatBuckets(9, first, second))
                .hasMessageContaining("already formatted with 8 containers");
    }

    @Test
    void interruptedFormatIsCompleted() {
        ClusterRecord cluster = formatBuckets(8, first, second);
        first.getObjects().remove(ClusterRecord.KEY);
        assertLoadFails("bucket 1 of 2 is not formatted", first, second);
        assertThat(formatBuckets(8, first, second)).isEqualTo(cluster);
    }

    @Test
    void missingForeignOrReorderedBucketIsRejected() {
        formatBuckets(8, first, second);
        var foreign = new InMemoryObjectStore();
        assertLoadFails("bucket 2 of 2 is not formatted", first, foreign);
        formatBuckets(8, new InMemoryObjectStore(), foreign);
        assertLoadFails("bucket 2 of 2 belongs to cluster", first, foreign);
        assertLoadFails("was formatted as bucket 2", second, first);
        assertLoadFails("formatted with 2 buckets", first);
    }

    @Test
    void emptyBucketCannotReplaceALostOne() {
        formatBuckets(8, first, second);
        var replacement = new InMemoryObjectStore();
        assertThatThrownBy(() -> formatBuckets(8, first, replacement)).isInstanceOf(IncompatibleStoreException.class);
        assertThatThrownBy(() -> formatBuckets(8, replacement, second)).isInstanceOf(IncompatibleStoreException.class);
        assertThat(replacement.getObjects()).isEmpty();
    }

    @Test
    void storeThatOverwritesIsRejected() {
        formatBuckets(8, first);
        var overwriting = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) ->
                        method.getName().equals("create") ? CreateResult.CREATED : method.invoke(first, arguments));
        new Simulation(1)
                .run(environment -> assertThatThrownBy(
                                () -> ClusterRecord.loadAndVerify(List.of(overwriting), environment))
                        .hasMessageContaining("does not enforce create-if-absent"));
    }

    @Test
    void verificationWritesNothingToEmptyReplacementBucket() {
        formatBuckets(8, first, second);
        var replacement = new InMemoryObjectStore();
        new Simulation(1)
                .run(environment -> assertThatThrownBy(
                                () -> ClusterRecord.loadAndVerify(List.of(first, replacement), environment))
                        .hasMessageContaining("bucket 2 of 2 is not formatted"));
        assertThat(replacement.getObjects()).isEmpty();
    }

    @Test
    void verificationRereadsAbsentAndCorruptCopy() {
        ClusterRecord cluster = formatBuckets(8, first);
        var unreliable = new ForwardingObjectStore(first) {
            private int readCount;

            @Override
            public Optional<byte[]> readBytes(String key, ByteRange range) {
                return switch (readCount++ % 3) {
                    case 0 -> Optional.empty();
                    case 1 -> Optional.of(new byte[64]);
                    default -> super.readBytes(key, range);
                };
            }
        };

        new Simulation(1)
                .run(environment -> assertThat(ClusterRecord.loadAndVerify(List.of(unreliable), environment))
                        .isEqualTo(cluster));
    }

    private ClusterRecord formatBuckets(int containerCount, ObjectStore... buckets) {
        List<String> names = IntStream.range(0, buckets.length)
                .mapToObj(index -> "bucket" + index)
                .toList();
        return ClusterRecord.format(List.of(buckets), names, containerCount, random);
    }

    private static void assertLoadFails(String expectedMessage, ObjectStore... buckets) {
        assertThatThrownBy(() -> ClusterRecord.load(List.of(buckets)))
                .isInstanceOf(IncompatibleStoreException.class)
                .hasMessageContaining(expectedMessage);
    }
}
