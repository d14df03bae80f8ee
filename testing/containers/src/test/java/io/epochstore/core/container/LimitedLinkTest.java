package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Scaled-down cases of {@code testing/harness/congested-network}, without a controller. */
class LimitedLinkTest {
    private static final String PAYLOAD = "x".repeat(10_000);
    private static final int CONTAINERS_PER_NODE = 4;
    private static final int SEGMENTS_PER_CONTAINER = 20;
    private static final int STEP_MILLIS = 10;
    private static final int RESEND_DELAY_MILLIS = 100;
    private static final int WINDOW_BYTES = 2 << 20;

    /** A log chunk, a pack, and headers and tables. */
    private static final double WRITE_AMPLIFICATION = 2.1;

    /** The checkpoint timer alone leaves a live log of up to 15 s. */
    private static final int DRAINED_BACKLOG_SECONDS = 25;

    @Test
    void logDoesNotWaitBehindThePacksOfItsNode() {
        runScenario(ContainerConfig.DEFAULT, 2, cluster -> {
            var load = new Load(cluster, 1, 8e6);
            load.runSeconds(30, 2.5e6);
            load.latenciesMillis.clear();
            load.runSeconds(90, 2.5e6);

            assertThat(load.computeP99Millis()).isLessThan(460);
            assertThat(load.getBacklogBytes()).isLessThan(15 * 2_500_000);
        });
    }

    @Test
    void nodesOnOneLinkDrainABurstWithFewCopies() {
        runScenario(ContainerConfig.DEFAULT, 2, cluster -> {
            var load = new Load(cluster, 2, 5e6);
            load.verifyDrain(1.25e6, 11e6, 10);

            assertThat(load.link.getRepeatedFraction()).isLessThan(0.05);
        });
    }

    @Test
    void nodeDrainsABurstThatExhaustsItsAppendMemory() {
        ContainerConfig config = ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(64 << 20));
        runScenario(config, 2, cluster -> new Load(cluster, 1, 6e6).verifyDrain(1.5e6, 5.25e6, 20));
    }

    /** An open loop of appends, which wait in their client while their node has no memory. */
    private static final class Load {
        final TestCluster cluster;
        final SimulatedUplink link;
        final double linkBytesPerSecond;
        final List<Client> clients = new ArrayList<>();
        final List<Long> latenciesMillis = new ArrayList<>();
        final List<Throwable> failures = new ArrayList<>();
        double creditBytes;
        long unacknowledgedCount;

        Load(TestCluster cluster, int nodeCount, double linkBytesPerSecond) {
            this.cluster = cluster;
            this.linkBytesPerSecond = linkBytesPerSecond;
            link = new SimulatedUplink(cluster.simulation, linkBytesPerSecond, WINDOW_BYTES);
            cluster.decorateBucket(link::connect);
            for (int containerId = 0; containerId < nodeCount * CONTAINERS_PER_NODE; containerId++) {
                clients.add(new Client("node" + containerId % nodeCount, containerId));
            }
        }

        /** Requires that the backlog of the burst ends within twice the least time that the link permits. */
        void verifyDrain(double bytesPerSecond, double burstBytesPerSecond, int burstSeconds) {
            double idealSeconds = (WRITE_AMPLIFICATION * burstBytesPerSecond - linkBytesPerSecond)
                    * burstSeconds
                    / (linkBytesPerSecond - WRITE_AMPLIFICATION * bytesPerSecond);
            runSeconds(20, bytesPerSecond);
            runSeconds(burstSeconds, burstBytesPerSecond);
            int drainSeconds = 0;
            for (int second = 1; second <= 3 * idealSeconds; second++) {
                runSeconds(1, bytesPerSecond);
                drainSeconds = getBacklogBytes() > DRAINED_BACKLOG_SECONDS * bytesPerSecond ? second : drainSeconds;
            }

            assertThat((double) drainSeconds).isLessThan(2 * idealSeconds);
            assertThat(failures).isEmpty();
        }

        void runSeconds(int seconds, double bytesPerSecond) {
            for (int step = 0; step < seconds * 1000 / STEP_MILLIS; step++) {
                for (creditBytes += bytesPerSecond * STEP_MILLIS / 1000;
                        creditBytes >= PAYLOAD.length();
                        creditBytes -= PAYLOAD.length()) {
                    clients.get(cluster.environment.random().nextInt(clients.size()))
                            .offerAppend();
                }
                clients.forEach(Client::sendAppends);
                cluster.sleepMillis(STEP_MILLIS);
            }
        }

        long getBacklogBytes() {
            return unacknowledgedCount * PAYLOAD.length()
                    + clients.stream()
                            .mapToLong(client ->
                                    client.container.getStatus().backlog().liveLogBytes())
                            .sum();
        }

        long computeP99Millis() {
            latenciesMillis.sort(null);
            return latenciesMillis.get(latenciesMillis.size() * 99 / 100);
        }

        private final class Client {
            final Container container;
            final List<Writer> writers = new ArrayList<>();
            final NavigableMap<Long, Long> unsentOfferMillisByIndex = new TreeMap<>();
            long offeredCount;
            long resumeMillis;

            Client(String nodeId, int containerId) {
                container = cluster.createContainer(nodeId, containerId);
                cluster.await(container.open(TakeoverHint.NONE));
                var retention = new RetentionPolicy(Duration.ofSeconds(30).toMillis(), 0);
                for (int index = 0; index < SEGMENTS_PER_CONTAINER; index++) {
                    long segmentId = cluster.await(container.createSegment("truck-" + index, retention, 0))
                            .segmentId();
                    writers.add(cluster.openWriter(container, segmentId, new UUID(0, 1)));
                }
            }

            void offerAppend() {
                unacknowledgedCount++;
                unsentOfferMillisByIndex.put(offeredCount++, cluster.simulation.getTimeMillis());
            }

            void sendAppends() {
                while (!unsentOfferMillisByIndex.isEmpty() && cluster.simulation.getTimeMillis() >= resumeMillis) {
                    Map.Entry<Long, Long> offer = unsentOfferMillisByIndex.pollFirstEntry();
                    Writer writer = writers.get((int) (offer.getKey() % SEGMENTS_PER_CONTAINER));
                    Futures.addCallback(
                            cluster.startAppend(
                                    container, writer.newAppend(offer.getKey() / SEGMENTS_PER_CONTAINER + 1, PAYLOAD)),
                            _ -> {
                                unacknowledgedCount--;
                                latenciesMillis.add(cluster.simulation.getTimeMillis() - offer.getValue());
                            },
                            failure -> onFailure(offer, failure));
                }
            }

            private void onFailure(Map.Entry<Long, Long> offer, Throwable failure) {
                if (failure instanceof ContainerException refusal && refusal.getCode() == ErrorCode.OVERLOADED) {
                    unsentOfferMillisByIndex.put(offer.getKey(), offer.getValue());
                    resumeMillis = cluster.simulation.getTimeMillis() + RESEND_DELAY_MILLIS;
                } else {
                    failures.add(failure);
                }
            }
        }
    }
}
