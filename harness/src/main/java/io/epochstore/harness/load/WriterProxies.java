package io.epochstore.harness.load;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.harness.workload.Workload;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;

/**
 * Distributes the writers of each hot segment over HTTP proxies. One generator owns all writers of a segment, because
 * it verifies their appends together, so the link between its machine and one node would otherwise limit the segment's
 * rate. Thread-safe.
 */
final class WriterProxies implements AutoCloseable {
    private static final double MIN_SEGMENT_RATE_MBPS = 20;

    private final Workload workload;
    private final double[] peakShares;
    private final List<EpochstoreClient> clients;

    WriterProxies(LoadContext context, ClientConfig config, List<InetSocketAddress> proxies) {
        workload = context.workload();
        peakShares = context.plan().computePeakShares();
        config.setAppendBufferBytes(Runtime.getRuntime().maxMemory() / 4 / Math.max(1, proxies.size()));
        clients = proxies.stream()
                .map(proxy -> EpochstoreClient.connect(config.setProxy(proxy)))
                .toList();
    }

    /** Returns the client of a writer's proxy, or nothing if the writer connects directly. */
    Optional<EpochstoreClient> findClient(int segmentIndex, int writerNumber) {
        if (clients.isEmpty() || peakShares[segmentIndex] * workload.rateMBps() < MIN_SEGMENT_RATE_MBPS) {
            return Optional.empty();
        }
        int indexInSegment = writerNumber / workload.segments();
        return Optional.of(clients.get((segmentIndex + indexInSegment) % clients.size()));
    }

    @Override
    public void close() {
        clients.forEach(EpochstoreClient::abort);
    }
}
