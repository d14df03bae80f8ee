package io.epochstore.harness.load;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.harness.workload.Workload;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Selects the client of each writer. Distributes the writers of each hot segment over HTTP proxies. One generator owns all writers of a segment, because
 * it verifies their appends together, so the link between its machine and one node would otherwise limit the segment's
 * rate. Thread-safe.
 */
final class WriterClients implements AutoCloseable {
    private static final double MIN_SEGMENT_RATE_MBPS = 20;

    private final AppendSenders senders;
    private final Workload workload;
    private final double[] peakShares;
    private final List<EpochstoreClient> clients;

    WriterClients(LoadContext context, AppendSenders senders, ClientConfig config, List<InetSocketAddress> proxies) {
        this.senders = senders;
        workload = context.workload();
        peakShares = context.plan().computePeakShares();
        config.setAppendBufferBytes(Runtime.getRuntime().maxMemory() / 4 / Math.max(1, proxies.size()));
        clients = proxies.stream()
                .map(proxy -> EpochstoreClient.connect(config.setProxy(proxy)))
                .toList();
    }

    EpochstoreClient getClient(int segmentIndex, int writerNumber) {
        int indexInSegment = writerNumber / workload.segments();
        if (clients.isEmpty() || peakShares[segmentIndex] * workload.rateMBps() < MIN_SEGMENT_RATE_MBPS) {
            return senders.getWriterClient(segmentIndex, indexInSegment);
        }
        return clients.get((segmentIndex + indexInSegment) % clients.size());
    }

    @Override
    public void close() {
        clients.forEach(EpochstoreClient::abort);
    }
}
