package io.epochstore.core.format.table;

import static io.epochstore.core.format.table.TableFixture.SMALL_SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.TableKey;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A chunk of 5 rows is read whole, and one of 80 rows by index and blocks. */
class TableCorruptionTest {
    @ParameterizedTest
    @ValueSource(ints = {5, 80})
    void detectsAndCorrectsDamageToEveryByte(int rowCount) {
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            String key = flushRows(fixture, rowCount);
            byte[] original = fixture.getStoredObjects().get(key);
            for (int index = 0; index < original.length; index++) {
                byte[] damaged = original.clone();
                damaged[index] ^= (byte) (1 << (index % Byte.SIZE));
                fixture.getStoredObjects().put(key, damaged);
                assertDamageIsCorrected(fixture, rowCount);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 80})
    void correctsEveryRangeOfHalfABlock(int rowCount) {
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            String key = flushRows(fixture, rowCount);
            byte[] original = fixture.getStoredObjects().get(key);
            int length = SMALL_SETTINGS.blockSizeBytes() / 2;
            for (int start = 0; start + length <= original.length; start++) {
                byte[] damaged = original.clone();
                Arrays.fill(damaged, start, start + length, (byte) 0x55);
                fixture.getStoredObjects().put(key, damaged);
                assertDamageIsCorrected(fixture, rowCount);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 80})
    void detectsDamageToEveryByteOfABlockWithoutItsParity(int rowCount) {
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            String key = flushRows(fixture, rowCount);
            byte[] original = fixture.getStoredObjects().get(key);
            for (int index = 0; index < TableFixture.computeDataSize(original); index++) {
                byte[] damaged = original.clone();
                TableFixture.corruptBeyondParity(damaged, index);
                fixture.getStoredObjects().put(key, damaged);
                assertScanFails(fixture, key + " is corrupt");
            }
        });
    }

    @Test
    void correctsAWholeBlock() {
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            byte[] chunk = fixture.getStoredObjects().get(flushRows(fixture, 80));
            Arrays.fill(chunk, 0, SMALL_SETTINGS.blockSizeBytes(), (byte) 0x55);

            assertDamageIsCorrected(fixture, 80);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void mergeReplacesACorrectedChunk(int level) {
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            flushRows(fixture, 5);
            if (level > 0) {
                flushRows(fixture, 5);
                fixture.executeMerge(fixture.planMerge().orElseThrow());
            }
            assertThat(fixture.planMerge()).isEmpty();
            fixture.getStoredObjects().get(fixture.getChunks().getFirst().key().format())[0] ^= 1;
            assertDamageIsCorrected(fixture, 5);

            fixture.executeMerge(fixture.planMerge().orElseThrow());

            assertThat(fixture.planMerge()).isEmpty();
            fixture.getChunks().forEach(fixture.getTables()::verifyChunk);
            assertThat(fixture.openView().scan(new byte[0], _ -> true)).hasSize(5);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 80})
    void distinguishesTruncatedFromMissingChunk(int rowCount) {
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            String key = flushRows(fixture, rowCount);
            int dataSize =
                    TableFixture.computeDataSize(fixture.getStoredObjects().get(key));
            fixture.getStoredObjects().compute(key, (_, bytes) -> Arrays.copyOf(bytes, bytes.length - 1));
            assertDamageIsCorrected(fixture, rowCount);

            fixture.getStoredObjects().compute(key, (_, bytes) -> Arrays.copyOf(bytes, dataSize + 1));
            assertScanFails(fixture, key + " is corrupt");

            fixture.getStoredObjects().remove(key);
            assertScanFails(fixture, key + " is missing");
        });
    }

    @Test
    void rejectsIntactChunkOfAnotherKey() {
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            String firstKey = flushRows(fixture, 5);
            String secondKey = flushRows(fixture, 5);
            fixture.getStoredObjects().put(firstKey, fixture.getStoredObjects().get(secondKey));
            assertScanFails(fixture, "belongs to key " + secondKey);
        });
    }

    @Test
    void flushRejectsExistingObjectWithOtherContent() {
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            fixture.getStoredObjects().put(new TableKey(TableFixture.CONTAINER_ID, 1, 0).format(), new byte[1]);
            assertThatThrownBy(() -> flushRows(fixture, 5)).hasMessageContaining("this owner did not write");
        });
    }

    @Test
    void failedLoadIsNotCached() {
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            String key = flushRows(fixture, 80);
            byte[] original = fixture.getStoredObjects().remove(key);
            assertScanFails(fixture, key + " is missing");
            fixture.getStoredObjects().put(key, original);
            assertThat(fixture.openView().scan(new byte[0], _ -> true)).hasSize(80);
        });
    }

    private static String flushRows(TableFixture fixture, int rowCount) {
        var batch = new WriteBatch();
        LongStream.range(0, rowCount).mapToObj(Longs::toByteArray).forEach(key -> batch.put(new Row(key, key)));
        fixture.flushBatch(batch);
        return fixture.getChunks().getLast().key().format();
    }

    private static void assertDamageIsCorrected(TableFixture fixture, int rowCount) {
        fixture.resetCache(1 << 20);
        assertThat(fixture.openView().scan(new byte[0], _ -> true).map(row -> Longs.fromByteArray(row.getValue())))
                .containsExactlyElementsOf(LongStream.range(0, rowCount).boxed().toList());
        assertThatThrownBy(() -> fixture.getChunks().forEach(fixture.getTables()::verifyChunk))
                .isInstanceOf(CorruptObjectException.class);
    }

    private static void assertScanFails(TableFixture fixture, String expectedMessage) {
        fixture.resetCache(1 << 20);
        assertThatThrownBy(() -> fixture.openView().scan(new byte[0], _ -> true).forEach(_ -> {}))
                .isInstanceOf(CorruptObjectException.class)
                .hasMessageContaining(expectedMessage);
    }
}
