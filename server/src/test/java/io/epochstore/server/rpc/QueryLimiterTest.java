package io.epochstore.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.ConnectionMemory;
import io.epochstore.server.memory.ListenerBudgets;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryLimiterTest {
    /** The queries that fit 3/4 of the default budget of 80 MiB. */
    private static final int MAX_QUERY_COUNT = 14_456;

    /** The queries of all tenants, which fit 4/5 of that budget. */
    private static final int MAX_NODE_QUERY_COUNT = 15_420;

    /** With those of connections that have only one, which leave room for 256 more in 15/16 of that budget. */
    private static final int MAX_LIGHT_QUERY_COUNT = 17_814;

    private final ListenerBudgets budgets = ListenerBudgets.create(() -> 0);
    private final CallMemory memory = openCall();

    @Test
    void refusesQueriesBeyondLimitUntilEarlierOnesEnd() {
        var outage = new CompletableFuture<String>();
        for (int count = 1; count < MAX_QUERY_COUNT; count++) {
            assertThat(QueryLimiter.startQuery(memory, 1, () -> outage)).isNotDone();
        }

        assertRefused(1000);
        assertThat(QueryLimiter.startQuery(memory, 1, () -> outage)).isNotDone();
        assertRefused(1);
        assertThat(QueryLimiter.startQuery(openCall(), 1, () -> outage))
                .as("query of another tenant")
                .isNotDone();

        outage.completeExceptionally(new IllegalStateException("the epoch has stopped"));
        assertThat(QueryLimiter.startQuery(memory, 1000, () -> CompletableFuture.completedFuture("page")))
                .isCompletedWithValue("page");
    }

    @Test
    void queriesOfAllTenantsFitTheNodeLimit() {
        var outage = new CompletableFuture<String>();
        List<CallMemory> tenants = List.of(memory, openCall(), openCall(), openCall());
        for (int count = 0; count < MAX_NODE_QUERY_COUNT; count++) {
            assertThat(QueryLimiter.startQuery(tenants.get(count % tenants.size()), 1, () -> outage))
                    .isNotDone();
        }

        assertRefused(1);
        for (int count = MAX_NODE_QUERY_COUNT; count < MAX_LIGHT_QUERY_COUNT; count++) {
            assertThat(QueryLimiter.startQuery(openCall(), 1, () -> outage))
                    .as("the only query of a connection")
                    .isNotDone();
        }
        assertThatThrownBy(() -> QueryLimiter.startQuery(openCall(), 1, () -> outage))
                .isInstanceOf(RequestException.class);
    }

    @Test
    void pagesOfTheLongestNamesFitTheBudget() {
        // A name of 255 bytes, with its string and its result.
        int pageBytes = 1000 * 400;
        var outage = new CompletableFuture<String>();
        assertThatThrownBy(() -> {
                    for (long usedBytes = 0; usedBytes < 80 << 20; usedBytes += pageBytes) {
                        var _ = QueryLimiter.startQuery(memory, 1000, () -> outage);
                    }
                })
                .isInstanceOf(RequestException.class);
    }

    @Test
    void listingsOfADamagedContainerLeaveMemoryForThoseOfAHealthyOne() {
        var simulation = new Simulation(1);
        simulation.run(environment -> {
            Scheduler scheduler = environment.scheduler();
            var store = new SimulatedObjectStore(simulation);
            var allocator = new TrackingAllocator();
            var runtime = new ContainerRuntime(
                    environment,
                    BucketDirectory.ofSingleBucket(store.connect("a", environment, allocator)),
                    allocator,
                    new ClusterRecord(new UUID(1, 2), 2, List.of("bucket")),
                    "a",
                    ContainerConfig.DEFAULT);
            Container previous = runtime.createContainer(0);
            scheduler.await(previous.open(TakeoverHint.NONE));
            scheduler.await(previous.createSegment("truck", RetentionPolicy.KEEP_ALL, 0));
            String lastLogKey =
                    "c0/E1/log/O" + (scheduler.await(previous.handOff()).logOffset() - 1);
            store.getBackingStore().getObjects().remove(lastLogKey);
            Container damaged = runtime.createContainer(0);
            var _ = damaged.open(TakeoverHint.NONE);
            Container healthy = runtime.createContainer(1);
            scheduler.await(healthy.open(TakeoverHint.NONE));
            scheduler.sleep(Duration.ofSeconds(100));
            assertThat(damaged.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);

            // Each container gets 20 listings per second for 30 s. Four other tenants send those of the damaged one.
            List<CallMemory> tenants = Stream.generate(this::openCall).limit(4).toList();
            List<Boolean> admissions = new ArrayList<>();
            for (int index = 0; index < 600; index++) {
                var _ = tryStartListing(tenants.get(index % tenants.size()), damaged);
                admissions.add(tryStartListing(memory, healthy));
                scheduler.sleep(Duration.ofMillis(50));
            }
            damaged.close();
            healthy.close();

            assertThat(admissions).startsWith(true);
            assertThat(Collections.frequency(admissions, false))
                    .as("refused listings")
                    .isZero();
        });
    }

    /** Starts a listing with the largest page size, and returns false if it is refused with {@code OVERLOADED}. */
    private static boolean tryStartListing(CallMemory callMemory, Container container) {
        try {
            var _ = QueryLimiter.startListing(callMemory, container, "", "", 1000);
            return true;
        } catch (RequestException refusal) {
            assertThat(refusal.getReason()).isEqualTo(ErrorReason.OVERLOADED);
            return false;
        }
    }

    private CallMemory openCall() {
        return new ConnectionMemory(budgets, () -> {}).tryOpenCall(0, _ -> {}).orElseThrow();
    }

    private void assertRefused(int segmentCount) {
        assertThatThrownBy(() -> QueryLimiter.startQuery(
                                memory, segmentCount, () -> CompletableFuture.completedFuture("result"))
                        .join())
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.getReason()).isEqualTo(ErrorReason.OVERLOADED));
    }
}
