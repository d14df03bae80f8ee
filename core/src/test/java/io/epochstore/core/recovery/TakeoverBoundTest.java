package io.epochstore.core.recovery;

import static io.epochstore.core.recovery.TakeoverFixture.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Asserts the bounds in {@code docs/takeover.md}. With a constant latency, simulated time counts serial round trips. */
class TakeoverBoundTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(10);

    enum Scenario {
        PREFETCHED_HANDOFF(2, 20),
        EXACT_HINT(7, 600),
        EPOCH_HINT(9, 800),
        NO_HINT(12, 1000),
        NO_HINT_LIVE_WRITER(29, 2500);

        final int maxRoundTrips;
        final int maxRequests;

        Scenario(int maxRoundTrips, int maxRequests) {
            this.maxRoundTrips = maxRoundTrips;
            this.maxRequests = maxRequests;
        }
    }

    private record Cost(Duration duration, long requestCount) {}

    @ParameterizedTest
    @EnumSource
    void roundTripsAndRequestsAreBounded(Scenario scenario) {
        runScenario(1, fixture -> {
            fixture.store.setLatencyModel(_ -> ROUND_TRIP);
            Cost cost = measureTakeover(fixture, scenario);
            System.out.printf(
                    "%s: %d round trips, %d requests%n",
                    scenario, cost.duration().dividedBy(ROUND_TRIP), cost.requestCount());
            assertThat(cost.duration()).isLessThanOrEqualTo(ROUND_TRIP.multipliedBy(scenario.maxRoundTrips));
            assertThat(cost.requestCount()).isLessThanOrEqualTo(scenario.maxRequests);
        });
    }

    @Test
    void prefetchTakesThreeRoundTripsAndReadsOnlyCommittedSlots() {
        runScenario(1, fixture -> {
            fixture.store.setLatencyModel(_ -> ROUND_TRIP);
            TestNode owner = fixture.startOwner("owner");
            owner.writeJournalRecords(10);
            owner.appendSerially(100);
            Duration startTime = fixture.simulation.getElapsedTime();
            long earlierReadCount = fixture.store.getRequestCount(Operation.READ);

            fixture.startNode("contender").prefetch(owner.getHint());

            assertThat(fixture.simulation.getElapsedTime().minus(startTime)).isEqualTo(ROUND_TRIP.multipliedBy(3));
            assertThat(fixture.store.getRequestCount(Operation.READ) - earlierReadCount)
                    .isEqualTo(1 + 10 + 100);
        });
    }

    @Test
    void secondPrefetchReadsOnlyNewSlots() {
        runScenario(1, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            TestNode contender = fixture.startNode("contender");
            owner.appendSerially(10);
            contender.prefetch(owner.getHint());
            owner.appendSerially(3);
            long earlierReadCount = fixture.store.getRequestCount(Operation.READ);

            contender.prefetch(owner.getHint());

            assertThat(fixture.store.getRequestCount(Operation.READ) - earlierReadCount)
                    .isEqualTo(3);
        });
    }

    @Test
    void prefetchReportsLostLogChunk() {
        runScenario(1, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            owner.appendSerially(10);
            fixture.deleteObject(TakeoverFixture.getLogKey(1, 4));

            assertThatThrownBy(() -> fixture.startNode("contender").prefetch(owner.getHint()))
                    .isInstanceOf(CorruptObjectException.class);
        });
    }

    @ParameterizedTest
    @EnumSource
    @EnabledIfSystemProperty(named = "epochstore.takeover.samples", matches = "\\d+")
    void reportSimulatedLatency(Scenario scenario) {
        List<Long> samplesMillis = new ArrayList<>();
        for (int seed = 0; seed < Integer.getInteger("epochstore.takeover.samples", 0); seed++) {
            runScenario(seed, fixture -> {
                RandomGenerator random = fixture.simulation.newRandom();
                fixture.store.setLatencyModel(request -> Duration.ofNanos((long)
                        (request.operation() == Operation.READ
                                ? 26e6 * Math.exp(0.5 * random.nextGaussian())
                                : 28e6 * Math.exp(0.37 * random.nextGaussian()))));
                Cost cost = measureTakeover(fixture, scenario);
                assertThat(cost.requestCount()).isLessThanOrEqualTo(scenario.maxRequests);
                samplesMillis.add(cost.duration().toMillis());
            });
        }
        Collections.sort(samplesMillis);
        System.out.printf(
                "%s: p50 %d ms, p99 %d ms%n",
                scenario,
                samplesMillis.get(samplesMillis.size() / 2),
                samplesMillis.get(samplesMillis.size() * 99 / 100));
    }

    /** Takes over epoch 10,000, whose journal is nearly full. A stopped owner's live log is full. */
    private static Cost measureTakeover(TakeoverFixture fixture, Scenario scenario) {
        preloadEpochRecords(fixture, 9_999);
        TestNode owner = fixture.startOwner("owner");
        TestNode contender = fixture.startNode("contender");
        owner.writeJournalRecords(Format.MAX_JOURNAL_RECORDS - 65);
        if (scenario == Scenario.NO_HINT_LIVE_WRITER) {
            owner.startLoad();
        } else {
            owner.appendSerially(Format.MAX_LIVE_LOG_CHUNKS - 8);
            if (scenario == Scenario.PREFETCHED_HANDOFF) {
                contender.prefetch(owner.getHint());
            }
            owner.appendSerially(8);
        }
        TakeoverHint hint = switch (scenario) {
            case PREFETCHED_HANDOFF -> {
                owner.sealOwnEpoch();
                yield owner.getHint();
            }
            case EXACT_HINT -> owner.getHint();
            case EPOCH_HINT -> new TakeoverHint(owner.getHint().epoch(), 0, 0);
            case NO_HINT, NO_HINT_LIVE_WRITER -> TakeoverHint.NONE;
        };
        Duration startTime = fixture.simulation.getElapsedTime();
        var contenderRequests = new AtomicLong();
        fixture.store.addObserver(
                request -> contenderRequests.addAndGet(request.clientName().equals("contender") ? 1 : 0));
        assertThat(contender.claim(hint).journal().epoch()).isEqualTo(10_001);
        return new Cost(fixture.simulation.getElapsedTime().minus(startTime), contenderRequests.get());
    }

    private static void preloadEpochRecords(TakeoverFixture fixture, int count) {
        for (long epoch = Format.FIRST_EPOCH; epoch <= count; epoch++) {
            var snapshot = new JournalState(
                    TakeoverFixture.CONTAINER_ID, epoch, 0, List.of(), List.of(), 0, List.of(), List.of());
            var epochRecord =
                    new EpochRecord("earlier", new UUID(0, epoch), JournalState.FIRST_SLOT, 0, snapshot, List.of());
            fixture.getObjects().put(epochRecord.getKey().format(), epochRecord.encode(TakeoverFixture.CLUSTER_ID));
        }
    }
}
