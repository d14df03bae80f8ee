package io.epochstore.core.recovery;

import static io.epochstore.core.recovery.TakeoverFixture.getLogKey;
import static io.epochstore.core.recovery.TakeoverFixture.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c7/E3/log/O0",
                "c7/E3/log/O69",
                "c7/E2/log/O4",
                "c7/E3/journal/O16",
                "c7/E3/journal/O20",
                "c7/epoch/E3"
            })
    void briefWrongResponsesAreNeitherDamageNorAnEnd(String key) {
        for (StoreFault fault : List.of(new StoreFault.ReportAbsent(), new StoreFault.CorruptResponse())) {
            runScenario(6, fixture -> {
                populateStore(fixture);
                failReads(fixture, key, fault);
                assertPopulated(
                        fixture.startNode("reader").recoverReadOnlyWithRereads().orElseThrow(), 3);
                failReads(fixture, key, fault);
                RecoveredState claimed = fixture.startNode("contender").claim(TakeoverHint.NONE);
                assertPopulated(claimed, 4);
                assertThat(claimed.journal().isMarked(TakeoverFixture.getJournalKey(3, 20)))
                        .isTrue();
            });
        }
    }

    @Test
    void oneWrong404ForTheNextEpochDoesNotMakeACollectedSlotDamage() {
        runScenario(11, fixture -> {
            fixture.startOwner("owner").appendSerially(3);
            LogKey slot = getLogKey(1, 3);
            var release = fixture.holdCreate("slow", slot);
            var slowClaim = fixture.startNode("slow").startClaim(TakeoverHint.NONE);
            fixture.awaitQuiescence();
            fixture.startOwner("successor");
            var epochReadCount = new AtomicInteger();
            fixture.store.setFaultInjector(request -> request.key().equals(slot.format())
                            || (request.key().equals("c7/epoch/E2") && epochReadCount.getAndIncrement() == 0)
                    ? new StoreFault.ReportAbsent()
                    : new StoreFault.None());

            release.complete(true);

            assertThatThrownBy(() -> fixture.scheduler.await(slowClaim)).isInstanceOf(FencedException.class);
        });
    }

    private static void assertPopulated(RecoveredState state, long expectedEpoch) {
        assertThat(state.journal().epoch()).isEqualTo(expectedEpoch);
        assertThat(state.journal().offset()).isEqualTo(expectedEpoch == 3 ? 20 : 0);
        assertThat(TestNode.countOperations(state)).isEqualTo(75);
    }

    /** Applies {@code fault} to the next four reads of {@code key}. */
    private static void failReads(TakeoverFixture fixture, String key, StoreFault fault) {
        var remainingCount = new AtomicInteger(4);
        fixture.store.setFaultInjector(request -> request.operation() == Operation.READ
                        && request.key().equals(key)
                        && remainingCount.getAndDecrement() > 0
                ? fault
                : new StoreFault.None());
    }

    @ParameterizedTest
    @ValueSource(strings = {"c7/E3/journal/O1", "c7/E3/journal/O15", "c7/epoch/E2"})
    void corruptObjectThatRecoveryDoesNotNeedStopsNothing(String key) {
        runScenario(7, fixture -> {
            populateStore(fixture);
            fixture.getObjects().computeIfPresent(key, (_, bytes) -> Arrays.copyOf(bytes, bytes.length - 1));
            assertPopulated(fixture.startNode("contender").claim(new TakeoverHint(2, 0, 0)), 4);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void searchPassesACorruptRecordAtAnyProbedOffset(long hintOffset) {
        for (long offset = 1; offset < 96; offset++) {
            String key = TakeoverFixture.getJournalKey(1, offset).format();
            runScenario(offset, fixture -> {
                fixture.startOwner("owner").writeJournalRecords(100);
                fixture.getObjects().computeIfPresent(key, (_, bytes) -> Arrays.copyOf(bytes, bytes.length - 1));
                RecoveredState state = fixture.startNode("reader")
                        .recoverReadOnly(new TakeoverHint(1, hintOffset, 0))
                        .orElseThrow();
                assertThat(state.journal().offset())
                        .as("version with a corrupt %s", key)
                        .isEqualTo(100);
            });
        }
    }

    @Test
    void searchEndsIfEveryRecordIsCorrupt() {
        runScenario(10, fixture -> {
            fixture.startOwner("owner").writeJournalRecords(100);
            fixture.getObjects()
                    .replaceAll((key, bytes) -> key.contains("/journal/") ? Arrays.copyOf(bytes, 20) : bytes);
            assertRecoveryFails(fixture, "c7/E1/journal/O1 is corrupt");
        });
    }

    @Test
    void sealOfACrashedContenderProvesTheLossOfTheLastLogChunk() {
        runScenario(8, fixture -> {
            populateStore(fixture);
            var _ = fixture.holdCreate("crashing", new EpochKey(TakeoverFixture.CONTAINER_ID, 4));
            var _ = fixture.startNode("crashing").startClaim(TakeoverHint.NONE);
            fixture.awaitQuiescence();
            fixture.deleteObject(getLogKey(3, 69));
            assertRecoveryFails(fixture, "c7/E3/log/O69 is missing");
        });
    }

    @Test
    void recordAboveASealStopsTheTakeover() {
        runScenario(9, fixture -> {
            populateStore(fixture);
            var key = TakeoverFixture.getJournalKey(3, 19);
            fixture.getObjects().put(key.format(), Envelope.encodeSeal(TakeoverFixture.CLUSTER_ID, key));
            assertRecoveryFails(fixture, key + " is missing");
            assertThat(fixture.getObjects()).doesNotContainKey("c7/epoch/E4");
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
