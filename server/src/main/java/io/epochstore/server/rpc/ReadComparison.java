package io.epochstore.server.rpc;

import com.google.common.collect.Comparators;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.health.CapacityEstimator;
import io.epochstore.server.host.ContainerHost;
import io.epochstore.server.host.HostContext;
import io.epochstore.server.storehealth.StoreMonitor;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a damaged object from this node's own wrong or failed reads, by asking a peer to verify the object. Thread-safe.
 *
 * <p>A trial move could not: if the object is damaged, the move loses the owner's cached copy and its record of the damage.
 */
public final class ReadComparison {
    private static final Logger LOG = LoggerFactory.getLogger(ReadComparison.class);

    /** An intermittent fault that all nodes share looks like this node's alone in up to a quarter of the rounds. */
    private static final int ROUND_COUNT = 5;

    /** In each round, both nodes read a whole object. */
    private static final Duration COMPARISON_INTERVAL = Duration.ofSeconds(20);

    /** A read that is still pending does not end the comparison, so that the rounds need not wait for the store's timeout. */
    private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);

    private final HostContext context;
    private final ContainerHost host;
    private final StoreMonitor store;
    private final PeerClient peers;
    private final RandomGenerator random;
    private final AtomicBoolean verifyingForPeer = new AtomicBoolean();

    /** An object that only this node failed to read in the latest comparison. It outlasts the move of its container. */
    private volatile Optional<String> misreadKey = Optional.empty();

    /** Whether this node's commits have queued during the current comparison, which has a lower priority and is then slow too. */
    private volatile boolean congested;

    /** Confined to the cluster agent's thread. */
    private CompletableFuture<?> comparison = CompletableFuture.allOf();

    public ReadComparison(
            HostContext context, ContainerHost host, StoreMonitor store, PeerClient peers, RandomGenerator random) {
        this.context = context;
        this.host = host;
        this.store = store;
        this.peers = peers;
        this.random = random;
    }

    public boolean hasWrongReads() {
        return misreadKey.isPresent();
    }

    /** Starts a comparison if one is due. Call it at each tick of the cluster agent, since a recheck may clear damage soon. */
    public void onTick() {
        congested = (congested && !comparison.isDone())
                || host.summarizeCommits().getPeakDelayMillis() > CapacityEstimator.LONG_QUEUE_DELAY_MILLIS;
        if (!comparison.isDone()) {
            return;
        }
        misreadKey
                .or(this::drawDamagedKey)
                .ifPresent(key -> drawPeer()
                        .ifPresent(peer -> comparison =
                                context.scheduler().forkAction("compare-reads", () -> compareReads(key, peer))));
    }

    /** Returns whether this node reads {@code key} intact. Refuses concurrent calls, whose memory no budget bounds. */
    CompletableFuture<Boolean> verifyForPeer(String key) {
        if (verifyingForPeer.getAndSet(true)) {
            return CompletableFuture.failedFuture(
                    new RejectedExecutionException("another verification is in progress"));
        }
        return context.factory().isObjectIntact(key).whenComplete((_, _) -> verifyingForPeer.set(false));
    }

    private void compareReads(String key, Member peer) {
        Scheduler scheduler = context.scheduler();
        CompletableFuture<Boolean> ownRead = context.factory().isObjectIntact(key);
        long startNanos = context.clock().nanoTime();
        try {
            // The object may be restored after the first read, and so only the last one shows a difference.
            boolean misread = !awaitIntact(key, ownRead, ROUND_TIMEOUT);
            for (int round = 0; misread && round < ROUND_COUNT; round++) {
                misread = scheduler.await(peers.verifyObject(peer, key));
                if (misread) {
                    if (ownRead.isDone() && !isIntact(ownRead)) {
                        ownRead = context.factory().isObjectIntact(key);
                        startNanos = context.clock().nanoTime();
                    }
                    misread = !awaitIntact(key, ownRead, ROUND_TIMEOUT);
                }
            }
            // A pending read is wrong only once it has had as much time as the peer's.
            Duration remaining =
                    PeerClient.VERIFICATION_TIMEOUT.minusNanos(context.clock().nanoTime() - startNanos);
            misread = misread && !awaitIntact(key, ownRead, Comparators.max(remaining, Duration.ZERO));
            misreadKey = misread ? Optional.of(key) : Optional.empty();
            if (misread) {
                LOG.error("This node gets wrong reads of object {}, which node {} reads intact", key, peer.getNodeId());
            }
        } catch (ObjectStoreException | StatusRuntimeException failure) {
            LOG.debug("The comparison of object {} will be repeated", key, failure);
        }
        scheduler.awaitCompletion(ownRead);
        if (isIntact(ownRead)) {
            misreadKey = Optional.empty();
        }
        scheduler.sleep(COMPARISON_INTERVAL);
    }

    private static boolean isIntact(CompletableFuture<Boolean> read) {
        return read.state() == Future.State.SUCCESS && read.resultNow();
    }

    /** Throws if a failure of {@code read} gives no verdict on {@code key}, because this node is congested, or the bucket is throttling or unreachable. */
    private boolean awaitIntact(String key, CompletableFuture<Boolean> read, Duration timeout) {
        try {
            if (!context.scheduler().awaitCompletion(read, timeout)) {
                throw new ObjectStoreException(
                        congested ? ObjectStoreException.Kind.THROTTLED : ObjectStoreException.Kind.TRANSIENT,
                        "the read of " + key + " is pending");
            }
            return context.scheduler().await(read);
        } catch (ObjectStoreException failure) {
            if (failure.getKind() == ObjectStoreException.Kind.THROTTLED || store.isBucketDown(key)) {
                throw failure;
            }
            return false;
        }
    }

    private Optional<String> drawDamagedKey() {
        Stream<String> damagedKeys = host.getDamageReports().stream()
                .flatMap(report -> report.getObjectsList().stream())
                .map(object -> object.getKey());
        return drawElement(
                Stream.concat(damagedKeys, store.pollUnreadableKey().stream()).toList());
    }

    private Optional<Member> drawPeer() {
        return drawElement(context.coordinator().getView().listLivePeers(context.self()));
    }

    private <T> Optional<T> drawElement(List<T> elements) {
        return elements.isEmpty() ? Optional.empty() : Optional.of(elements.get(random.nextInt(elements.size())));
    }
}
