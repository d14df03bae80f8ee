package io.epochstore.server.health;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.TaskScope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/** Runs the probes of one node, whose results its heartbeats carry. Thread-safe. */
public final class HealthProbes implements AutoCloseable {
    /** As large as a typical log chunk, so that a transfer needs many full-size packets. */
    public static final int PAYLOAD_BYTES = 256 << 10;

    private static final byte[] PAYLOAD = createIncompressiblePayload();

    private final SchedulingProbe scheduling = new SchedulingProbe();
    private final Supplier<List<Member>> peers;
    private final PeerTransfer transport;
    private final MonitoredBuckets buckets;
    private final TaskScope tasks;
    private final Environment environment;
    private final Map<ProbeResult.Kind, ProbeResult> results = new ConcurrentSkipListMap<>();

    /**
     * Creates stopped probes.
     *
     * @param peers the other live members; without any there is nothing to compare, so no request is sent
     * @param environment its threads must not serve requests
     */
    public HealthProbes(
            Supplier<List<Member>> peers, PeerTransfer transport, MonitoredBuckets buckets, Environment environment) {
        this.peers = peers;
        this.transport = transport;
        this.buckets = buckets;
        this.tasks = new TaskScope(environment.scheduler());
        this.environment = environment.withScheduler(tasks);
    }

    /** Starts the transfer probes, which run {@code onSlowProbe} whenever the sustained latency of one comes to exceed its tolerance. */
    public void start(Runnable onSlowProbe) {
        ImmutableMap.of(
                        ProbeResult.Kind.PEER,
                        new PeerEcho(peers, transport, ByteString.copyFrom(PAYLOAD), environment),
                        ProbeResult.Kind.CHUNK_STORE,
                        new BucketRoundTrip(() -> listBuckets(Role.CHUNK), "pack", PAYLOAD, environment),
                        ProbeResult.Kind.LOG_STORE,
                        new BucketRoundTrip(() -> listBuckets(Role.LOG), "log", PAYLOAD, environment))
                .forEach((kind, transfer) ->
                        startProbe(kind, new TransferProbe(kind, transfer, environment), onSlowProbe));
    }

    /** Records how late a periodic timer has fired, and returns whether the sustained delay has come to exceed its tolerance. Confined to one thread. */
    public boolean recordSchedulingDelay(Duration delay) {
        ProbeResult result = scheduling.addSample(delay);
        ProbeResult previous = results.put(ProbeResult.Kind.SCHEDULING, result);
        return ProbeComparison.exceedsTolerance(result)
                && (previous == null || !ProbeComparison.exceedsTolerance(previous));
    }

    public List<ProbeResult> getResults() {
        return List.copyOf(results.values());
    }

    @Override
    public void close() {
        tasks.cancel();
    }

    private void startProbe(ProbeResult.Kind kind, TransferProbe probe, Runnable onSlowProbe) {
        tasks.start("health-probe", () -> {
            boolean wasSlow = false;
            while (true) {
                Optional<ProbeResult> result = probe.measureNextSample();
                results.compute(kind, (_, _) -> result.orElse(null));
                boolean slow = result.filter(ProbeComparison::exceedsTolerance).isPresent();
                if (slow && !wasSlow) {
                    onSlowProbe.run();
                }
                wasSlow = slow;
            }
        });
    }

    /** Omits the buckets that the node avoids, or that are unreachable, which its store health reports. */
    private List<ObjectStore> listBuckets(Role role) {
        if (peers.get().isEmpty()) {
            return List.of();
        }
        // Without log buckets, the chunk buckets hold the logs.
        BucketRecord record = buckets.getRecord();
        return record.listActive(record.listActive(role).isEmpty() ? Role.CHUNK : role).stream()
                .filter(buckets::isHealthy)
                .map(buckets::getBucket)
                .toList();
    }

    private static byte[] createIncompressiblePayload() {
        byte[] payload = new byte[PAYLOAD_BYTES];
        new SplittableRandom(0).nextBytes(payload);
        return payload;
    }
}
