package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.protocol.Routing;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An owner is paused, ZooKeeper loses its data, and the first attempts of a few PUTs of journal and epoch records hang. All other requests succeed. */
class OverlappingFaultsTest {
    private static final Duration MAX_CALL_LATENCY = Duration.ofSeconds(30);
    private static final int MIN_NODE_COUNT = 3;
    private static final int HANGING_PUT_COUNT = 7;

    /** The most attempts that a request of a takeover has in flight. */
    private static final int MAX_COPY_COUNT = 4;

    @Test
    void callIsServedWithinTheBoundIfOneCopyOfEachPutIsAnswered() {
        assertThat(measureCallLatency(MAX_COPY_COUNT - 1)).isLessThan(MAX_CALL_LATENCY);
    }

    @Test
    void callIsServedWithinTheBoundAlthoughAllCopiesOfAPutHang() {
        Duration latency = measureCallLatency(MAX_COPY_COUNT);

        KnownBug.expectFailure(
                "bug-hanging-puts-exceed-call-bound", () -> assertThat(latency).isLessThan(MAX_CALL_LATENCY));
    }

    private static Duration measureCallLatency(int hangingAttemptCount) {
        var result = new CompletableFuture<Duration>();
        ClusterSimulation.runScript(
                0,
                MIN_NODE_COUNT,
                run -> run.getScheduler().await(run.getWorkload().startOperatorTask((_, scheduler) -> {
                    SimulatedCluster cluster = run.getCluster();
                    RecordingWriter writer = run.getWorkload().openFirstSegmentWriter();
                    scheduler.await(writer.appendPayload(100));
                    String containerPrefix = ChunkKey.formatContainerPrefix(
                            Routing.getContainerOfSegment(run.getWorkload().getFirstSegmentId()));
                    Multiset<StoreRequest> attempts = HashMultiset.create();
                    cluster.getStore().setFaultInjector(request -> {
                        boolean hangs = request.operation() == StoreRequest.Operation.CREATE
                                && request.key().startsWith(containerPrefix)
                                && (request.key().contains("/journal/")
                                        || request.key().contains("/epoch/"))
                                && (attempts.contains(request)
                                        || attempts.elementSet().size() < HANGING_PUT_COUNT)
                                && attempts.add(request, 1) < hangingAttemptCount;
                        return hangs ? StoreFaults.failAfterTimeout(cluster.getNetwork()) : new StoreFault.None();
                    });
                    SimulatedProcess owner = cluster.getNode(run.getFirstSegmentOwner())
                            .getEndpoint()
                            .process();
                    owner.pause();
                    cluster.getZooKeeper().stopServer();
                    cluster.getZooKeeper().startServer(SimulatedZooKeeper.Snapshot.EMPTY);

                    result.complete(scheduler.await(run.measureLatency(writer.appendPayload(100))));

                    cluster.getStore().setFaultInjector(_ -> new StoreFault.None());
                    owner.resume();
                })));
        return result.resultNow();
    }
}
