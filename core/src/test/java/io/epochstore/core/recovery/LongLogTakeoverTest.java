package io.epochstore.core.recovery;

import static io.epochstore.core.recovery.TakeoverFixture.getLogKey;
import static io.epochstore.core.recovery.TakeoverFixture.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.CorruptObjectException;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A contender reads all but the last 256 slots of a log while it seals the end. */
class LongLogTakeoverTest {
    private static final int CHUNK_COUNT = 300;

    @ParameterizedTest
    @ValueSource(longs = {0, 43, 44, 298})
    void lostChunkStopsTheClaimUntilItIsRestored(long offset) {
        runScenario(1, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            owner.appendSerially(CHUNK_COUNT);
            String key = getLogKey(1, offset).format();
            byte[] content = Objects.requireNonNull(fixture.getObjects().remove(key));

            assertThatThrownBy(() -> fixture.startNode("contender").claim(owner.getHint()))
                    .isInstanceOf(CorruptObjectException.class)
                    .hasMessageContaining(key + " is missing");

            assertThat(fixture.getObjects()).doesNotContainKeys(key, "c7/epoch/E2");
            fixture.getObjects().put(key, content);
            assertThat(fixture.startOwner("successor").getAcknowledgedCount()).isEqualTo(CHUNK_COUNT);
        });
    }

    @Test
    void ownerThatStillWritesIsFencedWithAnyHint() {
        for (int hintOffset = 0; hintOffset < 2 * CHUNK_COUNT; hintOffset += 50) {
            var hint = new TakeoverHint(1, 1, hintOffset);
            runScenario(hintOffset, fixture -> {
                TestNode owner = fixture.startOwner("owner");
                owner.appendSerially(CHUNK_COUNT);

                var claim = fixture.startNode("contender").startClaim(hint);
                while (!fixture.scheduler.awaitCompletion(claim, Duration.ofMillis(5))) {
                    owner.startAppends(1);
                }

                fixture.awaitQuiescence();
                assertThat(owner.getLogFailure()).isNotNull();
                assertThat(TestNode.countOperations(fixture.scheduler.await(claim)))
                        .isGreaterThanOrEqualTo(owner.getAcknowledgedCount());
            });
        }
    }
}
