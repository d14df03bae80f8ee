package io.epochstore.core.write.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.container.MemorySettings;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableWriteBudgetTest {
    private static final long LARGEST_MERGE_BYTES = 30 << 20;

    @Test
    void publicationsWaitNeitherForARunningMergeNorBehindAWaitingOne() {
        new Simulation(1).run(environment -> {
            Scheduler scheduler = environment.scheduler();
            var budget = new TableWriteBudget(MemorySettings.DEFAULT.tableWriteBytes());
            var release = new CompletableFuture<Boolean>();
            List<CompletableFuture<Boolean>> merges = Stream.generate(() -> scheduler.fork(
                            "merge",
                            () -> budget.runMerge(LARGEST_MERGE_BYTES, scheduler, () -> scheduler.await(release))))
                    .limit(2)
                    .toList();
            scheduler.sleep(Duration.ofSeconds(1));
            List<CompletableFuture<Runnable>> publications = Stream.generate(
                            () -> scheduler.fork("publish", () -> budget.reserveForPublication(scheduler)))
                    .limit(3)
                    .toList();
            scheduler.sleep(Duration.ofSeconds(1));
            assertThat(publications).filteredOn(CompletableFuture::isDone).hasSize(2);

            publications.forEach(publication -> {
                var _ = publication.thenAccept(Runnable::run);
            });
            publications.forEach(scheduler::awaitCompletion);
            assertThat(merges).noneMatch(CompletableFuture::isDone);
            release.complete(true);
            merges.forEach(scheduler::awaitCompletion);
        });
    }

    @Test
    void onlyAMergeThatWaitsIsPromoted() {
        new Simulation(1).run(environment -> {
            Scheduler scheduler = environment.scheduler();
            var budget = new TableWriteBudget(MemorySettings.DEFAULT.tableWriteBytes());
            Supplier<RequestClass> runMerge = () -> budget.runMerge(LARGEST_MERGE_BYTES, scheduler, () -> {
                scheduler.sleep(Duration.ofSeconds(1));
                return RequestTag.getCurrent().requestClass();
            });
            List<CompletableFuture<RequestClass>> merges = Stream.generate(
                            () -> scheduler.fork("merge", () -> RequestClass.CHECKPOINT.call(runMerge)))
                    .limit(2)
                    .toList();
            assertThat(merges)
                    .map(scheduler::await)
                    .containsExactlyInAnyOrder(RequestClass.CHECKPOINT, RequestClass.PROMOTED);
        });
    }
}
