package io.epochstore.core.recovery;

import static io.epochstore.core.recovery.TakeoverBudget.ADMISSION_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.TakeoverUsage;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class TakeoverBudgetTest {
    private static final long HEADER_BYTES = 1 << 20;
    private static final int MAX_HEADER_COUNT = 24;

    @Test
    void queuedTakeoversAreAdmittedHottestFirst() {
        new Simulation(1).run(environment -> {
            Scheduler scheduler = environment.scheduler();
            var budget = new TakeoverBudget(ADMISSION_BYTES);
            TakeoverBudget.Account first = budget.openAccount(0);
            first.awaitGrant(ADMISSION_BYTES, scheduler);
            List<Integer> admittedLoads = new ArrayList<>();
            List<CompletableFuture<Boolean>> takeovers = Stream.of(20, 0, 30, 10)
                    .map(load -> scheduler.fork(
                            "takeover",
                            () -> budget.openAccount(load).runAdmitted(scheduler, () -> admittedLoads.add(load))))
                    .toList();
            scheduler.sleep(Duration.ofSeconds(1));
            assertThat(budget.getUsage().queuedCount()).isEqualTo(4);

            first.close();

            takeovers.forEach(scheduler::await);
            assertThat(admittedLoads).containsExactly(30, 20, 10, 0);
        });
    }

    /** Each container prefetches, claims, and then checkpoints or stops. The simulation fails on a deadlock. */
    @Property(tries = 100)
    void takeoversOfAnySizeFinishWithinTheCapacityPlusOneContainer(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 64) int capacityInHeaders) {
        new Simulation(seed).run(environment -> {
            Scheduler scheduler = environment.scheduler();
            var budget = new TakeoverBudget(capacityInHeaders * HEADER_BYTES);
            long limitBytes = (capacityInHeaders + MAX_HEADER_COUNT + 1) * HEADER_BYTES + ADMISSION_BYTES;
            Parallel.forEach(
                    scheduler, "container", 30, IntStream.range(0, 30).boxed().toList(), load -> {
                        TakeoverBudget.Account account = budget.openAccount(load % 4);
                        for (int step = 0; step < 2; step++) {
                            readHeaders(
                                    account,
                                    scheduler,
                                    environment.random().nextInt(MAX_HEADER_COUNT + 1),
                                    () -> assertThat(budget.getUsage().usedBytes())
                                            .isLessThanOrEqualTo(limitBytes));
                            scheduler.sleep(
                                    Duration.ofMillis(environment.random().nextInt(500)));
                        }
                        if (environment.random().nextBoolean()) {
                            account.close();
                        } else {
                            account.releaseHeadersExcept(_ -> false);
                        }
                    });
            assertThat(budget.getUsage()).isEqualTo(new TakeoverUsage(0, 0));
        });
    }

    @Test
    void overdraftThatIsNeverCheckpointedDoesNotBlockSmallerTakeovers() {
        new Simulation(1).run(environment -> {
            Scheduler scheduler = environment.scheduler();
            var budget = new TakeoverBudget(32 * HEADER_BYTES);
            readHeaders(budget.openAccount(0), scheduler, 40, () -> {});

            Parallel.forEach(
                    scheduler, "container", 100, IntStream.range(0, 100).boxed().toList(), load -> {
                        TakeoverBudget.Account account = budget.openAccount(load);
                        readHeaders(account, scheduler, 6, () -> {});
                        account.close();
                    });

            assertThat(budget.getUsage().usedBytes()).isEqualTo(40 * HEADER_BYTES);
        });
    }

    @Test
    void deferredCheckpointsHoldAtMostAnEighthOfTheBudget() {
        new Simulation(1).run(environment -> {
            Scheduler scheduler = environment.scheduler();
            var budget = new TakeoverBudget(128 * ADMISSION_BYTES);
            List<TakeoverBudget.Account> accounts =
                    Stream.generate(() -> budget.openAccount(0)).limit(20).toList();
            accounts.forEach(account -> account.awaitGrant(ADMISSION_BYTES, scheduler));

            assertThat(accounts)
                    .filteredOn(TakeoverBudget.Account::tryDeferCheckpoint)
                    .hasSize(16);

            accounts.getFirst().close();
            assertThat(accounts.get(18).tryDeferCheckpoint()).isTrue();
            assertThat(accounts.get(19).tryDeferCheckpoint()).isFalse();
        });
    }

    private static void readHeaders(
            TakeoverBudget.Account account, Scheduler scheduler, int headerCount, Runnable onGrant) {
        account.runAdmitted(scheduler, () -> {
            for (int offset = 0; offset < headerCount; offset++) {
                account.awaitGrant(HEADER_BYTES, scheduler);
                onGrant.run();
                scheduler.sleep(Duration.ofMillis(10));
                account.retainHeader(TakeoverFixture.getLogKey(1, offset), HEADER_BYTES);
                account.release(HEADER_BYTES);
            }
            return headerCount;
        });
    }
}
