package io.epochstore.simulator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.SchedulerSettings;
import io.epochstore.objectstore.scheduler.StoreSchedulers;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.TaskScope;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One node reaches 20 buckets through a link of 120 MB/s. Its checkpoints and its compaction could each fill that link. */
class SaturatedUplinkTest {
    private static final int BUCKET_COUNT = 20;
    private static final int CONTAINER_COUNT = 16;
    private static final int CHUNK_BYTES = 6_000_000;
    private static final int MEASURED_SECONDS = 30;
    private static final Duration TICK = Duration.ofMillis(160);
    private static final ByteBuf ZEROS = Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(new byte[CHUNK_BYTES]));

    @Test
    void logKeepsItsRateAndCheckpointsPrecedeCompaction() {
        runScenario(50e6, node -> {
            assertThat(node.maxProbeMillis).isLessThan(500);
            assertThat(node.getRate(RequestClass.APPEND)).isGreaterThan(48e6);
            assertThat(node.getRate(RequestClass.CHECKPOINT)).isGreaterThan(node.getRate(RequestClass.COMPACTION) * 2);
            assertThat(node.getTotalRate()).isGreaterThan(110e6);
        });
    }

    @Test
    void logBeyondTheLinkWaitsOutsideIt() {
        runScenario(200e6, node -> {
            assertThat(node.maxProbeMillis).isLessThan(1200);
            assertThat(node.getTotalRate()).isGreaterThan(110e6);
        });
    }

    @Test
    void requestThatOnlySharesTheQueueOfTheLogIsNotStalled() {
        var simulation = new Simulation(1);
        simulation.run(environment -> {
            var link = new ModelBucket(simulation, environment.scheduler());
            link.slowFraction = 1;
            link.slowMultiple = 200;
            StoreSession session = new StoreSchedulers(_ -> link, environment, SchedulerSettings.DEFAULT)
                    .getScheduler(0)
                    .openSession(RetryPolicy.UNLIMITED);
            for (int count = 0; count < 8; count++) {
                session.create("log", ZEROS.slice(0, 100));
            }

            var record = RequestClass.CHECKPOINT.call(
                    () -> session.createAsync("journal", ZEROS.slice(0, 100), environment.scheduler()));
            while (!environment.scheduler().awaitCompletion(record, Duration.ofMillis(100))) {
                assertThat(session.hasStalledRequest((_, _) -> true, Duration.ofSeconds(1)))
                        .isFalse();
            }
        });
    }

    private static void runScenario(double logBytesPerSecond, Consumer<ModelNode> check) {
        var simulation = new Simulation(1);
        simulation.run(environment -> {
            var node = new ModelNode(simulation, environment, logBytesPerSecond);
            node.tasks.sleep(Duration.ofSeconds(30));
            node.storedBytes.clear();
            node.maxProbeMillis = 0;
            node.tasks.sleep(Duration.ofSeconds(MEASURED_SECONDS));
            node.tasks.cancel();
            check.accept(node);
        });
    }

    private static final class ModelNode {
        final TaskScope tasks;
        final Map<RequestClass, Long> storedBytes = new EnumMap<>(RequestClass.class);
        long maxProbeMillis;

        ModelNode(Simulation simulation, Environment environment, double logBytesPerSecond) {
            tasks = new TaskScope(environment.scheduler());
            var link = new ModelBucket(simulation, environment.scheduler());
            link.bytesPerSecond = 120e6;
            var schedulers = new StoreSchedulers(_ -> link, environment, SchedulerSettings.DEFAULT);
            for (int index = 0; index < BUCKET_COUNT; index++) {
                StoreSession session = schedulers.getScheduler(index).openSession(RetryPolicy.UNLIMITED);
                if (index < CONTAINER_COUNT) {
                    startLog(simulation, session, logBytesPerSecond / CONTAINER_COUNT);
                }
                startUploads(RequestClass.CHECKPOINT, session);
                startUploads(RequestClass.COMPACTION, session);
            }
            startLoop(RequestClass.TAKEOVER, () -> {
                long startMillis = simulation.getTimeMillis();
                var _ = tasks.await(link.readAsync("probe", ByteRange.of(0, 1), tasks));
                maxProbeMillis = Math.max(maxProbeMillis, simulation.getTimeMillis() - startMillis);
            });
        }

        double getRate(RequestClass requestClass) {
            return (double) storedBytes.getOrDefault(requestClass, 0L) / MEASURED_SECONDS;
        }

        double getTotalRate() {
            return storedBytes.keySet().stream().mapToDouble(this::getRate).sum();
        }

        private void startLog(Simulation simulation, StoreSession session, double bytesPerSecond) {
            startLoop(RequestClass.APPEND, () -> {
                long startMillis = simulation.getTimeMillis();
                tasks.sleep(TICK);
                tasks.await(session.acquireCreatePermit("log"));
                int sizeBytes =
                        (int) Math.min(CHUNK_BYTES, (simulation.getTimeMillis() - startMillis) * bytesPerSecond / 1000);
                Futures.addListener(
                        session.createAsync("log", ZEROS.slice(0, sizeBytes), tasks),
                        () -> storedBytes.merge(RequestClass.APPEND, (long) sizeBytes, Long::sum));
            });
        }

        private void startUploads(RequestClass requestClass, StoreSession session) {
            startLoop(requestClass, () -> {
                session.create("chunk", ZEROS);
                storedBytes.merge(requestClass, (long) CHUNK_BYTES, Long::sum);
            });
        }

        private void startLoop(RequestClass requestClass, Runnable iteration) {
            tasks.start(requestClass.name(), () -> {
                while (!tasks.isCancelled()) {
                    requestClass.run(iteration);
                }
            });
        }
    }
}
