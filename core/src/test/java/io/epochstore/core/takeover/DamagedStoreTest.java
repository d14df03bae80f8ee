package io.epochstore.core.takeover;

import static io.epochstore.core.takeover.TakeoverFixture.getLogKey;
import static io.epochstore.core.takeover.TakeoverFixture.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.layout.BinaryWriter;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.Envelope;
import io.epochstore.core.layout.Format;
import io.epochstore.core.layout.IncompatibleStoreException;
import io.epochstore.core.layout.LogKey;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedStoreTest {
    /** Leaves epoch 3 with 5 inherited log chunks, 70 of its own and 20 journal records. */
    private static void populateStore(TakeoverFixture fixture) {
        fixture.startOwner("first");
        fixture.startOwner("second").appendSerially(5);
        TestNode owner = fixture.startOwner("third");
        owner.appendSerially(70);
        owner.writeJournalRecords(20);
    }

    private static void assertRecoveryFails(TakeoverFixture fixture, String expectedMessage) {
        assertThatThrownBy(() -> fixture.startNode("reader").recoverReadOnly(TakeoverHint.NONE))
                .isInstanceOf(CorruptObjectException.class)
                .hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> fixture.startOwner("contender"))
                .isInstanceOf(CorruptObjectException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c7/E3/log/O0",
                "c7/E3/log/O32",
                "c7/E3/log/O64",
                "c7/E3/log/O68",
                "c7/E2/log/O4",
                "c7/E3/journal/O16",
                "c7/E3/journal/O19",
                "c7/epoch/E3"
            })
    void lostObjectStopsTheTakeoverUntilItIsRestored(String key) {
        runScenario(1, fixture -> {
            populateStore(fixture);
            byte[] content = Objects.requireNonNull(fixture.getObjects().remove(key));
            assertRecoveryFails(fixture, key + " is missing");
            assertThat(fixture.getObjects().put(key, content))
                    .as("object written at the lost key")
                    .isNull();
            assertThat(fixture.startOwner("successor").getAcknowledgedCount()).isEqualTo(75);
        });
    }

    @Test
    void holeWiderThanTheWindowStopsTheTakeover() {
        runScenario(2, fixture -> {
            populateStore(fixture);
            LongStream.range(2, 60).forEach(offset -> fixture.deleteObject(getLogKey(3, offset)));
            assertRecoveryFails(fixture, "c7/E3/log/O2 is missing");
        });
    }

    @Test
    void sealInACommittedSlotStopsTheTakeover() {
        runScenario(3, fixture -> {
            populateStore(fixture);
            LogKey key = getLogKey(3, 66);
            fixture.getObjects().put(key.format(), Envelope.encodeSeal(TakeoverFixture.CLUSTER_ID, key));
            assertRecoveryFails(fixture, key + " is missing");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"c7/E3/log/O69", "c7/E2/log/O0", "c7/E3/journal/O20", "c7/epoch/E3"})
    void truncatedObjectStopsTheTakeover(String key) {
        runScenario(4, fixture -> {
            populateStore(fixture);
            fixture.getObjects().computeIfPresent(key, (_, bytes) -> Arrays.copyOf(bytes, bytes.length - 1));
            assertRecoveryFails(fixture, key + " is corrupt");
        });
    }

    @Test
    void unsupportedFormatVersionStopsTheTakeoverBeforeAnySeal() {
        runScenario(5, fixture -> {
            fixture.startOwner("owner");
            fixture.getObjects().computeIfPresent("c7/epoch/E1", (_, bytes) -> {
                bytes[Envelope.PREFIX_BYTES] = Format.VERSION + 1;
                return new BinaryWriter()
                        .writeRawBytes(bytes, 0, bytes.length - Integer.BYTES)
                        .writeChecksum()
                        .toByteArray();
            });
            assertThatThrownBy(() -> fixture.startOwner("contender"))
                    .isInstanceOf(IncompatibleStoreException.class)
                    .hasMessageContaining("format version " + (Format.VERSION + 1));
            assertThat(fixture.getObjects()).containsOnlyKeys("c7/epoch/E1");
        });
    }
}
