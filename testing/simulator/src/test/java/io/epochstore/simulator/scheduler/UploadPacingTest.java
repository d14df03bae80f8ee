package io.epochstore.simulator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.http.UploadPacing;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.objectstore.scheduler.SchedulerSettings;
import io.epochstore.objectstore.scheduler.StoreScheduler;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.TaskScope;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A node's log writes 50 MB/s to a bucket in which only the pacing takes time. */
class UploadPacingTest {
    private static final int PACK_BYTES = 64_000_000;
    private static final ByteBuf ZEROS = Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(new byte[PACK_BYTES]));

    @Test
    void packIsSpreadAtALittleMoreThanTheRateOfTheLog() {
        runNode(node ->
                assertThat(node.measurePackMillis(RequestClass.CHECKPOINT)).isBetween(900L, 1200L));
    }

    @Test
    void rateGrowsUntilCompactionHasNoBacklog() {
        runNode(node -> {
            long elapsedMillis = 0;
            while (elapsedMillis < 60_000) {
                elapsedMillis += node.measurePackMillis(RequestClass.COMPACTION);
            }

            assertThat(node.measurePackMillis(RequestClass.COMPACTION)).isLessThan(400);
        });
    }

    @Test
    void promotionEndsThePacingOfAnUploadInFlight() {
        runNode(node -> {
            node.simulation.schedule(
                    Duration.ofMillis(100), () -> node.session.setPromoted(RequestClass.CHECKPOINT, true));

            assertThat(node.measurePackMillis(RequestClass.CHECKPOINT)).isLessThan(150);
        });
    }

    @Test
    void nodeWithoutAppendsPacesNothing() {
        runNode(node -> {
            node.log.cancel();
            node.scheduler.sleep(Duration.ofSeconds(3));
            node.session.create("journal", ZEROS.slice(0, 100));

            assertThat(node.measurePackMillis(RequestClass.COMPACTION)).isZero();
        });
    }

    private static void runNode(Consumer<PacedNode> scenario) {
        var simulation = new Simulation(1);
        simulation.run(environment -> {
            var node = new PacedNode(simulation, environment);
            node.scheduler.sleep(Duration.ofSeconds(40));
            scenario.accept(node);
            node.log.cancel();
        });
    }

    private static final class PacedNode extends ForwardingObjectStore {
        final Simulation simulation;
        final Scheduler scheduler;
        final StoreSession session;
        final TaskScope log;

        PacedNode(Simulation simulation, Environment environment) {
            super(new InMemoryObjectStore());
            this.simulation = simulation;
            scheduler = environment.scheduler();
            session = new StoreScheduler(this, environment, SchedulerSettings.DEFAULT::maxConnections, null)
                    .openSession(RetryPolicy.UNLIMITED);
            log = new TaskScope(scheduler);
            log.start("log", this::writeLog);
        }

        @Override
        public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler callerScheduler) {
            UploadPacing pacing = UploadPacing.getCurrent();
            return scheduler.fork("upload", () -> writeBody(content.readableBytes(), pacing));
        }

        long measurePackMillis(RequestClass requestClass) {
            long startMillis = simulation.getTimeMillis();
            requestClass.run(() -> session.create("pack", ZEROS));
            return simulation.getTimeMillis() - startMillis;
        }

        private void writeLog() {
            while (!log.isCancelled()) {
                var _ = RequestTag.callDeferrable(() -> session.create("log", ZEROS.slice(0, 5_000_000)));
                log.sleep(Duration.ofMillis(100));
            }
        }

        private CreateResult writeBody(long sizeBytes, UploadPacing pacing) {
            Duration startTime = simulation.getElapsedTime();
            for (long written = pacing.windowBytes(); written < sizeBytes; written += pacing.windowBytes()) {
                long elapsedNanos = simulation.getElapsedTime().minus(startTime).toNanos();
                long pauseNanos = pacing.reservePauseNanos(
                        pacing.windowBytes(), (double) written / (double) sizeBytes, elapsedNanos);
                scheduler.sleep(Duration.ofNanos(Math.max(0, pauseNanos)));
            }
            return CreateResult.CREATED;
        }
    }
}
